extends: chaos
description: >-
  The random faults with maintenance at a pace that a short run reaches: few snapshots are kept, rewrites are frequent,
  and files are deleted a minute after their last snapshot has expired.
jobs:
  options:
    table_properties:
      epochsink.maintenance.enabled: "true"
      epochsink.expiry.max-snapshots: "20"
      epochsink.rewrite.interval-ms: "3000"
      epochsink.orphan-removal.grace-period-ms: "60000"
