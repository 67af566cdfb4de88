extends: chaos-maintenance
description: >-
  The random faults while the jobs work off two backlogs of 100 s each into hourly partitions. One event in 50 is up to 90 days
  old, so that an epoch spans thousands of partitions.
cluster: {max_log_bytes: 67108864}
jobs:
  options: {partition_by: [hour(event_time)], event_time_column: event_time, idle_slice_timeout: 15s}
load:
  events_per_second: 2000
  late_event_fraction: 0.02
  max_lateness: 2160h
  rate_changes: [{at: 1s, factor: 100}, {at: 2s, factor: 1}, {at: 60s, factor: 100}, {at: 61s, factor: 1}]
