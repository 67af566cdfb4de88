description: Up to 120,000 epochs of 20 ms against a catalog with no latency. See committed_epochs, "early" and "late".
duration: 40m
cluster: {writer_processes: 2}
jobs: {writers: 4, slices: 8, epoch_interval: 20ms}
load: {events_per_second: 2000}
store:
  commit_latency: {median: 0s, p99: 0s}
reader: {concurrent: true}
