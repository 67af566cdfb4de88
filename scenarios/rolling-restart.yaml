description: With security on, the job's coordinator is stopped by SIGTERM and restarted 6 times, then writer processes 8 times.
duration: 2m
cluster:
  security: true
faults:
  - {type: terminate, target: job_owner, at: 15s, every: 10130ms, count: 6, duration: 100ms}
  - {type: terminate, target: writer, at: 75s, every: 5130ms, count: 8, duration: 100ms}
