description: >-
  A writer process or the job's coordinator, in turn, falls silent without resetting a connection, and is replaced 6 s
  later by one with an empty disk, 20 times.
duration: 7m
faults:
  - {type: machine_loss, target: writer, at: 15s, every: 40130ms, count: 10, duration: 6s}
  - {type: machine_loss, target: job_owner, at: 35s, every: 40130ms, count: 10, duration: 6s}
