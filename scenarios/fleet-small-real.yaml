extends: fleet-small
description: The small fleet with 250,000 records/s like those of fleet-real.
jobs:
  options: {partition_by: [hour(event_time)], sort_by: [entity_id], event_time_column: event_time}
load: {events_per_second: 250000, payload_bytes: 270, payload_bytes_p99: 1000, late_event_fraction: 0.001, max_lateness: 3h}
