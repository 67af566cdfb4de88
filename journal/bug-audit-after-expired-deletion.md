# `audit` did not verify a table after another client had expired its deletion

**Found by** a model tester of release 0.5.0. While the job was paused, Spark deleted 10 rows, another client appended one, and the deletion's snapshot was expired. [An earlier fix](bug-audit-verdicts.md) turned the discrepancy into `NOT VERIFIED`.

**Cause.** The next commit records the net rows of other clients' retained snapshots, and the deletion was no longer among them.

| Option | Assessment |
|---|---|
| Derive the gap from `total-records` of its child | It needs no read. But a client that computes that total from a truncated manifest list would make a loss pass as a deletion. Not built. |
| Read earlier metadata files in the audit | They are deleted long before a typical audit. Not built. |
| **Read them in the next commit** | Chosen. It was rejected earlier for its unbounded reads, so it now ends after 16 files. |

**Fix.** Only if rows are missing and the ancestry has a gap, `OtherClientRows` reads the expired snapshots, and counts their net deletion if it finds all of them. A failed read is logged, and fails no commit.

**What remains.** Without such a file, as on Nessie, the rows are `NOT VERIFIED`.

**Tests.** `MissingRowAuditTest.deletionThatExpiresBeforeTheNextEpochIsVerified` failed before. Three tests imitate a loss with an expired deletion. They now delete the earlier metadata files too, and keep their assertions.
