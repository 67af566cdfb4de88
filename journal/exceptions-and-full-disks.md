# Unexpected exceptions and full disks

## An exception in a state machine

The event loop logged an exception and continued. A state machine requests its next wake-up at the end of a step, so one
that was interrupted never ran again, while its node reported that it was healthy.

| Option | Result |
|---|---|
| End the process | Rejected for jobs and tables: a failure that their state causes would move with them, and end every node in turn. Used for the node's own code. |
| Move the job to another node | Rejected: the backoff and the cause for the status would have to be replicated, and a cause that is local to a node is rare. |
| A new instance in the same term | Used only while the state has format 1, which has no record to end a term. It does not fence the failed instance's records in flight. |
| A new term on the same node, after a backoff | Chosen |

A writer process is often an application's, so it is not ended. Each job's tasks have their own guard, and after an exception
that job's sessions give up their round and join again, which rebuilds everything from the log and the next Align.

The simulation throws from the event loop's clock and timer calls, which interrupts a step at an arbitrary point with no hook
in the product (`UnexpectedExceptionTest`, and the fault `THROW_EXCEPTION`).

## A full disk

After a failed write Ratis keeps running and fails every later write, so its life cycle shows nothing. The member now takes
`notifyLogFailed` and a failed snapshot as the server's end, closes it so that peers take over, and starts another once a
probe can write and 8 MB are free. Exiting was rejected: the process could not start again on that disk, and so could not
say what is wrong. Tests set the process's file size limit to zero, which needs no privileges, unlike a small file system.

A writer's log already continued from memory, and the simulation agreed. On a real process it did not: zstd unpacks its
native library at the first page above 4 KB, and a class whose initializer has failed stays unusable. The library is now
loaded at the start, and again before each use until that succeeds.

`chaos-combined` with seed 8323 filled all three coordinators' disks at once, and the cluster never recovered. Ratis had left one
node's `raft-meta` with 0 bytes, presumably by renaming its temporary file after the write of a new term had failed. It refuses to load
that file, and the other two nodes' vote gates waited for the node. The member now fills an empty file before Ratis starts. Deleting
it or storing term 0 would not do: if every voter's file is empty, nothing else raises the term above the log's. It therefore stores the
last entry's term and no vote, which is a state that the vote gate already handles as an old disk.

## Every write in turn

Repairing that one file was not enough: a later run left an empty `raft-meta.conf` and an empty digest of a snapshot, and closing Ratis
hung. So `WriteFaultTest` records a node's writes through the JDK, and repeats its scenario with a kill or a full disk at each. On release
0.2.0, 4 of 33 runs of a single node failed, and at least 5 of a node that was being added. With Ratis's source, that gave these causes:

| Cause | Repair |
|---|---|
| `AtomicFileOutputStream.close` renames the temporary file after a failed write. Four kinds of file use it. | `RaftDirectory` validates each before a start. |
| The configuration of a received snapshot is stored after the log is dropped, and the old snapshot is moved away before the new one is in place. | The member stores its own copy first, and moves the old snapshot back. |
| A short write into a preallocated segment reads as corruption, which a single node refuses. | An entry that ends in the preallocated zeros is removed. |
| A server that is not in its own configuration refuses the request to pause elections. | The flag is set by reflection before the start, which also ends the race with the first election. |
| If applying an entry fails while the server closes, the close waits for that thread without limit. | The thread is stopped by reflection. After 30 s the process exits. |
| A failed write of the first entry used up `--bootstrap`. | It lasts until the cluster has a UUID. |
| A candidate that cannot store its term holds no further election. Only the run with `-Depochsink.writeFaultOccurrences=2`, of 337 cases, found this. | After 5 s as a candidate, while no peer has a leader, it becomes a follower. |

With `-Depochsink.writeFaultOccurrences=3`, which also fails each sync and rename, the node recovered from all 514 faults. Another 11 runs did not reach their write.

Moving an unreadable directory aside and catching up from the peers was rejected. A full disk tends to hit all nodes at once, and all
would then discard their state.
