# Every scenario extends this file. docs/benchmarks.md describes the keys.
description: ""
seed: 1
duration: 10m
start_delay: 6s
warmup: 10s
drain_timeout: 120s
max_event_age: 0s
cluster:
  launcher: ""
  coordinators: 3
  writer_processes: 8
  compactors: 0
  placement: spread
  cores: 0
  pinned_roles: [writer, coordinator, compactor]
  standby_writers: 0
  max_log_bytes: 67108864
  security: false
  coordinator_arguments: []
  writer_arguments: []
jobs:
  count: 1
  shared_table: false
  first_table_jobs: 1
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
  payload_bytes_p99: 0
  late_event_fraction: 0
  max_lateness: 1h
  bad_record_fraction: 0
  backlog: {events: 0, span: 0s}
  quiet_jobs: 0
  added_slices: 0
  extra_columns: 0
  wrong_clock_fraction: 0
  new_key_fraction: 0
  noisy_bursts: []
store:
  mode: independent
  storage: simulator
  commit_latency: {median: 300ms, p99: 2s}
  load_latency: {median: 20ms, p99: 120ms}
  put_latency: {median: 30ms, p99: 200ms}
  get_latency: {median: 20ms, p99: 100ms}
  transfer_ms_per_mb: 12
  commit_ms_per_mb: 40
  ms_per_key: 0.3
reader:
  concurrent: false
  slow_scan_delay: 0s
  status_interval: 0s
  immediate_audit: false
faults: []
random_faults:
  mean_interval: 0s
  max_duration: 4s
  excluded_types: []
