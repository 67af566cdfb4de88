# Coordinator memory that follows the live data

## Problem

From the second to the last tenth of a run, the coordinator's RSS grew from 910 to 1,241 MB in `soak-short-epochs`, and
from 971 to 1,258 MB in `soak`. The goal is 10%.

## It was not a leak

Class histograms, which force a full collection, every two minutes of a short-epoch run:

| Epoch | 2,482 | 11,454 | 20,867 | 32,963 | 40,199 | 47,960 | 55,807 | 63,405 |
|---|---|---|---|---|---|---|---|---|
| Live heap of the largest node (MB) | 36 | 35 | 44 | 49 | 37 | 42 | 46 | 41 |
| Of the smallest | 33 | 31 | 38 | 40 | 32 | 35 | 41 | 35 |

All nodes rise and fall together, as the Raft log's cache does when a segment fills and is purged. Under 400 writers, one
histogram left 35 MB. Native memory tracking showed code, metaspace and direct buffers constant from the eighth minute.

| Cause | Evidence |
|---|---|
| G1 grows the heap when pauses exceed a share of the time, and scales that share down to 1% for a small heap. Eden then takes up to 60% of it. | 520 MB committed after three minutes of short epochs, with 309 MB of eden and under 50 MB live |
| After marking, G1 grows the heap until 40% is free, and counts garbage as used. It shrinks only above 70% free. | With the first cause removed, 128 MB still became 392 MB in three minutes of `soak` |
| Compaction allocated whole row groups as single arrays, and the SDK's range read doubles a buffer and then copies it. | 155 to 185 MB of humongous regions in a second-level merge |
| glibc keeps freed memory. The JIT compiler's arenas peak at 95 MB. | One `System.trim_native_heap` released 72 MB |

`StoreAccessMonitor` was a wrong guess. A node that only follows the log and probes allocates 2.5 MB/s, and the job's owner 115 MB/s.
The probe is unchanged.

## Options

`soak` for 270 s on 4 cores of a busy machine, one run each, with an initial heap of 320 MB:

| Flags | Peak RSS (MB) | Largest heap (MiB) | Time in pauses |
|---|---|---|---|
| All of the launcher's | 685 | 373 | 2.9% |
| Without `GCTimeRatio=2` | 888 | 618 | 3.5% |
| Without `MinHeapFreeRatio=10` and `MaxHeapFreeRatio=40` | 723 | 402 | 3.5% |
| Without `TrimNativeHeapInterval=5000` | 716 | 387 | 2.5% |
| None, and an initial heap of 128 MB | 1,264 | 823 | 1.5% |

The price is twice the time in pauses and far more marking cycles, 58 instead of 4. On an 8-core machine of its own, pauses
took about 1% of the time, with a median of 4 ms.

| Other option | Result |
|---|---|
| Parts of 8 MB, and range reads into one array of the right size | Kept. Humongous regions in a second-level merge fell to 95 to 128 MB. |
| `G1ExpandByPercentOfAvailable=5` | Kept. A burst of collections grows the heap from 320 to 379 MiB, instead of to 556. |
| `MaxNewSize=128m` alone | 718 MiB RSS after three minutes of short epochs, against 839 with no flag and 510 with `GCTimeRatio=1`. It would also limit a node that needs a large eden. |
| `-G1UseAdaptiveIHOP` instead of `MaxHeapFreeRatio` | The heap grew to 450 MiB and stayed there. A fixed threshold also marks continuously once the live data exceeds it. |
| A fixed, pre-touched heap | Not tried. It makes the RSS constant whatever the program does. |
| An initial heap of 320 MB | RSS 642 MB early and 713 MB late in `soak-short-epochs`, a miss by 1%: garbage took six minutes to reach the last untouched regions. |
| **An initial heap of 256 MB** | 642 and 626 MB. A third-level merge fell into the early sample of this run; from then on, samples ten seconds apart peak at 596 to 639 MB in each tenth. |

The initial size is what the merges of one job need without a resize at each of them. It is not pre-touched.

## Showing a leak in the report

`coordinator_heap_bytes` is the least heap in use after a collection within the tenth. Forcing a full collection would be
exact, but would shrink the heap and add a pause to the run that is being measured. The figure is therefore an upper bound.
It is close under `soak`, which marks every few seconds. With short epochs a node marks only every five minutes or more, and
the figure moves between 50 and 120 MB with the phase of that cycle.

## The hour

The earlier rise of the overhead, from 77 to 91 ms, compared a sample without deletions to one with them. `soak` now deletes
files from its fifth minute on.

A run of 63 minutes at 4ee854c, with the initial heap of 320 MB, had an 8-core machine to itself. It had no violation, an
overhead p50 of 70 ms and 3,623 live files. The machine was lost before the report file was copied, and the summary did not
yet print the early and late figures. Up to minute 40, the last reading, the peak RSS of each three minutes was 650 to 689 MiB
and the heap after collection 51 to 56 MiB.

A second hour, with the final flags, shared 8 cores of a machine whose load average varied from 8 to 260:

| Tenth | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Owner: RSS, sampled every 10 s (MiB) | 583 | 594 | 646 | 612 | 610 | 606 | 628 | 654 | 672 | 603 |
| Owner: heap after collection (MiB) | 12 | 47 | 50 | 47 | 49 | 49 | 51 | 49 | 49 | 48 |
| Another node: the same | 12 | 36 | 42 | 48 | 55 | 60 | 67 | 73 | 79 | 87 |
| Close to first request, p10 (ms) | 86 | 83 | 82 | 83 | 87 | 74 | 78 | 131 | 76 | 64 |
| The same, p50 | 133 | 119 | 111 | 114 | 118 | 100 | 119 | 196 | 105 | 78 |

The latency has no upward trend, and peaks with the machine's load in the eighth tenth. The run was moved to other cores in the
seventh. An hour with early and late figures from an idle machine is still to be measured.

The other nodes never marked after their first half minute, so their figure includes all that they ever promoted. A leak of that
rate, 1 MiB a minute, would have added 14 MB to the histograms above; the smallest node's rose by 2 MB.
