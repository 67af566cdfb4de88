# A resubmission with another `source.type` kept the old offsets

**Found by** a model that read the code, and reproduced with separate processes. A deleted `generator` job was submitted again as an `application` job with as many slices.
It continued from the generator's offsets, so the application would take its own first records for saved.

**Cause.** `job update` refuses that change, but an adoption compared only the slices, because the ledger did not have the type.

**Fix.** Each ledger entry stores `source_type`, and `Adoption` fails a job with another. An entry of 0.3.0 has none, so a job whose last epoch is from that release is not checked.

**Test.** `AdoptionTest.jobFailsIfTheLedgerHasAnotherSourceType`, and `test_source_type.py`, which failed before the fix.

**Cost.** About 12 bytes in each ledger entry. Earlier releases ignore the field.

**Since 0.6.0.** A model tester ran the unchecked case: an application after a generator of 0.3.0 saved 1,500 of its 2,000 records. Only those two types have unnamed slices, and a generator needs all its
columns. So an `application` job stops if its last entry has no type and the table has had those columns, until `epochsink.source-type.JOB` confirms the type. To record the type at the upgrade would miss
a job that was deleted before it, and the entry's input digest is equal for both types. A generator after an application is still not checked: it skips only synthetic events, and every resubmitted generator would stop.
`ResubmissionTest.applicationNeedsAConfirmationIfItsLedgerMayBeOfAGenerator` failed before that fix.
