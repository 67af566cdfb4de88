# Who closes an epoch, and what a rewind replays

## Problem

The starting design gave writers a close schedule and a window of unsaved epochs, kept epoch boundaries in their logs,
and let them report a staged file again after a round if its slices were unchanged. Three known failures come from those
features: a staged file that still holds a moved slice, a queue of 60 epochs after a one-minute outage, and writers whose
clocks disagree about which epoch is open.

## Decision

- **The coordinator closes each epoch with a message.** `Progress` carries the closed and the saved epoch, so it costs
  one more message per process, job and epoch. No writer clock matters. While there is no coordinator the epoch just
  stays open. The close leaves the coordinator 0.3 ms after it is due (median of 50 epochs, 400 writers).
- **A log is a queue of records, without epoch boundaries.** After a round, all unsaved records of the kept slices go
  into new epochs and new files. A file's name holds its epoch, round and member, and the coordinator refuses any other.
  Reusing files was not built: at most one epoch is staged and unprepared, for about 80 ms of each second, so reuse
  would save one upload per writer in about one round of twelve.
- **An epoch takes a bounded prefix of the log**, 4 MiB after a round and doubling. Without that bound, crashes that
  come faster than a whole backlog can be staged would stop all progress.

## The window

Measured with `epochsink simulate latency`: the production state machines in simulated time, 12 runs of ten minutes
(4 for 60 jobs), freshness p50 / p99 in seconds, adaptive hedging and polling on unless stated.

| Store | Window 1 | Window 2 | Chain of 8 (window 16) |
|---|---|---|---|
| 300 ms / 2 s, independent | 0.73 / 1.40 | 0.73 / 1.40 | |
| 1.5 s / 10 s, independent | 1.51 / 4.01 | 1.93 / 5.07 | 1.52 / 3.93 |
| The same, no hedging or polling | 2.57 / 9.82 | 4.18 / 12.41 | 3.00 / 10.17 |
| 1.5 s / 10 s, serialized | 3.65 / 16.00 | 5.84 / 19.95 | 4.09 / 17.07 |
| 60 jobs on one table, independent | 0.83 / 1.54 | 0.83 / 1.54 | |
| 60 jobs on one table, serialized | 1.51 / 5.00 | 1.40 / 4.24 | |

The expectation was that a window of 2 hides staging behind the commit call. It does, but the queued epoch then makes
every later record wait for one more call, which costs far more than 80 ms of staging. So a job alone on its table has a
window of 1. On a shared table the next call leaves whether or not this job is ready, and a window of 2 wins.

A chain of snapshots gains nothing over one longer epoch, since both deliver everything that is waiting in one call. It
stays as an option for users who need one snapshot per interval.

## Empty epochs

An idle job commits 86,400 empty epochs a day, or 1,440 with an `idle_epoch_interval` of a minute. The source time and the saved-through
time move only with an epoch, and readers wait for them, so the option is off by default.

## When a lost writer's slices move

At once, to standbys or survivors (`min_writers` defaults to 1). Waiting for a restart would let the writer replay its own
log, but a JVM needs 1 to 2 s to return, which is the whole stall target. With the immediate move, the stall over 20
kills of one of 8 processes was 1.26 s at the median and 1.41 s at worst, against about 1 s without a fault. The
returning writers are admitted between two epochs, where a round discards nothing.
