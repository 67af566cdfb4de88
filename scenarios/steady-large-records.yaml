description: >-
  The steady load with records of about 500 bytes of JSON at the median and 4 KB at p99, in hourly partitions. One event in
  1,000 is up to 3 hours late.
jobs:
  options: {partition_by: [hour(event_time)]}
load: {payload_bytes: 270, payload_bytes_p99: 4000, late_event_fraction: 0.001, max_lateness: 3h}
