# The Raft leader ran out of memory while a follower that needed its snapshot was down

**Found by** a model tester, with three coordinators at the default heap and a snapshot of 20 MB. It killed a follower during the installation. The leader exited 7 s later, and so did the next.

**Cause.** Ratis 3.3.1 reads and sends up to 8 chunks before it needs a reply, also to a stream that has failed. `StreamObserverWithTimeout` retains each for its timeout of 3 s. A chunk had up to 16 MB,
so every attempt read the whole snapshot, and our retry policy starts one every 1 to 100 ms. A histogram showed 116 chunks with 1.18 GB.

**Fix.** Chunks have 256 KB. An attempt then reads at most about 2 MB, and with a larger snapshot it waits for the timeout. A slower retry policy would have delayed the return of every follower.

**Cost.** A follower that needs a snapshot of over 2 MB can wait up to 3 s for the next attempt.

**Test.** `ReplicationTest.leaderReadsLittleOfItsSnapshotForAFollowerThatIsDown` failed before, with 348 MB allocated in 3 s for a state of 16 MB.
