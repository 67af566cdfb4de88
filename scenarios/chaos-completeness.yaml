extends: chaos-maintenance
description: >-
  The random faults while Kafka jobs save a backlog of 50 minutes in which one clock in 1,000 is fast. One job's topics go quiet,
  and an update adds to each job a topic with old events.
start_delay: 12s
jobs:
  slices: 20
  options: {event_time_column: event_time, idle_slice_timeout: 15s, advance_when_idle: true}
load:
  source: kafka
  events_per_second: 3000
  idle_slices: 2
  backlog: {events: 600000, span: 50m}
  wrong_clock_fraction: 0.001
  quiet_jobs: 1
  added_slices: 4
faults:
  - {type: add_topic, at: 30s}
