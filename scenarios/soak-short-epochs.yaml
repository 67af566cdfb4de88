extends: steady-no-latency
description: >-
  Over 100,000 epochs of 10 ms against a store with no latency. One call takes about 20 ms of CPU, so it carries a chain
  of epochs. See committed_epochs, "early" and "late".
duration: 42m
cluster: {writer_processes: 2}
jobs: {writers: 4, slices: 8, epoch_interval: 10ms, options: {max_snapshots_per_request: 8}}
load: {events_per_second: 2000}
store:
  commit_latency: {median: 0s, p99: 0s}
reader: {concurrent: true}
