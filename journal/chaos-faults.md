# Faults around the commit protocol

## Problem

The chaos scenarios of 0.1.0 found nothing in thousands of faults, and yet that version could lose files and stop for good. Its
faults were aimed at the protocol. None changed the table from outside, damaged a read or filled a disk.

## Decisions

| Fault | Options | Choice |
|---|---|---|
| Outside deletes | Delete only the outside client's own rows, which needs no change to the scanner; delete the jobs' rows | The jobs' rows, by position, by equality and by copy. Only that meets compaction. Each delete file is named after its one row, so the incremental scanner applies the specification's sequence rules without reading it. A test compares the result with Iceberg's reader. |
| A full disk | A small tmpfs, which needs root; `RLIMIT_FSIZE` | The limit. It also stops a writer's history file, on which the checker depends, so only coordinators get this fault. The simulation fills writers' disks. |
| JSON Lines | A second checker for byte offsets; lines of one length | Lines of one length, padded in front. A byte offset then maps to an event by division, and every check applies unchanged. |
| An unread slice | Rely on the drain timeout; a check of its own | A check of its own, because the next round repairs the fault and a chaos run has one every few seconds. |
| An upgrade | A test with its own cluster; a fault type | A fault type, so the whole checker applies. |

## What the faults found

| Code | Fault | Result |
|---|---|---|
| Before the fixes | `full_disk` on all coordinators for 164 ms | No job saved another epoch. |
| After the first fixes, 7 runs of 200 s | `truncated_reads` | In two runs a truncated read of a dead-letter manifest was taken for a deleted file, and in one of them a dead letter was lost. In a third, one truncated read of a ledger entry failed a job for good. The simulation had passed on the same code. |
| The checker | The guard tag's new snapshot, which has no parent | False reports of a dropped commit in any run of over 150 snapshots. The checker now follows only what a request adds to `main`. A guard snapshot with rows is still scanned. |
| A run on 10 machines | None | The final scan started 140 s after the recording had ended, with coordinators running and a grace period of 60 s, so its snapshot had been deleted on schedule. Stop the coordinators before `scan`. |
