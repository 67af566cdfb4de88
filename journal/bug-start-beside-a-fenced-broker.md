# A broker that was cut off from its controller chose a start offset, or stopped a job

**Found by** a model tester, on release 0.5.0 and on later code. Clients still reached the broker, which kept answering as leader and as group coordinator.

| Symptom | Cause | Fix |
|---|---|---|
| With `start_from` a group or a timestamp, the job started at 50 instead of 100, so a cutover doubled 50 rows. | Only [end samples](bug-deposed-kafka-leader.md) were confirmed by all brokers. Start offsets came from whichever broker the admin client asked. | Before a topic's first slices, the source asks every broker for its metadata. The admin client and the search client then start from the brokers that all answers list. Current metadata omits a fenced broker, so they never learn of it. |
| After a restart of its writer, the job stopped as "truncated". | The deposed leader lacks the leader epoch of the saved offset, as a restored one does. `Metadata.updateLastSeenEpochIfNewer` was meant to exclude it, but does nothing in a client that has no metadata yet. | A leader with a lower epoch than the saved offset's proves a truncation only after three views of all brokers have confirmed it. Until then the slice retries. |
| A new job stopped with "topic does not exist". | The scan described the topic before it excluded that broker, which had never learned of it. | The exclusion comes first. A fetch client that knows no id of the topic also takes the view of the other brokers. |

**A wrong first fix.** The retry made the client remember the higher epoch, for which it then had no leader, and it ignored all views that were not newer still. The job read nothing.
A view of the same epoch now supplies the missing leader. That fix also kept an admin client that had started from the same brokers, although it could have
learned of another since; a second tester showed that with a broker that failed twice. Now only a client under 3 s old is kept (`KafkaAdminTest`, written with the fix).

**Not chosen.** Confirming each answer's leader epoch does not cover a group's coordinator, and would keep a job from starting while one follower is unreachable. An admin client for each
start would create a thousand of them when a thousand jobs start.

**Cost.** A topic's first scan takes a metadata request to each broker, and up to 5 s if one hangs. A restore that lowers the leader epoch is reported about 6 s later.

**Limit.** If the writer reaches only brokers that are cut off, nothing contradicts them.

**Test.** `test_start_time_is_resolved_without_a_deposed_leader` failed before the fix, with no row saved. `test_new_topic_is_found_beside_a_fenced_broker` is the tester's case, which failed twice.

**A relative that did not occur.** A restarted process does not exclude fenced brokers for a job that has slices, so by reading, such a broker could deny the topic for 10 s and stop the job. Two runs on real processes showed
no stop: four jobs on three brokers for 14 s, and six jobs on two brokers for 120 s. The exclusion was therefore not extended. If every broker denies the topic, that looks like its deletion, and the job stops.
