# A voter that missed `node add` did not elect the added voter

A model tester cut off one voter while another was replaced, and then stopped the third. The remaining two were a majority, and elected no leader.

**Cause.** Ratis refuses a candidate that its configuration lacks, although Raft's votes ignore the configuration. The lagging voter did not probe it either.

**Failed attempt.** `VoteGateInterceptor` answered such a candidate itself, if its log was ahead, and stored the vote through private methods of Ratis.
The voter also probed it. A test in one JVM passed once and failed once. On real processes, in one run on a saturated machine, the added voter was elected,
but neither node became ready, for an unknown reason. The change was left out.

**Test.** `test_lagging_voter_elects_added_voter` is an expected failure.
