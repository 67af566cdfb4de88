extends: fleet
description: Ten times the fleet's events, on a pool of 256 writer processes of one core. It needs the bench-part commands.
cluster: {writer_processes: 256, placement: pool}
load: {events_per_second: 20000000, rate_changes: []}
