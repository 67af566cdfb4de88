# An empty file did not hold the source time

**Found by** a model tester. An export created two files, wrote three hours to one, and flushed the other 20 s later. The source time was 02:59 while the first hour had
60 of its 120 rows. An empty Kafka partition holds that time, because it is a slice from the start.

**Cause.** A file needs content to get an identity, so `DirectoryScanner` skipped it, and still called the listing complete. The same held for a gzip header, an unfinished
first line, and a header line that another file shares, which looks like a copy.

| Option | Assessment |
|---|---|
| Make the file a slice at once | A slice is permanent, so a temporary empty file would stop the job when it is deleted. |
| Call the listing incomplete for `idle_slice_timeout` | It also holds the saved-through time, which is right as it is. A directory that gets an empty file every few minutes would hold both forever. |
| Report an unknown event time, as an empty slice does | It needs no new field, but such a directory would hold the source time forever too. |
| **Report the age of the last listing without the file** | Chosen. Times that were reported before that listing count, so the source time trails and never stands. |

`EmptyInputs` times each name on the monotonic clock, from when this process first lists it. A file's modification time was not used, because it comes from another clock.

**Tests.** `JsonlCompletenessTest.fileWithoutALineOfItsOwnHoldsOnlyTheSourceTime`, `EmptyInputsTest`, and the two cases of `EpochTimesTest` with an empty input.

**Cost.** A file that stays empty, or a complete copy, delays the source time by `idle_slice_timeout`, and again when another process takes over the listing. A steady supply of them
delays it by up to twice that. The job closes epochs at its normal interval meanwhile. A coordinator of 0.5.0 ignores the new field.
