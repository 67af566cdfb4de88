extends: chaos-maintenance
description: The random faults with fast maintenance, from JSON Lines files that grow, with new keys and replays.
load: {source: jsonl, idle_slices: 0, events_per_second: 3000, new_key_fraction: 0.002}
