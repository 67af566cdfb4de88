# Every scenario extends this file. docs/benchmarks.md describes the keys.
description: ""
seed: 1
duration: 10m
start_delay: 6s
warmup: 10s
drain_timeout: 120s
cluster:
  coordinators: 3
  writer_processes: 8
  placement: spread
  standby_writers: 0
  max_log_bytes: 67108864
  security: false
  coordinator_arguments: []
  writer_arguments: []
jobs:
  count: 1
  shared_table: false
  writers: 400
  slices: 2000
  epoch_interval: 1s
  options: {}
load:
  source: generator
  events_per_second: 33000
  job_skew: 0
  rate_changes: []
  hot_keys: 10
  hot_key_fraction: 0.2
  idle_slices: 0
  payload_bytes: 24
  bad_record_fraction: 0
store:
  mode: independent
  storage: simulator
  commit_latency: {median: 300ms, p99: 2s}
  put_latency: {median: 0s, p99: 0s}
  get_latency: {median: 0s, p99: 0s}
reader:
  concurrent: false
  slow_scan_delay: 0s
faults: []
random_faults:
  mean_interval: 0s
  max_duration: 4s
  excluded_types: []
