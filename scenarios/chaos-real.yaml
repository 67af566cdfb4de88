extends: chaos-maintenance
description: >-
  The random faults with records of about 500 bytes, of which each process stages megabytes per epoch, and a compactor that
  sorts them into final files during the run.
duration: 3m
cluster: {writer_processes: 2, compactors: 1, max_log_bytes: 67108864}
jobs:
  count: 2
  options:
    partition_by: [hour(event_time)]
    sort_by: [entity_id]
    event_time_column: event_time
    idle_slice_timeout: 15s
    table_properties: {write.target-file-size-bytes: "33554432"}
load: {events_per_second: 30000, payload_bytes: 270, payload_bytes_p99: 1000, late_event_fraction: 0.001, max_lateness: 3h}
