description: >-
  All coordinators return with disks that are 3 s old while the catalog is unavailable. No writer may be aligned before
  the table has been read, because the table has later epochs than the log.
duration: 60s
cluster: {writer_processes: 2}
jobs: {writers: 20, slices: 100}
load: {events_per_second: 2000}
store:
  commit_latency: {median: 0s, p99: 0s}
faults:
  - {type: disk_rollback, target: all_coordinators, at: 3s, every: 20300ms, duration: 3s}
  - {type: catalog_outage, at: 6s, every: 20300ms, duration: 10s}
  # A writer that remembers a later saved epoch would reject the stale alignment by itself.
  - {type: disk_loss, target: all_writers, at: 6s, every: 20300ms}
