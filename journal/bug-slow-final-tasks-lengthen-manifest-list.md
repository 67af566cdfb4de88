# Slow compactors made the manifest list grow with their thread count

**Found by** a model tester, by reading the planner. No release had it.

**Cause.** New manifests that go directly to the final encoding stay in the list until their task is committed. The limit of 1,000 waiting manifests counted only those that no task had.
A compactor accepts three tasks for each core of its machine, even if it shares those cores. So each slow task kept up to 400 manifests in the list that every commit writes.

**Fix.** While the head has more than 1,000 new manifests, in tasks or not, the manifests of a batch are merged first. Their files stay as they are.

**Test.** In `RewriteThroughputTest.slowTasksOnFreeThreadsKeepTheManifestListShort`, the list had up to 6,318 manifests, and now has fewer than 1,500.
`largeFilesGoDirectlyToTheFinalEncoding` still sees no merge at the fleet's rate.
