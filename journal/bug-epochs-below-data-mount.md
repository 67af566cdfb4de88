# Epochs below a lost data mount counted as saved

**Found by** a model tester of [the check of rewrites](bug-lost-rewrite-output.md). With `write.data.path` on a mount of its own, a coordinator and its writers
lost that mount, stored files below the mount point, and found them there.

**Cause.** The proof of the mount was the previous ledger entry, which is on another mount.

**Fix.** After each epoch with rows, `StoreVerifier` also requires a committed data file. It remembers one, and reads the table only when that is gone. On a file system,
`EpochVerifier` checks every epoch before its request, so that files which vanish when the mount returns are staged again.

A marker file in the data directory was rejected: other engines' orphan removal deletes it, and it can itself be stored below the mount point.

**Tests.** `OtherEnvironmentTest.lostDataMountFailsEpochs`, which was an expected failure, and `EpochVerifierTest.youngEpochOnAFileSystemIsCheckedBeforeItsCommit`.

**Cost.** On `file:`, an epoch takes one more `stat`, and a read of its ledger entry and manifests and a `stat` of each file before its request. It was not measured.

**Still open.** Before the table has a file there, an absent mount looks like an ordinary empty directory. That is the test's case without a saved epoch.

**A bug in this fix,** which a tester (a model) showed on real processes: a committer that had lost only its data mount discarded every epoch of other nodes' jobs, and was not replaced. Its probe of the table now checks that mount. Test: `lostDataMountFailsEpochs`.
