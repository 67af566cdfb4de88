# The final check of release 0.6.0

## At full size

**Question, which 32 cores cannot answer:** since [the last run](fleet-time.md), every epoch's files are checked after their commit, compaction takes only consecutive epochs, and an excluded writer must upload before it returns.
With 24,000 writers at 2 million records a second and the same faults, is each row still saved once, does compaction keep up, and what do those changes cost?

**Method.** That of [the earlier runs](fleet-time.md), at commit 1e02959b, on fresh machines; 102 core-hours. Each of 839,999,948 rows is in the table once, and 1,220 snapshots were read without a violation (27 ms of clock error allowed).
Times are ms after the scheduled close, as medians from 60 s until the first fault.

| | 3c5a1bad | 1e02959b | Limit |
|---|---|---|---|
| Freshness, typical / slowest 1% | 1,163 / 1,974 | 1,540 / 2,458 | 942 / 1,831 |
| A job's processes have reported: half; 90%; last | 143; 222; 277 | 140; 239; 306 | 130 |
| They are told "saved": half; 90%; last | 620; 626; 633 | 1,035; 1,055; 1,075 | |
| Over the whole run: prepared; call sent; seen applied; recorded | 378; 506; 737; 756 | 521; 781; 1,160; 1,500 | |
| Cores of writers; coordinators; compactors | 43.5; 3.9; 8.5 | 40.9; 5.1; 9.2 | |
| Storage reads a second | 1,204 | 2,209 | |
| Live files | 7,100 to 13,500 | 7,400 to 11,700 | |

| Machines | Median %: product; tunnels and others; disk wait; stolen; idle |
|---|---|
| Writers | 21; 4; 0; 2; 73 |
| Coordinators | 22; 10; 1; 2; 64. The busiest had 49 and 15. |
| Compactors | 29; 9; 0; 4; 57 |

**Freshness is 0.38 s worse.** The writers report as before, and then wait. The medians of "seen applied" and "recorded" are 340 ms apart instead of 19, and that step holds the check of committed files: one node sends a `HEAD` for each of about 1,000 files a second, in bursts.
On one machine it had cost at most 0.08 s. The earlier steps are slower too; the committer's load and other machines are both possible causes, and no run separates them. The last reports came from five machines in 45% of the epochs.

The check stays, because it fixes a loss. Not tried: letting each job's owner check its files, or skipping files that are younger than any orphan removal's age limit can be.

Stalls are longer too: 5.7 s instead of 3.9 for a machine, 6.2 instead of 3.2 for the committer, and 17.8 instead of 16.6 for all coordinators; the partition took 12.1 instead of 13.6. The rescale fell into the burst this time.
45 of 381 rounds have no fault beside them, as 43 of 396 had before; they were not read.

## On one machine

[Guarantees](../docs/guarantees.md#evidence) has the results for 1e02959b. Four scenarios ran at a time beside the record and other work, at a load average of up to 150, and no run failed or was repeated.
The record did not show 39 promises on the table, 45 on sources, 21 on the cluster and 23 on operations; [an earlier entry](outside-check.md) lists promises with their checks.

## Later changes

| Change after 1e02959b | Entry |
|---|---|
| The installation of a Raft snapshot | [Retries of a snapshot](bug-snapshot-retries-exhaust-the-heap.md) |
| The code of a late Join's refusal | [Readmission](bug-process-without-uploads-is-readmitted.md) |
| A replay after a watermark's removal | [A continued job](bug-replay-refuses-continued-job.md) |
| The audit under a stale load | [A stale load](bug-stale-load-hides-missing-file.md) |
| Identities of mapped fields | [Mapped fields](bug-mapped-field-skips-history-checks.md) |
