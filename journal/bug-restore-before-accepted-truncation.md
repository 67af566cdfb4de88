# A restore of the catalog undid an accepted truncation

**Found by** a model's reading, and then reproduced on real processes. A partition was truncated from 100 to 60, and the manual's procedure accepted that. The catalog was then restored to
offset 40, and the job submitted again. It ran without a message and `audit` passed, with 40 rows doubled and 40 missing. After a restore to offset 80, it stopped as truncated.

**Cause.** The offsets 60 to 99 have other records than the job had saved, and the procedure has appended a copy of each. The record before offset 40 is intact, so no check failed.

**Fix.** The right rows cannot be produced: Kafka has lost 40, and nothing tells a copy from a producer's equal record. So a job stops if it would continue below its entry of
`accept_truncation`, and says what an operator must expect. The manual now says to keep the entry while an earlier backup is usable. Without the entry, the job does not stop.

**Test.** `KafkaTruncationTest.refusesToReadBelowAnAcceptedTruncation` failed before the fix.

**Cost.** A new job with a copy of such a job file also stops, if it starts below the entry. It would read the same duplicates.

**Since 0.6.0.** A model tester showed the remaining case on real processes. The job now stores the acceptance, and so stops without the entry too; see [job requirements](job-requirements.md).
`ResubmissionTest.jobStopsBelowAnAcceptedTruncationUnlessItsEntryHasTheRestoredOffset` and `truncationOfAJobWithoutAWatermarkCountsUnlessThatWasRemoved` failed before that fix.
