description: Sixty unequal jobs of 400 writers in 16 processes commit 500,000 events/s to one table, on one large machine.
start_delay: 30s
warmup: 30s
cluster: {writer_processes: 16, compactors: 1, placement: packed}
jobs: {count: 60, shared_table: true, writers: 400, slices: 800}
load: {events_per_second: 500000, job_skew: 0.5}
