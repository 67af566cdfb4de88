description: An hour of the steady load. Compare the report's "early" with its "late", and see live_file_count.
duration: 1h
reader: {concurrent: true}
