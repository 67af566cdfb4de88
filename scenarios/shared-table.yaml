description: Sixty jobs of 7 writers commit to one table, at 33,000 events/s in all.
start_delay: 15s
jobs: {count: 60, shared_table: true, writers: 7, slices: 35}
