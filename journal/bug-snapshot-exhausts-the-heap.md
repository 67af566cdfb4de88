# The Raft snapshot exhausted the heap

**Found by** a tester (a model), on real processes with the default heap and no fault. With 110 jobs of 20,000 slices each, 590 MB were live, and the next snapshot ended the node.
Once it had a snapshot of 352 MB, the node also ended at each start, so no job could be deleted.

**Cause.** Writing held two serialized copies of the state, each in one array. Loading held the file and a copy of its state field, and parsed the file twice.

**Fix.** The snapshot is written and read as a stream, with the same bytes as before. Loading reads the state twice, so that its checksum is verified before it is parsed.

**A relative,** found by reading. A follower that installs a snapshot, or restarts its Ratis server, still holds its previous state, and a future retains the first state for the life of the process.
The state is now parsed one job at a time, and takes the equal slices from the previous one. This has a unit test, and was not run at that size on a follower.

**Result.** The tester's case passed with 140 jobs, 835 MB of heap and a snapshot of 415 MB, and a copy of that directory started with the default heap. Once, on busy cores.

**Open.** No entry is applied during a snapshot. At that size it took over 4 s there, so the node was briefly not ready.
Nothing limits the slices of a cluster, so the state itself can fill the heap. A total would be a new stop for jobs, and must be equal on nodes with different heaps. The README lists it.

**Tests.** In `StoredFormatsTest`: `snapshotIsWrittenWithoutASerializedCopy`, `installedSnapshotSharesTheEqualSlicesOfTheCurrentState`, and `streamedSnapshotEqualsTheSerializedMessage` for the format.

**The test's bound.** Its first form limited the call's total allocation to a quarter of the state. That was wrong: the streaming code allocates 3.3 MB for a state of 3.0 MB, in small pieces.
A limit on each write replaced it, which a model reviewer showed to pass for a chunked copy. The test now also limits the allocation between two writes, and fails for such a copy.
