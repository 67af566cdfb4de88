# Two jobs with the same input

## Problem

The submission compared the text of job files, and only of jobs that exist. On real processes, a job that was deleted and submitted under a new
name saved the rows `[1, 2, 1]` for two records. By reading, a copy also passed with another address of the same brokers, a linked
directory, or one corrected mapping.

## Options

| Option | Result |
|---|---|
| Compare topic and file names with the ledgers of deleted jobs, at submission | Rejected: a new name is the documented remedy for a recreated topic, which has the same names. Only a writer knows the topic id. |
| Continue at the deleted job's offsets | Rejected: a user who has deleted the rows in order to load them again would silently get none. |
| Compare identities when a writer names a new slice | Chosen. The job stops before the slice is recorded, so its start offset can still be corrected. |
| Accept jobs whose mappings differ | Removed: a corrected mapping is the likeliest reason to copy a job. `repeats_input_of` names the other job, so a further copy of the file is still refused. |

## What the comparison needed

- A file's identity hashes the bytes that it had when it was found, so a short file that has grown gets another. The writer therefore sends the first
  4 KiB of up to 1,024 new files, which are not stored. One match stops the job; further files are compared by equal identity only.
- Two jobs that are submitted before their writers start add their slices at once, on different nodes. The state transition repeats the comparison.
- Files of two producers can have one name and one first line. For a job that already has slices, a match with another existing job needs all 4 KiB.
- The ledgers of deleted jobs are read once per term and change of the table's jobs, and only when a slice is new.
- A review then doubled a row by undoing a rename: `a`, then `b` from `a`'s offsets, then `a` again, whose slices come from the ledger. The first
  adoption now compares them too.
