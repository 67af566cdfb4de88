description: >-
  An hour of the steady load. Compare the report's "early" with its "late", and see live_file_count. The grace period and
  the lease are short, so that staged and compacted files are being deleted in both samples.
duration: 1h
jobs:
  options:
    table_properties:
      epochsink.orphan-removal.grace-period-ms: "60000"
      epochsink.rewrite.lease-commits: "200"
reader: {concurrent: true}
