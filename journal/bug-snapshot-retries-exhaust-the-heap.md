# The Raft leader ran out of memory while a follower that needed its snapshot was down

**Found by** a model tester, with three coordinators at the default heap and a snapshot of 20 MB. It killed a follower during the installation. The leader exited 7 s later, and so did the next.

**Cause.** Ratis 3.3.1 reads and sends up to 8 chunks before it needs a reply, also to a stream that has failed. `StreamObserverWithTimeout` retains each for 8 times its timeout of 3 s. A chunk had up to 16 MB,
so every attempt read the whole snapshot, and our retry policy starts one every 1 to 100 ms. A histogram showed 116 chunks with 1.18 GB.

**Fix.** Chunks have 256 KB. An attempt then reads at most about 2 MB, and with a larger snapshot it waits for the timeout. A slower retry policy would have delayed the return of every follower.

**Two regressions,** which a second model tester showed:

| Symptom | Cause | Fix |
|---|---|---|
| A returning follower waited 21 to 25 s for a snapshot of 20 MB | *Wrong guess:* that an attempt lasts 3 s. Ratis multiplies the timeout by the 8 chunks. | The timeout is 750 ms. A limit of 2 chunks was rejected by reading: Ratis registers a chunk after sending it, so a fast reply can fail the attempt. |
| An installation that took over 10 s never ended | The first chunk names the leader, and the node then took its log for stuck, and restarted its Raft server. | A growing file counts as progress. `snapshotIsInstalledOverASlowLink` shows it. |

**Cost.** A follower that needs a snapshot of over 2 MB can wait up to 6 s for the next attempt, and its link must carry 2 MB in that time.

**Test.** `ReplicationTest.leaderReadsLittleOfItsSnapshotForAFollowerThatIsDown` failed before, with 348 MB allocated in 3 s for a state of 16 MB.

**Open.** A third model tester ran a link of 200 KB/s: the follower was not ready after 61 s, and its partial files grew by 9 MB a minute. With 500 KB/s it was ready after 22 s.
`snapshotIsNotAbandonedOnAVerySlowLink` is an expected failure. *Wrong guess:* that the files outlast a restart; a test showed that they do not.
