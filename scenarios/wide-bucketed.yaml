description: One job in 6 processes saves a steady load and a burst into a table of 100 columns and 64 buckets.
duration: 60s
max_event_age: 10s
cluster: {writer_processes: 6, max_log_bytes: 268435456}
jobs:
  writers: 6
  slices: 24
  options: {partition_by: ["bucket(64, event_id)"]}
load:
  source: jsonl
  events_per_second: 2000
  extra_columns: 90
  rate_changes: [{at: 15s, factor: 60}, {at: 16s, factor: 1}]
reader: {status_interval: 1s}
