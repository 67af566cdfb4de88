extends: chaos-maintenance
description: The random faults with fast maintenance, from JSON Lines files that grow.
load: {source: jsonl, idle_slices: 0, events_per_second: 3000}
