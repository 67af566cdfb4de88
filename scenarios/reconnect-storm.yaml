description: >-
  All coordinators restart, so that 400 writers reconnect at once. Every second time, the writers' links are so slow
  that a handshake outlasts their timeout.
duration: 3m
faults:
  - {type: kill, target: all_coordinators, at: 15s, every: 30s}
  - {type: delay, target: all_writers, delay: 3s, at: 45s, every: 60s, duration: 15s}
