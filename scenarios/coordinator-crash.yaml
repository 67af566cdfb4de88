description: The node that coordinates the job is killed, and restarted 3 s later, 20 times.
duration: 5m
faults:
  - {type: kill, target: job_owner, at: 15s, every: 14130ms, count: 20, duration: 3s}
