description: One job in 6 processes saves a backlog, and then a steady load, into a table of 100 columns and 64 buckets.
duration: 60s
start_delay: 12s
max_event_age: 10s
cluster: {coordinators: 1, writer_processes: 6, max_log_bytes: 268435456}
jobs:
  writers: 6
  slices: 24
  options: {partition_by: ["bucket(64, event_id)"]}
load:
  source: kafka
  events_per_second: 2000
  extra_columns: 90
  backlog: {events: 120000, span: 10m}
reader: {status_interval: 1s}
