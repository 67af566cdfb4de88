# Vended credentials

## Problem

Polaris, Lakekeeper and Unity give a client short-lived keys for one table's directory, and many deployments have no other keys. epochsink
ignored them. Writers and compactors never call the catalog, and the storage settings that reach them pass through the replicated log.

## Options

| Option | Why not |
|---|---|
| Keys in the layout | They would be in the Raft log, and each renewal would start a round. |
| Pushed on the session stream and in the compactors' polls | Two implementations, inside the simulated state machines. A key would depend on the job's owner, and so on a failover. |
| Each process calls the catalog | Each needs the catalog's secret, which allows commits to every table. Loads grow with the fleet. |
| One SDK client for each key | A connection pool and a timer thread for each table, replaced at each renewal. |

None of them was built. Chosen: one unary call that every node answers from its own cache. The layout holds only the table's name, as a storage
property, which every user of storage already applied. A decorator sets the key on each request of the shared SDK client. No state machine changed.

## Details

- Lifetimes travel as durations, so the writers' clocks do not matter. The coordinator subtracts a tenth once. Without that, a writer could
  get a key from the coordinator's cache in its last milliseconds.
- Polaris and Lakekeeper state the table's location as the prefix, without a slash. `db/events` then matches `db/events_dead_letters`, which matters
  to `audit`, because it reads both tables through one storage.
- Renewal is a load with `snapshots=refs`. The endpoint `/credentials` is cheaper, but optional, and would be a second path for one call in half an hour.
- It is off without Iceberg's delegation header, because it gives writers the coordinators' permissions on the table.

## Test

MinIO's STS issues no key for less than 15 minutes. A condition on `aws:CurrentTime` in the session policy makes MinIO refuse a key after 12 s. The test asserts that
refusal, and that of another table's key, so it cannot pass on an old key.

moto ignores the `VersionId` of Glue's UpdateTable, so on moto alone two racing commits could both succeed. The test's server adds the check.
