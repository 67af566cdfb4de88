description: >-
  Three jobs on one table under random, overlapping faults of every type, with a concurrent reader, a slow reader and
  bad records. The seed draws the faults.
duration: 5m
cluster: {writer_processes: 4, standby_writers: 2, max_log_bytes: 1048576}
jobs: {count: 3, shared_table: true, writers: 12, slices: 50}
load: {events_per_second: 6000, job_skew: 1, idle_slices: 5, bad_record_fraction: 0.001}
store:
  commit_latency: {median: 100ms, p99: 1s}
reader: {concurrent: true, slow_scan_delay: 20s, status_interval: 1s}
random_faults: {mean_interval: 2s, max_duration: 4s}
