description: >-
  Writers and coordinators return with old, empty and torn disks, and all coordinator state is lost while the catalog
  holds a commit.
duration: 3m
reader: {concurrent: true}
faults:
  - {type: disk_rollback, target: writer, at: 5s, every: 60s, duration: 4s}
  - {type: disk_rollback, target: job_owner, at: 12s, every: 60s, duration: 4s}
  - {type: disk_loss, target: writer, at: 20s, every: 60s, duration: 1s}
  - {type: disk_loss, target: job_owner, at: 27s, every: 60s, duration: 1s}
  - {type: torn_log, target: writer, at: 35s, every: 60s, duration: 1s}
  - {type: disk_loss, target: all_coordinators, when: commit_held, at: 45s, every: 60s, duration: 2s}
