extends: shared-table
description: >-
  The shared table on a pool, with one more job that in turn has a backfill over 2,160 partitions, a new key in every record,
  changes that Iceberg and the catalog refuse, hanging uploads, and an unreadable source. It first runs without that job.
duration: 160s
max_event_age: 10s
cluster: {placement: pool, writer_processes: 4, max_log_bytes: 268435456}
jobs:
  options: {partition_by: [hour(event_time)]}
load:
  noisy_bursts:
    - {type: backfill, at: 12s, events: 100000}
    - {type: new_keys, at: 40s, events: 300}
    - {type: invalid_key, at: 60s, events: 10}
    - {type: refused_keys, at: 67s, events: 10}
reader: {status_interval: 1s}
faults:
  - {type: refused_schema_changes, at: 66s, duration: 20s}
  - {type: held_uploads, at: 98s, duration: 20s}
  - {type: unreadable_source, at: 130s, duration: 20s}
