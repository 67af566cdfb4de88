description: >-
  The steady load on a pool. Every process of the job falls silent without resetting a connection, and is replaced 6 s later
  by one with an empty disk, 20 times.
duration: 7m
cluster: {placement: pool}
faults:
  - {type: machine_loss, target: job_writers, at: 15s, every: 20130ms, count: 20, duration: 6s}
