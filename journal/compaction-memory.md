# One memory budget for compaction

## Problem

Four tables of 2,000 columns with 40 rows each ran a coordinator with a heap of 1,500 MB out of memory, and so did four sorted
tables with compressible records of 100 KB. A task rewrote 8 partitions at once if their compressed size was below 8 MB, which says
nothing of their memory.

`RewriteMemoryTest` runs four tasks in a heap of 400 MB. Five of its six shapes ran out of memory before the change.

| Shape | What grew | Limit now |
|---|---|---|
| 2,000 columns, 10 partitions | The empty buffers of 32 Parquet writers | The budget |
| 2,000 columns of unique values | Dictionaries, at about ten times the size of short values | 32 MiB of values for each file. This shape is now tested with 800 MB. |
| A merge of 2,000 compressible columns | One open page for each column | All pages end after 16 MiB |
| A sort of 100 KB records, 8 partitions | 32 sort buffers | The budget |
| A sort of 4 MB records | One row of each run | Several merge passes |

By reading, two more grew with the input: the footer of a wide file, now limited to 32,000 column chunks, and the column statistics
of manifest entries, which are now copied one entry at a time.

## Options

| Option | Result |
|---|---|
| Reserve the worst case for every partition | By calculation, 4 small partitions at a time instead of 64, each waiting for storage. |
| Read all footers first | One more request for each file. |
| Grow a reservation while it is held | Two steps can wait for each other. |
| Assume a compression ratio of 24, and start again with the worst case if the input exceeds it | Chosen. A large group takes the worst case at once. |

Merges have a third of the budget, because a final file holds its reservation for minutes. The constants of `MemoryEstimate` come from
the limits of the buffers and from parquet-java's data structures. They were checked by the test above, and not by a heap profile.

## Wrong guesses

- I expected parquet-java to keep the whole minimum and maximum of each page, and wrote code that turned statistics off for large values.
  400 MB of 500 KB values passed without it, so it went.
- An equal share of 16 MiB for each dictionary made a file of 100 columns grow from 4.9 to 18.3 MB: its one column of 10,000 distinct ids
  lost its dictionary. The shares are now max-min fair, by the compressed size of each column in the largest input.
