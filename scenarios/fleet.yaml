description: >-
  Sixty unequal jobs of 400 writers commit 2 million events/s to one table. It needs many machines, and so the
  bench-part commands.
duration: 5m
start_delay: 60s
warmup: 30s
cluster: {coordinators: 5, writer_processes: 960, placement: packed}
jobs: {count: 60, shared_table: true, writers: 400, slices: 800}
load: {events_per_second: 2000000, job_skew: 0.5}
