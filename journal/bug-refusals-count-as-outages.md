# Two permanent refusals counted as outages

**Found by** a model's review of S3's documentation, and shown by a model tester of release 0.5.0.

| Refusal | How it showed | Fix | Test |
|---|---|---|---|
| Status 400 or 301 for an earlier metadata file, as with a disabled KMS key | Every load failed, also after the documented removal of `epochsink.lineage`. | Any answer that a retry does not change counts like a 403 there. `RequestTimeout` and an expired token have status 400, and are still retried. | `WitnessTest.deniedReadOfAMetadataFileNamesAnAcceptanceThatWorks` |
| STS denies the role of the state location | The writer logged nothing and kept its slices, and the first dead letter delayed the job by 17 s. | The writer's probe takes it for a denial. Other callers do not, because they infer from S3's denial that an object may be absent. | `StateAccessCheckTest.epochWaitsUntilAccessIsGranted` |

**What remains.** The denied writer now logs the denial, but the tester's case still fails, and so does its control, in which S3 denies the probe: the first dead letter waits 17 s.
By reading, the first epoch is done before the probe, and epochs without records are not checked, so the slices move only at the next record. A [later fix](bug-first-epoch-overtakes-access-probe.md) removes that.
