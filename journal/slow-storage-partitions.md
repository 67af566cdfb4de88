# A slow part of the store

## Problem

A model's run at full size had two slow storage shards of 24. They raised the freshness p99 from 2.2 to 11.9 s, and 87 rounds opened. Nearly every
epoch has a file there, and a [duplicate](upload-hedging.md) has the same key, so it meets the same shard.

The simulator now delays a twelfth of the keys by 3 s. `slow-shard` chooses them by directory, `slow-shard-moving` does so again every 10 s, and
`slow-shard-hashed` by the whole key, for reads too. None opened the rounds of the full-size run, whose requests took longer than 3 s.

## Options

Only the chosen design was built. The others were rejected by calculation.

| Option | Verdict |
|---|---|
| Send every hedge to another key | A hedge wins for about 7% of the files on a healthy store. With 15 files, two epochs in three would lose their draft's manifest, ledger entry and manifest list. |
| A copy at another key after twice the 90th percentile | A twelfth of the keys and their duplicates are 15% of the samples, so that percentile becomes the slow latency. |
| A late copy, after 8 medians and at least 400 ms; once one has been much faster, copies after 3 medians instead of duplicates (**chosen**) | A healthy store gets the same requests as before. |
| Take copies from the duplicates' budget of 15% | The slow keys alone need 9% more. A copy that wins gets its tokens back instead, and a separate 5% pays for those that lose. |
| Remember which prefixes were fast | A process stores about one file a second, among 256 prefixes, and it gains nothing if keys are hashed. |
| A ledger entry in another directory | Restores, rollbacks and the audit list one directory by epoch, as do earlier releases. A copy has another time in its gzip header, and thus another digest and name, in the same directory. |

The protocol is unchanged. A report could already differ from its draft, which the simulation covers, and an epoch could already have several ledger entries.

## Results

Three alternating runs of 60 s with seeds 21 to 23, on 8 cores each, without the first 20 s. No run had a violation or a round for the fault.

| | Before | After |
|---|---|---|
| `slow-shard-moving`, freshness p50, s | 6.6, 9.7, 7.4 | 1.17, 1.07, 1.05 |
| Its p99, s | 15.7, 23.9, 15.8 | **11.9, 11.3, 10.5** |
| Its PUTs a second | 55, 39, 50, in fewer epochs | 162, 170, 170 |
| No fault, p50, s | 1.02, 0.93, 0.89 | 1.00, 0.93, 0.93 |
| No fault, p99, s | 2.05, 1.98, 1.65 | 2.01, 1.73, 1.64 |
| No fault, PUTs a second | 170, 173, 170 | 169, 168, 165 |

The other two scenarios ran beside these, but their fault outlasted the load, and a timeout ended all twelve runs before their reports. In the three runs of
`slow-shard-hashed`, the status line had epoch 52 to 55 saved after 50 s with copies. One earlier run each, of 70 s on 4 saturated cores, includes the cold start:

| p50 / p99, s | Before | After |
|---|---|---|
| `slow-shard-hashed` | 18.6 / 37.3 | 1.6 / 4.4 |
| `slow-shard` | 6.7 / 15.9 | 1.7 / 5.9 |

`chaos-mixed-staging` with both faults added had no violation in one run.

## What stands in the way of 2.2 s

- **A job whose whole ledger directory is slow.** Every copy of its entry is slow too. With twelve jobs, two slow sets in three hit one, and that job probably sets the p99 above; this was
  not traced per job. It needs a ledger format with several directories.
- **`UploadBatch` repeats an upload that has taken 3 s**, and waits for the repetition, although the first is about to succeed. By the code, such an entry then takes 6 s. Waiting for either request is not built.
- **Reads have no other key.** The check of an epoch's files, after 5 s or a slow commit, reads each of them. The figures from 4 cores predate the check after a slow commit.
- Amazon S3 partitions by ranges of keys. Copies help only where it has split a job's 256 prefixes. No run used S3.
- A writer is still excluded if an upload lasts 4 s with all its copies, or is above 64 MiB and gets none, while the coordinator's probe succeeds.

Copies add ledger entries beside the chain, which `BranchEndReader` reads as possible ends of abandoned branches. They could hide a true end if the number of entries
did not fall in any of the 16 epochs after it. That [was confirmed and fixed](bug-copies-hide-abandoned-branch.md).

## Tests

`UploadCopiesTest`, and `SlowLocationTest` in the writer and table modules. They were written with the change, and not run without it.
`OpenEpochTest.resultWaitsForTheEarlyFiles` made one key fail, which a retry now avoids, so it makes one content fail.
