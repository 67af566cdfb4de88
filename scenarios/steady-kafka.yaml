description: The steady load as JSON through a Kafka broker, with one partition per writer.
start_delay: 15s
jobs: {slices: 400}
load: {source: kafka}
