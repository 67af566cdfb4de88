description: The steady load with no latency but that of the commit call, so that the overhead is CPU time alone.
store:
  load_latency: {median: 0s, p99: 0s}
  put_latency: {median: 0s, p99: 0s}
  get_latency: {median: 0s, p99: 0s}
  transfer_ms_per_mb: 0
  commit_ms_per_mb: 0
  ms_per_key: 0
