name: parcels
table: analytics.events
columns:
  event_id: string
  event_time: timestamptz
  status: string
  amount_cents: long
  tags: list<string>
  location: "struct<latitude: double, longitude: double>"
partition_by: [hour(event_time)]
event_time_column: event_time
writers: 2
source:
  type: jsonl
  path: events   # relative to this file; each *.jsonl file in it is followed as it grows
