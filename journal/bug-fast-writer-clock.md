# A writer's fast clock carried the saved-through time past unsaved records

A model tester of release 0.3.0 set a writer's clock 10 minutes ahead, and removed its source directory. The saved-through time
followed the clock for the whole outage.

## Cause

End samples and listings have the writer's time. The coordinator only limited them by each epoch's close, so one old sample from
the future counted again in every epoch.

## Fix

`Progress` has the coordinator's time. The writer's clock at its receipt, less that time, is an upper bound of the writer's lead,
and `CoverageReporter` subtracts all but 0.5 s of it from both of its times. `WriterClockTest` fails without the fix.

The first version subtracted the whole lead once it exceeded 1 s. The simulation's seed 1027, in which a coordinator's clock is
skewed, then failed its check that the saved-through time reaches the last record or close. The margin for the message's delay now
applies to every lead, so a fresh sample still reaches the close.

Two options were rejected by reading. Limiting a sample by the close that first reports it leaves the whole error in a backlog, where
a sample is reached long after it was taken. `scheduled_close_unix_ms` needs no new field, but is early by any delay of the close.

## Cost and limits

`Progress` has one more field. A message that is delayed by over 0.5 s makes that epoch's saved-through time earlier by the excess.
The correction needs a writer and a coordinator of 0.4.0.

## A backward step

That fix left a sample from before a backward step of the writer's clock uncorrected, so in a source outage it followed the closes again.
Each sample and listing now keeps its monotonic time, and is also limited by the coordinator's time less its age, plus the same 0.5 s.
Both corrections only lower a time, so the bound of 0.3.0, a writer's clock error, still holds.
`WriterClockTest.sampleFromBeforeABackwardStepDoesNotFollowTheCloses` fails without it. The step was not run on real processes.
