description: Commits are slower than epochs.
store:
  commit_latency: {median: 1.5s, p99: 10s}
