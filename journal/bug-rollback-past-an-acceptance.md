# A rollback past an acceptance named too few lost epochs

**Found by** the [random test of procedures](random-procedures.md), which is model-made. A job lost all its epochs to a rollback, continued after the acceptance, and lost the later ones to a second rollback.
A new job for its input was then stopped, although the runbook permits it. The failure and the second acceptance named only the later epochs, so the count of lost rows was too low. No row was lost or doubled.

**Cause.** `EpochLocator` walks the ancestors of a watermark's snapshot, and took the epoch before the lowest one that it passed as kept. Across an acceptance a job's epochs are not consecutive,
and the first acceptance no longer counted, because `main` did not descend from it.

**Fix.** The walk includes the ranges of the acceptances that it passes. If `main` has later snapshots than the common ancestor, it may have some of those epochs again, so the manifest list's header decides.

| Option | Result |
|---|---|
| Always leave the walk at an acceptance | The header of the snapshot that registers a job has no epoch for it, so a rollback to that snapshot gave no exact range. |

**Test.** Three of the five cases of `RollbackAcceptanceTest.rollbackPastAnAcceptanceNamesAllAbsentEpochs` failed before the fix.

On separate processes, release 0.5.0 named 10 of 110 lost rows, and its audit failed the table. With the fix it names all 110, and the audit prints `NOT VERIFIED`.

**Cost.** None; the walk runs only for a job whose watermark is not on `main`. An acceptance that is already stored keeps its range.
