extends: fleet
description: The fleet with records of about 500 bytes, in hourly partitions that are sorted by key, and with a source time.
jobs:
  options: {partition_by: [hour(event_time)], sort_by: [entity_id], event_time_column: event_time}
load: {payload_bytes: 270, payload_bytes_p99: 1000, late_event_fraction: 0.001, max_lateness: 3h}
