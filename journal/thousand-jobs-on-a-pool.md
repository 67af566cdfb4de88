# A thousand jobs on a pool

**Question, which 32 cores cannot answer:** a job with a table of its own costs 33 ms of coordinator CPU a second, so the permitted 1,000 need more cores than one machine has, before any writer runs.
Do 1,000 jobs on 941 tables keep every promise at the fleet's rate, on a pool, through the loss of a zone and an outage of the catalog?

**Method.** One run of commit b348c6ac through `bench-part`, with seed 91100523: the jobs and tables of `peak-season`, but with generated records at 2 million a second for 330 s. It had 63 pool processes on 21 machines of 4 cores,
5 coordinators of 8 cores, 8 compactors and 28 simulator shards. A third of the writers and two coordinators were cut off from 130 to 170 s, and the catalog hung from 220 to 280 s.

**The run is no measurement of speed,** because of two mistakes in its layout.

- The coordinators needed about 33 cores and got 17: their hosts withheld 3, 19, 22, 23 and 59% of the time.
- The catalog's shard stores every table's metadata files, and its disk filled at about 320 s. It was restarted with more space, and served again at 467 s. Its loads had also timed out before the planned outage.

So it shows the system under overload, with two unplanned faults.

| Result | |
|---|---|
| Rows | Each of 660,000,015 is in its table once. Only the final snapshots were scanned. |
| Violations | 18 of P10, from [stale statuses](bug-stale-status-of-a-saturated-node.md) |
| Freshness over the whole run | 11 s at the median, and 263 s at p99 |
| Rounds | 8,160 |
| Expired nodes | 17 that were running and reachable, each after 1.0 to 1.4 s of silence |

**Open.** The false expiries continued after the load had ended, about twice a minute. Each moves 200 to 350 jobs and their tables to nodes that are already saturated, so one causes the next.
In most, the node's log has a gap of 1 to 2 s while its machine had idle cores. A node then had 2,400 to 3,200 threads, and up to 1.1 of its 1.5 GB of heap in use. The flight recordings cover no such gap, so whether it is a full
collection, a safepoint or the host is unknown. They did show that [a failover's work was quadratic](bug-failover-copies-the-state-for-each-job.md).

A repetition needs ten coordinators, and 100 GB of disk for the catalog's shard. The fleet has still not run from Kafka.
