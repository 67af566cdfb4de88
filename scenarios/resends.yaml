description: 33,000 events/s from Kafka, of which 1% are resent, with deduplication over 5 minutes; a process is lost once the window is full.
start_delay: 15s
duration: 6m
jobs:
  writers: 32
  slices: 32
  options: {deduplicate: {key: [event_id], window: 5m}}
load: {source: kafka, resend_fraction: 0.01}
faults:
  - {type: kill, target: writer, at: 310s, every: 15s, count: 3, duration: 5s}
