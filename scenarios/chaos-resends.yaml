extends: chaos
description: The random faults from Kafka, with resends up to the edge of the deduplication window.
start_delay: 12s
jobs:
  options: {deduplicate: {key: [event_id], window: 1000 records}}
load: {source: kafka, resend_fraction: 0.05}
