# Logs in memory first

## Problem

Each writer wrote a frame to its own file at every cut, under its log's lock, and the encoder read it back. A record is
saved about a second later, so a healthy job never used that file. The writes were between the close and the report, 400 of
them for each job, and a slow disk delayed every job of its process. In `fleet-half`, whose logs shared a disk with the
simulated store, freshness p99 was 81 to 103 s, against 5.2 s with all files in memory.

The log was never a durable copy: the source must replay a record until it is saved. The manual allowed a power loss to
cost the last 10 s, and a kill now costs the same, at most 6 s.

## Options

| Option | Outcome |
|---|---|
| No log for a source that can replay | Rejected. The log absorbs an outage that exceeds the source's retention, and a round rewinds it without a new fetch. |
| One file for the process, with all writers interleaved | Rejected. One stalled job would keep the saved records of all others on the disk, each writer's limit would need compaction, and 0.4.0 could not read it after a downgrade. |
| A write-back cache below `LogDisk` | Rejected. It keeps a frame buffer for each writer, a third copy of each record, and checksums of bytes that never leave memory. |
| Unpooled arrays, read in place | Rejected without a measurement. A frame lives for one to two epochs, so the collector would copy it about as often as a reader now does, and a backlog would fill the old generation. |
| Direct memory | Rejected. It is outside the documented heap budget, and an embedding application may have little of it. |
| **Segments of pooled pages, with one spiller for the process** | Chosen. The stored format is unchanged. |

An append encodes its entry directly into pages: eight of 1 KiB, then 8 KiB each, because most writers of a fleet get a few
kilobytes in an epoch. Each cut seals a segment, and its save returns the pages. A reader copies one frame under the log's
lock, so a spill or a save can reuse pages at any time, and an epoch that waits for its commit pins no memory. A frame gets its
checksum when it is written.

| Share of the budget in use | Effect |
|---|---|
| Any | A log with a record that was unsaved at two checks, 3 s apart, is written and synced. |
| 1/2 | A log whose spill is pending or has failed gets backpressure, except for slices with little in it. |
| 3/4 | The largest logs are written, oldest frames first, down to 11/16. |
| 7/8 | Every log gets backpressure, with the same exception. |

So stalled jobs on a hung disk hold half of the memory, and the jobs that commit have the rest. A failed write is
continued from the file's actual length. Checks, writes and syncs have a thread each. Recovery, and the rewinds and cuts of
spilled logs, have threads of their own too. The encoder threads are shared, so reads that start to hang between a cut and its
encoding can still delay other jobs.

## Measurements

`bench fleet-small-real --set jobs.count=8 --set writer_processes=2 --set events_per_second=33000 --duration 100s`, which
keeps the fleet's load per process. One run each, on a machine whose load average was 30 to 70, so only the CPU time is
comparable. The profiles are async-profiler's, of 25 to 30 s after the first minute.

| Each row adds to the one above | Writer cores | In the profile |
|---|---|---|
| Before | 1.00 | 0.96 |
| Logs in memory, and no streams in `RecentTimes` | 0.85 | 0.81 |
| No poll of a generator slice without due events; end samples in one array; the accepted row header cached in the appender | 0.74 | 0.63 |

| Cores in those profiles | Before | After |
|---|---|---|
| Frames to files, and back to the encoder | 0.06 | 0.01 |
| `RecentTimes.computeSupportedMicros` | 0.10 | 0.006 |
| The generator's polls, without creating and appending records | 0.07 | 0.04 |
| The check of a typed row's header | 0.025 | under 0.003 |

I had expected the files to be the largest part. It was `RecentTimes`, which sorted two arrays through streams for each
slice, on the event loop, between the encoding of an epoch and its draft report. It now sorts in arrival order, which is nearly
sorted, and computes the usual distance only if there is a gap of over a second.

What remains is flat: the generator and the encoder have 23% each, the AWS SDK 15%, sessions 13%, cuts and saves 6%,
and garbage collection 7%. A writer costs about 40 microseconds in each epoch, a quarter of it for the benchmark's history file.

Side by side on the same loaded machine, seed 71, one run each, without a violation. "After" also has the other changes of this
release until then. The full fleet was not run.

| | Writer cores | All cores | Freshness p50 / p99, ms |
|---|---|---|---|
| `fleet-half` with 4 jobs, one process and 66,000 records/s, 60 s: before | 0.99 | 2.50 | 992 / 1,725 |
| After | 0.73 | 2.29 | 913 / 1,665 |
| `steady-large-records`, 100 s with 60 s of warm-up: before | 0.83 | 1.78 | 920 / 1,547 |
| After | 0.78 | 1.69 | 911 / 1,539 |
| The same on a pool, 70 s with 30 s of warm-up: epochs of 1 s, $9.11 a day for requests | 0.54 | 1.43 | 847 / 1,472 |
| Epochs of 250 ms, $13.18 a day | 0.65 | 1.67 | 661 / 1,350 |

## Tried or considered, and not adopted

| JIT flags, side by side, 1,600 writers and 16,500 records/s | Cores in the first minute | In the next 70 s |
|---|---|---|
| The launcher's | 0.54 | 0.32 |
| C1 only | 0.50 | 0.41 |
| C2's thresholds at a sixth | 0.52 | 0.31 |
| No branch and cast profiles in C1 | 0.60 | 0.33 |

- **Never repeating a Join on an open stream.** The repeat also recovers a writer whose listener was blocked, and older
  writers send it anyway. Its harm was that 1,500 random timers made 1,500 batches, of which a node reads one at a time. Repeats are now
  due at whole seconds, so a process sends one batch. The gain in a recovery was not measured.
- **One Join for a group.** Heartbeats were already per stream, and cuts and reports per group. Joins are per writer, but
  travel in one batch, and only in a round.
- **A shared table's manifest list from draft reports.** A list names a fixed set of jobs. The committer starts once three
  quarters are prepared, and cannot know in advance which those are; a list for all jobs would wait for the slowest instead.
  It would save one PUT of about 30 ms, and needs a new message from each job's node to the committer.
- **Backpressure instead of a spill for a backlog.** An epoch of a backlog can have 512 MiB, so three of them do not fit the budget.

## Bugs on the way

- The simulation's open file was a snapshot, but a spill can extend a file while a slow encoder reads it.
- Recovery held a log's lock during its reads, and a pool's event loop takes that lock for statistics. So one hung directory
  listing stopped the heartbeats of the whole process. The test for hung reads found it.
- A source that refilled the memory during a spill waited for the next check, because only an append requested a spill.
