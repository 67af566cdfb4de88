# Bounding a writer's memory

## Problem

Valid input ended every writer process in turn, because a replay meets the same records. Each stage had a limit of its
own, in a unit that was not bytes of heap. `BoundedHeapTest` runs these in a JVM with 512 MB:

| Input | What grew |
|---|---|
| One row per hour over 2,000 hours, 600 or 2,000 columns | An open Parquet writer per partition, with buffers for each column |
| 2.4 MB of `[{},{},...]` for a list of structs of 600 fields | An `Object[600]` per element |
| 60 jobs with a backlog while PUTs fail | A job that held nothing was always admitted |
| 150 records, each with another key of 2 MB | The dead-letter file; Jackson's symbol table also retains keys |

All of them ran out of memory before this design, and pass with it while the sources' share of the heap is occupied too.

## Design

- **Decode into columns.** `RowBuilder` writes values and levels to one set of buffers per thread, and rolls back a bad
  record. It counts bytes as it goes, which gives a record's decoded size a limit, and each row an exact price.
- **Sort, then encode.** A batch of 1 MiB is split into one array per partition, at 8 bytes per column. Files are encoded
  afterwards, one per thread and one column at a time.
- **Lease before allocating.** A row reserves twice its size, and a file a bound of its footer. A row that cannot be
  reserved ends its slice's part of the epoch. A holder never waits for more, so leases cannot deadlock. If even the
  first record does not fit, the request gives its lease back and waits for one of the size that it has learned.
- **Logs share a limit too.** Each had a frame buffer of up to 128 KiB, 2 MiB for a failing disk, and 32 KiB per unsaved
  epoch, which 1,500 writers multiply. `LogMemory` divides one limit, and small epochs are no longer cached.
- **One large record at a time.** Reserving 100 MB on each thread for the worst record would leave one thread.

## Keeping one job from starving the others

These options were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| Always admit a job that holds nothing | Memory grows with the number of jobs. This was the defect. |
| An equal share per job | 60 jobs get 2 MB each, so a single backfill makes small files beside an idle pool. |
| Each lease takes at most half of what is free | Bounded, but after about 20 jobs with failing storage nothing useful is left. |
| **Evict failing uploads** | The records are still in the log, so encoded files can be dropped. A job then retries with 1/512 of the pool. |

An upload is abandoned only between attempts, because a request in flight still references its bytes. Until a hung PUT
times out, the last quarter of the pool, which only small leases may use, keeps ordinary epochs going. Files that were
stored before an eviction are orphans, like those of a cancelled round.
