description: >-
  The steady load through 15 s of delayed links, two coordinator kills and a kill of all but one writer process, all at
  once. Run it on 8 cores, with taskset.
duration: 75s
faults:
  - {type: delay, target: all_coordinators, at: 20s, duration: 15s, delay: 100ms}
  - {type: kill, target: job_owner, at: 20s, duration: 15s}
  - {type: kill, target: coordinator, at: 21s, duration: 14s}
  - {type: kill, target: writer, processes: 7, at: 20s, duration: 15s}
