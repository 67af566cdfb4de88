description: >-
  One job of 40 writers in 3 processes, with 3 coordinator nodes, commits to an Iceberg table for 30 s
  while a writer process and the job's coordinator are killed and the job is rescaled.
duration: 30s
warmup: 3s
cluster: {writer_processes: 3}
jobs: {writers: 40, slices: 200}
load: {events_per_second: 5000}
faults:
  - {type: kill, target: writer, at: 5s, duration: 2s}
  - {type: kill, target: job_owner, at: 14s, duration: 2s, when: commit_in_flight}
  - {type: rescale, at: 23s, writers: [25]}
