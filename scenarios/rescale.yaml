description: The job goes from 400 writers to 250 and back while a commit is in flight, 20 times.
duration: 220s
faults:
  - {type: rescale, writers: [250, 400], at: 15s, every: 10s, count: 20, when: commit_in_flight}
