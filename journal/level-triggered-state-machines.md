# State machines that derive their next step

## Problem

A job coordinator and a table committer each wait for appends to Raft and for catalog calls, and any of those can be
lost, late, repeated or applied after an error. Handling each outcome in a callback needs a case for every combination,
and a new owner needs a separate recovery path that normal operation never exercises.

## Decision

Inputs only update fields. One method then compares the replicated state, the sessions and the latest view of the table
with what should be, and proposes the next record or call again until its effect is visible. Every record is conditional.
A new committer has no recovery code: it reads the table and compares, as it does after each of its own calls.

The price is one table read after each commit. It is also the only defence against a catalog that answers 200 without
applying, so the reply's own metadata is not used.

Placement is part of the state transition, so the record that expires a node also grants its jobs' new terms. A separate
placement record would add one Raft round trip to each failover.

## What the simulation found

The first 1,000 seeds found one fault, and the first 3,000 one more:

1. A node crashed its loop task on a job that had been submitted while no node was live, since the table had no owner
   entry yet.
2. **A wrong acknowledgement.** After all nodes are restored from a backup, terms and round numbers repeat. A standby
   writer still held its last round 5 of term 3, received the `Progress` of the new round 5 of term 3 meant for another
   writer of its process, and told its application that a range was saved that was not (seeds 88 and 1892). A round id
   now includes the random incarnation of its owner's process. The spin model had not found this, since it has one
   writer per stream.

A related trap was avoided by design, and `SafetyMechanismTest` shows that the simulation would catch it: `Saved` must
compare digests, not epoch numbers, because an adopted watermark can have the same number as an epoch in progress.

## What the black-box check found, and the simulation had allowed

When every node restarted from a disk that was 1.6 s old, the job aligned from the stale state before the committer had
read the table, and writers that had been told "epoch 66 is saved" were asked to resume at 66. No row was lost or doubled,
since the stale epoch cannot be committed, but an application may have dropped those records by then. The simulation
reached this often and accepted it: its check compared the resume epoch with the current state, which was the stale one.
It now compares with the highest epoch ever recorded. The first alignment of each term waits until the committer has
recorded a read of the table, which adds one read and one record to a failover, in parallel with the Joins.
