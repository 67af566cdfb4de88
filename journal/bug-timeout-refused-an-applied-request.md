# A table's first submission was refused although its settings were applied

**Found by** one failure of `UpgradeIT` on a loaded machine: `no job writes to table 'analytics.events'; the jobs' tables are []`.

**Wrong guess.** The harness had read a node that had not applied the submission. But a table's status is a linearizable read, and the harness requests none.

**Cause.** A submission first waits for its table settings, such as the dead-letter table's locations. After 8 s the node read the table's status to explain
the delay. If that read included the request's outcome, the table had neither a job nor a request, and the status's `NOT_FOUND` became the command's refusal.

**Reproduction.** Hold the commit, pause the node that has the call, release the commit, and resume the node after the 8 s. Release 0.4.0 printed the same error.
This release had the same code, but did not fail in two such runs, probably because its leader completes a pending submission. Other requests for a table without jobs have no such path.

**Fix.** `OutcomePoller` looks for the outcome again after the read, and reports `UNAVAILABLE` if there is none, whatever the read returned. `OutcomePollerTest` covers each order.
Nodes of 0.4.0 keep the bug, so the harness submitted a job once more after `NOT_FOUND`, until its upgrades [started from 0.5.0](dependable-ci.md).
