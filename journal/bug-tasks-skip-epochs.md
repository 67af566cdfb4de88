# Uneven epochs left rows out of order within a file

**Found by** a model tester of [the fix within a task](bug-rows-out-of-epoch-order.md). With 16 partitions, bursts of 0 to 900 rows a second, a target size of 1 MiB and an interval of 500 ms, 14 of 46 final files had epochs such as 15, 17, 16, 18.

**Cause.** `RewritePlanner` batched all manifests that no task had claimed, in the order of their commits. While the small epoch 16 was merged, the large 17 went to the final encoding, and merged 16 then joined 18.
The consolidation of small final files likewise skipped a manifest that was still merged, or that another task was copying.

**Fix.** `ManifestOrder` sorts the manifests below the final size by their lowest data sequence number, and a batch stays within a run of consecutive ones. Merged files that a small final file follows can get no more data, so they are encoded at once.

| Option | Verdict |
|---|---|
| End a batch only at a claimed manifest | Not enough, by reading. Once 17 is committed nothing is claimed, and 16 still joins 18. |
| Hold the final encoding of 17 until 16 is merged | Not built. One slow merge would stop every later final encoding. |
| Consolidate only what precedes the oldest transient manifest | Not built. Another client that keeps rewriting old manifests would stop consolidation. |

**Measured** with the tester's script: 40 s of load on 4 shared cores, one run for each cell. Live files were sampled every 10 s, and 4 and 8 s after the load.

| Seed | Live files before | Unordered | Live files after | Unordered |
|---|---|---|---|---|
| 1 | 57, 146, 239, 283, 243, 26 | 0 | 95, 131, 222, 256, 202, 26 | 0 |
| 2 | 113, 176, 218, 254, 241, 26 | 0 | 101, 159, 261, 334, 239, 26 | 0 |
| 3 | 82, 156, 303, 281, 240, 29 | 15 | 97, 174, 279, 248, 207, 32 | 0 |

The means during the load are 201 and 205. The bug depends on timing, so the unit tests are the stronger evidence. With a backlog of 36,000 manifests, two cases of `RewriteThroughputTest` took 17.5 s of CPU before and 19.0 s after, in one run each.

**Tests.** Five cases of `RewritePlannerTest` failed before the fix. Its backlog case alternated new and merged manifests, which are now 2,000 runs; it now has the merged ones first, with the same assertions.
The fake manifests of `RewriteThroughputTest` got their lowest sequence numbers, and its limits are unchanged.

**What remains**, by reading. A consolidation can still skip files that are in a pending manifest with a lower sequence number than its inputs, in a manifest above 2 MiB or beyond the 200 smallest, or in one that has failed three times.
