extends: chaos-maintenance
description: >-
  The random faults with fast maintenance, from Kafka, with mutual TLS, every slow commit hedged, a partitioned table and a
  source-time watermark.
start_delay: 12s
cluster: {security: true, coordinator_arguments: [--hedging=always]}
jobs:
  options:
    partition_by: ["bucket(2, event_id)"]
    event_time_column: event_time
    idle_slice_timeout: 15s
    table_properties: {epochsink.rewrite.lease-commits: "50"}
load: {source: kafka, new_key_fraction: 0.002}
