name: scans
table: analytics.scans
columns:
  scan_number: long
  parcel_id: string
  depot: string
  scan_time: timestamptz
writers: 2
source:
  type: application
  slices: 12
