# One job's dead letters stopped those of the others, or the whole table

**Found by** a model's design review, and shown by model testers of release 0.5.0.

**A corrupt staged file.** One request held the dead letters of all jobs, so one changed byte failed every build. A failed build now names its job. That job is retried with a backoff of up to 6.4 s,
in requests that alternate with those of the others, and status names it and the error. Its dead letters still count as unpublished, so its staged files stay.
To publish each failed job alone was rejected: after an outage, 600 jobs would need 600 commits. The jobs that are due share a request, and a failure removes only the one that it names.

The tester's case no longer showed this bug, because the committer keeps its copies across refused commits, and the case damaged the file after the copy.

**A damaged property.** `"earlier_jobs":[{}]` in `epochsink.superseded-epochs.JOB` caused a `NullPointerException` in every term, which stopped all epochs. It now counts as unreadable, which
stops only the publication and is named in the status. To restart the publication alone after any exception, as maintenance does, was not built: orphan removal and the end of a drain
take an absent publication for one without unpublished dead letters. An [exception that repeats](bug-job-stalls-after-exception.md) still stops the table; no other trigger is known.

**Tests.** `OtherJobFaultTest.corruptStagedFileDelaysOnlyTheDeadLettersOfItsJob` and `damagedEarlierJobInTheDeadLetterTableStopsNoEpoch`.

**What remains.** While reads of one job's staged files hang, each of its retries delays the others' dead letters until the read fails, after about 40 s.
