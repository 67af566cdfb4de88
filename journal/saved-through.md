# The saved-through time

## Problem

The source time came from event times alone. With one clock in 1,000 half an hour fast, an hour of a backlog counted as complete
while it was 32% short, and an added topic's old events were 4 hours behind it. Status had no measure of unread records.

## Decisions

None of the options was timed.

| Question | Options | Choice |
|---|---|---|
| Who samples the ends | One process for the whole job; each slice's owner | The owner. It already requests Kafka's high watermarks, only it knows a gzip file's length, and a report grows by four numbers instead of an offset per slice. |
| How an unknown slice counts | List before each sample of ends; an independent listing time | Independent. Each sample is true for all earlier times, so the minimum over slices and listing is true in any order. A listing counts only in a round that has all its slices, so a source with new files in every scan still advances. |
| Which sample a full queue drops | The newest; the oldest; the one whose neighbours are closest | The last. Without the oldest, a slice that always lags never reaches one. Without the newest, it advances in steps as long as its lag. With 32 samples, the test's time stays within an eighth of the lag. |
| How added input resets the times | In the update's transition; a digest of the input in each checkpoint | The digest. It is in the ledger, so it also covers a resubmission and restored state. |
| When the table loses them | With the next epoch; a request that the update queues; a request that the committer derives from the job's state | The last. The first kept wrong times for a job that was stopped or had no writers. A queued request misses resubmissions, and ends if it is refused. The update also marks the last epoch of the previous input, because the checkpoints of 0.2.0 have no digest. |
| Where it is stored | A summary key per job; the watermark | The watermark, and one minimum per summary. A key per job would add about 60 bytes for each job to every snapshot. |
| Columns without a zone | Allow 14 hours above the saved-through time; the same limit | The same limit, which only delays. `advance_when_idle` is refused, because local times west of UTC would complete hours early. |
| How late rows are found | A column of arrival times; automatic hourly tags; a tag that the billing script creates | The script's tag. A column changes users' schemas, and tags keep erased rows, so their retention is the user's decision. |

The first version let every unread copy of a file hold the time. One `gzip -k` then stopped the billing of a whole table, so
only a copy with lines of its own does.
