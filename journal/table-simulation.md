# Simulating maintenance

## Problem

Every reproduced loss of files was in maintenance, which the simulation did not run: its table was a head id and a map of
watermarks. Six guards of orphan removal could be removed without failing any of 195 tests.

## Design

The simulated table has files, manifests, snapshots and references. A snapshot keeps its content and ancestry as objects after
its files are deleted, so the checks know the truth without reading the store. The planners are the product's. The request
builder and the compaction worker are models; tests against the simulated REST catalog cover the real ones.

A table and its dead-letter table always share their directories, because they also share job UUIDs and epochs, which is the
hardest case for ownership. Grace periods are 2 to 10 s, so that a run of 30 s has many sweeps.

## What it found

| Finding | Frequency | Fix |
|---|---|---|
| On a catalog that hides history, each new term deleted files until three commits had shown that | 44 of 1,000 seeds | Deletion needs a view with an earlier snapshot |
| An adoption took any change of the head for its fence. A lagging replica shows old changes late, so writers resumed before a saved epoch | 6 of 1,000, before older views were discarded | It waits for a head that its own request made; `calls.pml` has the counterexample |
| A tag was restored after another client's expiry had deleted its manifests, which stopped orphan removal for good | 1 of 1,000 | The manifests are checked first |
| In the same run, the failing read of all manifests was retried every 0.3 s, because the calls before it reset the backoff | Seen in its log | Its own backoff |
| Without chained snapshots, rewrites took every maintenance request, so the guard tag was never set and no snapshot expired | 1 of 3,000 | Tags go first |
| An exception interrupted the close of a pool's writer, and the placement returned. The writer stayed a member with its appends stopped, and the job was healthy | 1 of 1,200 | The close is repeated |
| A catalog ignored the move of an existing guard tag, which counted as accepted, so an idle table got three commit calls a second | 1 of 40,000 | The tag must be on an empty snapshot afterwards |
| In the same run, a rollback was never confirmed: only loads that the job itself had requested counted, and polls always came first | Seen in its status | Every load counts |
| A group that had stopped ignored idle probes, so an idle job stayed healthy for 30 s while records waited | 1 of 100,000 | It asks for an epoch, whose missing report shows it |

## Limits that it showed

The checks exempt these cases.

| Case | Why it stays |
|---|---|
| Another client's expiry deletes a marker's manifests, so a file can go before its grace period ends | That client deletes files with no grace period. Refusing such markers would stop deletion in every table that another engine expires. |
| After a restore of the catalog, a file's grace period counts from when it first left the table | A marker is invalid while the table retains a snapshot that it does not know, so only a running query is affected. |
| Restored coordinator state is verified by one load. If that is older than the backup, writers rewind too far for one round (3 of 2,500 seeds) | It needs a backup younger than the replica's lag, and the table stays correct. A fence in every term would add a commit to every failover. |
| Another client's expiry deletes a reference's files while the request that restores it is in flight | No requirement of a request can assert that a file exists. |
| A record larger than its slice's reserved share of a log waits for the other slices' backlog (1 of 3,000, with 4 KB logs) | The slice continues when the log drains. |
| With a budget of a few files, a slice whose records alternate between partitions saves a few per epoch, and newer records of its writer's other slices wait behind them (3 of 40,000; 141 epochs in one run) | A log is staged in order, so the wait ends with the older records. The simulation's budget is 2,000 times below the default. The writer itself must progress within the bound in [staging-groups.md](staging-groups.md). |

## A million seeds

Twelve of 1,003,200 seeds failed; [simulation-checks.md](simulation-checks.md) has their causes.

- 80767744 and 80584181 left dead letters unpublished. In the first, a job was deleted after a loss of coordinator state and before it had read
  its table, so its state counted no dead letters and no drain started. The deletion of an unadopted or unverified job now starts one, and both pass.
- 80513651 and 80599079 read as gaps in the epochs. An instrumented checker showed restores from epoch 9 to 8 and from 18 to 16,
  followed by the same epochs 9 and 17 as before, so neither table has a gap.

## Mutations

Compiling and loading each mutation by itself starts the JIT compiler cold each time, and warming it up costs about as much as
1,000 seeds. All mutations are therefore compiled once, each behind a switch. Of 87, random runs or existing tests missed 12
within 500 seeds. Those guards protect against rare races or overlap with another guard, so each now names a scripted test.
