# Where the fleet's time goes

Single runs of `fleet-real` on 4-core virtual machines with 18 writer processes each, and without a violation. "A fifth" has 60 jobs of 80 writers
in 180 processes at 400,000 records/s, so each process has the fleet's load; its 7 simulator shards had 2 cores. The machines differed between runs.

| | A fifth, a4c4d216 | A fifth, b0b807ab | Full size, f61d6378 |
|---|---|---|---|
| Last report received; prepared, median ms after the close | 374; 444 | 353; 385 | 425; 480, in the first 90 s |
| First call received | 694 | 504 | |
| Committed | 1,064 | 828 | 864, in the first 90 s |
| Freshness p50 / p99 without faults, s | 1.64 / 3.63 | 1.44 / 5.25 | 1.51 / 5.18 |
| Cores of writers; coordinators; compactors | 12.9; 4.0; 5.7 | 13.0; 3.1; 3.5 | 51; 5.3; 18 |
| Live files | 8,400, growing | 13,000, constant | 76,000 at most |

Between the first two came [early staging](early-staging.md), [eager commits](shared-table-commits.md), [heartbeat pauses](heartbeats.md) and
[columnar compaction](columnar-compaction.md). The median improved between prepared and committed. Reports are hardly earlier, although early staging
gains 100 ms for one job; that is not traced. The p99 is worse.

## The tail

In the full run, writers logged 5,866 PUTs of over a second, of which 5,764 had 256 KiB or more. Only 13 came in the first 45 s, and about
50 a second after 140 s. In the samples that we read, a PUT and its hedge ended within 60 ms of each other. That fits the simulator's one lock for large objects, under which it
copies a final file when its multipart upload completes; [early staging](early-staging.md) measures that on one machine. The lock was not profiled in this run, and
the rise after 140 s is not explained. The simulator is unchanged, because removing that wait would improve only our figures.

## Compaction

A sampled compactor machine had 4% idle time. The tunnels used about 0.6 of its cores, and most of its tasks waited for reads. With
skipped merges, live files are the file rate times a final task's latency, so that latency is the next thing to shorten; parts are still uploaded one at a time.
After the two changes of committer, the successor [adopted](rewrite-adoption.md) 109 and 185 rewrites.
