description: >-
  Sixty unequal jobs of 400 writers commit 2 million events/s to one table, with a fivefold burst of 10 s. It needs
  many machines, and so the bench-part commands; docs/performance.md lists the faults to inject.
duration: 400s
start_delay: 60s
warmup: 30s
cluster: {coordinators: 5, writer_processes: 900, placement: packed}
jobs: {count: 60, shared_table: true, writers: 400, slices: 800}
load:
  events_per_second: 2000000
  job_skew: 0.5
  rate_changes: [{at: 315s, factor: 5}, {at: 325s, factor: 1}]
