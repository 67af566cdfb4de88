extends: upgrade
description: The processes of the release in cluster.launcher are upgraded one at a time, coordinators and writers in turn.
duration: 65s
cluster: {writer_processes: 3}
faults:
  - {type: upgrade, target: writer, at: 5s, every: 18s, count: 3}
  - {type: upgrade, target: coordinator, at: 12s, every: 18s, count: 3}
