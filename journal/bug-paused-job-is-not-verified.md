# A paused job's table was not verified

**Found by** a model tester, in 1 of 5 pauses under traffic with uploads of 250 ms, and 1 of 3 with 900 ms. A pause without traffic passed.

**Symptom.** `audit` waited for 30 s, reported a correct table as `NOT VERIFIED`, and exited with 3 until the job was resumed.

**Cause.** The pause abandons an epoch whose ledger entry is stored. The audit could not tell that entry from one whose commit a restore of the catalog has removed.

| Option | Assessment |
|---|---|
| Delete the entry | A delayed upload or a hedged copy can land afterwards, and a wrong deletion would break the chain. Not built. |
| Record the position of a paused job, as a deletion does | After a restore and a loss of state, a pause would then hide the lost epochs. Not built. |
| **Name the abandoned attempts in the object `abandoned` of the ledger** | Chosen. Its content stays true for ever, so a late or lost upload can only cause `NOT VERIFIED`. |

The owner stores it once the replicated state shows that the round has ended without that epoch. An attempt is named by its epoch and close time, which its drafts and copies share.
The audit then compares the table with the epoch before it. No coordinator or writer reads the object, so the protocol and its model are unchanged.

**Cost.** One upload for each round that ends while an entry is stored.

**What remains.** An owner that fails first [stores nothing](bug-failed-owner-leaves-table-unverified.md), and a prepared epoch of a failed job can still be committed.

**Tests.** `AbandonedEpochTest`, and two cases of `DeletedJobAuditTest`. The former expected failure stored its entry without a job coordinator, which is the history of a restore, so it was divided between those classes.
