# Mutation.java describes the fields.

- mechanism: a sampled time counts only once its end offset is in an epoch
  file: log/EndSamples
  guard: 'getField(index, END_OFFSET) > offset'
  replacement: 'false'
  violation: 'Completeness.*unsaved offset'

- mechanism: the saved-through time needs a listing of the slices
  file: epoch/EpochTimes
  guard: 'job.getSpec().getFixedSliceCount() > 0'
  replacement: 'true'
  violation: 'Completeness.*unsaved offset'

- mechanism: the saved-through time does not move back
  file: epoch/EpochTimes
  guard: 'Math.max(savedThroughMillis, earlier.getSavedThroughUnixMs())'
  replacement: 'savedThroughMillis'
  violation: 'Completeness.*back'

- mechanism: the source time does not exceed the saved-through time
  file: epoch/EpochTimes
  guard: 'return Math.min(<<savedThroughMicros>>,'
  replacement: 'Long.MAX_VALUE'
  violation: 'Completeness.*source time'

- mechanism: an event time counts only with a later listing of the slices
  file: epoch/EpochTimes
  guard: 'listedMillis > time.getReportedUnixMs() + Limits.MAX_WRITER_CLOCK_LEAD.toMillis()'
  replacement: 'listedMillis != NO_TIME'
  violation: 'Completeness.*unlisted slice'
  firstSeed: 361

- mechanism: a change of the input resets both times
  file: epoch/EpochTimes
  guard: 'previous.getCompleteness().getInputDigest() != inputDigest'
  replacement: 'false'
  test: 'coordinator.job.epoch.EpochTimesTest'

- mechanism: a changed input removes the times of a job that saves no epoch
  file: table/JobReconciler
  guard: 'InputChanges.isResetPending(job, view)'
  replacement: 'false'
  test: simulation.TableRequestTest#changedInputResetsTheTimesOfAPausedJobOnce
