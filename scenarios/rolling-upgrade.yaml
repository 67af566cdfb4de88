extends: upgrade
description: >-
  The processes of the release in cluster.launcher are upgraded one at a time, coordinators and writers in turn. Faults move the
  committer between the releases meanwhile. The compactor keeps the earlier release.
duration: 65s
cluster: {writer_processes: 3, compactors: 1}
faults:
  - {type: upgrade, target: writer, at: 5s, every: 18s, count: 3}
  - {type: upgrade, target: coordinator, at: 12s, every: 18s, count: 3}
  - {type: partition, target: committer, when: commit_in_flight, at: 19s, every: 18s, count: 2, duration: 3s}
  - {type: error_after_apply, at: 26s, every: 18s, count: 2, duration: 2s}
  - {type: connection_reset, target: job_owner, at: 28s, every: 18s, count: 2}
