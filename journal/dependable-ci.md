# Tests that failed by chance, or could not fail

**Problem.** CI refused three of four submissions for one test each, and three expected failures permitted both outcomes.

## The refused submission

`test_readers_beyond_the_retention_fail` failed in 4 of 4 runs on 4 loaded cores, each time when the *current* stream resumed: its snapshot had expired. The test lowered the
commit log's retention to 8 s and waited for orphan removal. That stream survived only if no segment had followed its position, which the test did not ensure. The log's own
trimming removed the segment, as documented. Snapshot expiry and orphan removal deleted nothing that the table needed: the scan before that line passed in every run.
The commit log and the test have been removed.

## Release 0.4.0 in tests

A writer of 0.4.0 can [fail to reconnect](bug-late-pause-prevents-reconnection.md), and a node of 0.4.0 can [refuse an applied submission](bug-timeout-refused-an-applied-request.md). No later fix
reaches those binaries, and the harness hid the second bug by submitting again.

Rolling upgrades now start from 0.5.0, and the second submission is gone. Three tests needed only the *data* of 0.4.0, which is now in archives. One test still has a node of
0.4.0, to hold the state at version 4; it gets no job or submission.

*Failed first:* the archives of 0.5.0 did not open, because that release stores a hash of the catalog's address, and the simulator had a random port.

## Expected failures

| Known issue | Before | Now |
|---|---|---|
| Schema changes faster than a round | A loop of renames raced with the job. | The catalog holds each request until a column is renamed. |
| A backfill delays live records | `bench noisy-neighbor`, 710 s of CPU, whose other violations were ignored | One job, with uploads of 1 s. The record waited 33 s. |
| A wide backlog | `bench wide-bucketed`, which missed its limit only on few cores | One writer, with uploads of 2.2 s. It took 16 s. |

A slower machine only lengthens these waits, so the marks are strict. The last test covers the small first epochs, but not the CPU time of new processes, which is the issue's other cause.
Pinning the scenario to two cores would cover that, but its processes could then time out beside other tests.

## The checker of P10

It always allowed 10 s, where P10 allows the epoch interval plus 5 s if that is longer. `ReadingCheckTest` has both sides of each limit.
A run of 6 jobs with epochs of 10 s, whose records waited up to 11.4 s, had no violation. The run with 1,357 violations was not repeated at its size.

## Duration

| Change | Before | After |
|---|---|---|
| Earlier releases build without Error Prone | 187 s of CPU for this release, with it | 66 s of CPU for 0.4.0 and 0.5.0 together |
| The search for a mutation's seed starts with one run, not one for each core, and the mutations are four tasks | 928 s and 2,700 s of CPU, on 32 cores in CI | 383 s for the longest task, with all four on 4 cores |

## Races in new expected failures

`test_acceptance_of_one_snapshot_does_not_hide_an_earlier_one` built a snapshot once, and repeated that request. If the job committed first, its sequence number was stale forever.
Each attempt now loads the table again and asserts its parent.

`test_request_of_deleted_job_does_not_restore_its_removed_watermark`, an expected failure, passed once: the deletion's empty snapshot was committed before the held request. A pause of 15 s
after the deletion reproduced that. The catalog now refuses the later requests, and the test fails with that pause too.

## A host that withholds CPU time

With 50 to 60% steal, the queue measures no spare CPU and runs one task of each kind: 21 of 299 tasks ended in 14 minutes. `test_many_jobs_on_one_topic_do_not_exhaust_heap` then exceeded its 120 s,
and passed at 30% steal. With 24 tasks at once under that steal, two more failed: a cold commit in `WarehouseTest` took over 5 s, and `ScenarioIT` measured no inline bytes in its 15 s.
That both lacked CPU time is inferred. No limit was changed.
