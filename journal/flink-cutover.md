# Where a cutover from Flink takes its offsets

A job that replaces Flink's Iceberg sink must start exactly where Flink's last table commit ends. The first procedure was
`flink stop`, a check of Flink's log for failed offset commits, and `start_from: {group: GROUP}`. It assumed that the final
savepoint's offsets reach the consumer group.

`CutoverIT` refuted that in its first run, with Flink 2.1.1 and its Kafka connector 5.0.0: the table had 7,342 rows, the
group's offsets added up to 6,101, and no log named a failed commit. So 1,241 rows would have been saved twice. The
connector only enqueues the commit for its fetcher thread (`KafkaSourceFetcherManager.commitOffsets`), and the stop does not
wait for it.

| Option | Result |
|---|---|
| The consumer group | Wrong, as above |
| Pause the producers until the group has no lag | Not tried: the producers must go on |
| Read the savepoint | Not tried: it needs a program on Flink's State Processor API, or a parser of a private format |
| The offsets that `commitOffsets` logs at `DEBUG` before it enqueues them | Chosen. They add up to the table's row count for both sinks, and need no code. |

The test runs the manual's own command on the task manager's log.
