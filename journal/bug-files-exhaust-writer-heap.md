# JSON Lines files took a writer's heap outside every share

**Found by** a model tester, with a heap of 512 MB. 160 jobs that got lines of 4 MiB at once ended the process within 10 s. Six jobs of 20,000 files saved nothing, at 4.4 KB for each file.

**Cause.** Each job has its own threads, so that a hung file delays no other job. Everything that a thread or a job allocated was therefore multiplied by the jobs.

| Allocation | Fix |
|---|---|
| A whole long line on each thread | `ReadMemory` admits them within 1/32 of the heap. A reader waits for 100 ms, and then polls its other files. |
| A buffer of 256 KiB on each thread, and as much direct memory | A shared pool. Without a free buffer a thread reads 16 KiB, so hung jobs block nobody. Direct buffers have 64 KiB. |
| Up to 512 KiB for a checksum, when a reader starts | It reads 32 KiB at a time. |
| Five gzip streams of each job, each with up to 12 MiB for a line | The process has permits too, and lines use the same share. A stream whose log is full gives way after its turn. |
| Two content indexes of each job | `IndexCache` evicts them beyond 1/16 of the heap, and limits those in use. |
| 4 KiB for each new file during a scan | Only what one message can carry |
| The job's slice list of the round in which a file was first checked | A generation number. This was found by reading: a directory that gets one file in each round held a number of slices that is quadratic in its files. |
| The readers of a paused or failed job, and the tasks of a pool's replaced writers | They are released. |

Shared threads would bound most of this too, but one hung mount would then stop every job. Soft references for the indexes would not limit those that are built at once, as at a start.

**Results.** Both cases passed in 512 MB, on 12 shared cores. From class histograms of 20,000 files, a followed file is estimated at 2 KiB without the indexes. Its last 128 event times add 1 KiB.

**Tests.** `FileMemoryTest`.

**Cost.** A process with the default heap has 46 permits for gzip streams of any size and 23 for small ones, instead of five for each job. Beyond about 125,000 indexed files, a scan that finds a new file can read
the start of all files of its job again. Throughput was not measured.

**What remains.** The state of followed files is counted, and a job stops with a clear message beyond half of the heap. But that half overlaps the other shares, which leave a sixth. To fit 120,000 files
into that needs 700 bytes for each, and the writer library alone holds about 1 KiB for a slice. So a process near the limit can still run out of memory under a backlog. That was not run; `MemoryBudgetTest` has the sum of the shares as an expected failure.
