# Status showed no compaction backlog while 46,000 files were due

**Found by** a tester (a model). A table had 51,861 files in 12,000 partitions, of which 5,395 were final. Compaction was busy, and `table status` said `Compaction backlog none`.

**Cause,** by reading. The merges found one file in each partition, and changed only the stage of the manifests. Merged files counted only after they had waited for ten minutes, although a full batch or an idle table makes them due at once.
Files that a task had left for a task of their own never counted.

**Fix.** A merged manifest counts from the first plan that has a task for it, whether or not that task can start, until a plan has none. Pending manifests always count.

**Cost.** The backlog of a healthy table now includes the inputs of its running final rewrites, and a purge that is over ten minutes behind raises `EpochsinkCompactionBehind`.

**Tests.** In `RewritePlannerTest`: `mergedFilesAreABacklogWhileTheyAreDueForTheirFinalEncoding` and `pendingFilesAreABacklog`.
