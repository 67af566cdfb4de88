# An hour is complete although some of its records are dead letters (open)

**Found by** a model in a trial of the manual's billing script. The hour's total lacks those records until they are replayed. They then appear in the query for late rows.

**Cause.** The source time counts rows. A dead letter has no event time: a truncated line gives the same dead letter whichever hour it came from.

| Option | Assessment |
|---|---|
| Hold the source time while a dead letter is open | It is the only rule that is right for every record. One malformed line would then stop the invoices of all jobs of the table until an operator deletes it. |
| Hold it at the event time of those dead letters that have a readable one | The same stop, for fewer records. It needs a new column of the dead-letter table, and a minimum over its open rows in the commit path. |
| Store the source's timestamp with each dead letter | Files have none, and Kafka's is not the event time. |

None was built, so this is an argument and not a failed attempt. `table status` counts the open dead letters.

**Test.** `DeadLetterSourceTimeTest` is an expected failure.
