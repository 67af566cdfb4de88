# A restore was checked only for one name and one policy

**Found by** the model that built the [job requirements](job-requirements.md), as limits. Unit tests with a whole committer confirmed each.

| After a restore of the catalog | Cause | Fix |
|---|---|---|
| A job under another name dropped the values of a lost column. | Columns were stored under the job's name, although they are the table's. | One object for each schema, which all jobs check |
| Under the default policy, a `float` rounded what a `double` had saved. | Only jobs with `ignore` stored columns, because an object for each job and schema was too costly. | The same. Other policies check the types alone. |
| A job under another name passed a lost truncation. | It listed only its own directory. | It also checks the truncations of other names in its topics, against the highest offset that any job has in the table. |
| A topic that returned by `job update` passed one. | A job that had advanced since the node's start was never checked. | An update of the source ends that exemption. |

**Options.** To read every job's columns would take jobs times schemas requests for each job. To compare a truncation with its own job's epoch would stop every later successor of a job that had repaired the loss.
A first version noticed the update by `previous_input_epoch`. It was replaced, because [changes of the decoding](bug-restore-changes-decoded-values.md) need the same check and do not set that field.

**Tests.** In `ResubmissionTest`, the cases of `jobUnderAnotherName...`, `topicThatReturnsByAnUpdateStopsBelowALostTruncation` and `typeThatAColumnGotSinceTheBackupIsRequiredUnderTheDefaultPolicy` failed before the fix.

**Cost.** Every job but a generator now lists one directory at its submission and after a node's start. A committer reads each object once for all its jobs. A table that keeps its first schema has none.
An update of a job's source commits one empty snapshot. A failover without a restart is unchanged.
