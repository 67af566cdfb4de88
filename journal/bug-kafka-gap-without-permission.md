# Kafka records were skipped when the writer could not read the topic's policy

**Found by** a model tester of release 0.5.0, whose manual admitted it.

**Symptom.** A broker lost a segment of a topic without compaction. With only the required permissions, `Read` and `Describe`, the job saved 200 of 300 records, and was healthy.

**Cause.** An unreadable `cleanup.policy` counted as `compact`, which explains any gap. The same answer excused a record at an offset that the job had passed, after a leader change.

**Fix.** An unknown policy explains nothing. Both cases stop the job, and the message names `DescribeConfigs`. `on_lost_offsets: bad_record` continues past a gap, as for any loss, so a
broker that has no such configuration needs no new key. A fetch with a partly compacted batch still proves compaction without the permission.

This replaces [the earlier decision](cause-kafka-positions-without-evidence.md) to pass such gaps, which preferred availability. A stop is repaired by one ACL; a skipped record is never noticed.

**Cost.** A job on a compacted topic needs `DescribeConfigs`, which is an upgrade step. Other topics have no gaps, and need nothing.

**Test.** `KafkaOffsetGapTest.stopsAtTheGapWithoutPermissionToDescribeConfigs` failed before the fix. It replaces the test that asserted the skip.
