description: Another client deletes rows every two seconds while compactors sort the table and purge those rows.
duration: 2m
cluster: {writer_processes: 2, compactors: 1}
jobs:
  count: 2
  shared_table: true
  writers: 4
  slices: 16
  options:
    partition_by: ["bucket(2, event_id)"]
    sort_by: [entity_id]
    table_properties: {epochsink.rewrite.interval-ms: 300, write.target-file-size-bytes: 500000}
load: {events_per_second: 3000}
faults:
  - {type: outside_delete, at: 3s, every: 2s, count: 55}
  - {type: kill, target: committer, at: 30s, duration: 3s}
