extends: chaos-maintenance
description: >-
  Every process of the release in cluster.launcher is killed with prepared and unsaved epochs, and restarted as this release.
  The catalog then releases the earlier release's requests.
duration: 35s
random_faults: {mean_interval: 0s}
jobs:
  options: {event_time_column: event_time, idle_slice_timeout: 15s}
faults:
  - {type: held_commits, at: 12s, duration: 10s}
  - {type: upgrade, target: all_writers, at: 16s, duration: 1s}
  - {type: upgrade, target: all_coordinators, at: 16s, duration: 1s}
