# A new slice waited for a round without a fault

**Found by** the simulation, in about one seed of 50,000.

**Symptom.** A new slice was left out of 7 to 13 epochs, while faults or restores ended round after round.

**Cause.** Recording a slice ends a round, so the coordinator did it only after the round had prepared an epoch. A round that a fault ended earlier left the slice to the next. After a restore, the
slice was found again and then waited for the epoch interval.

**Fix.** Pending slices are recorded before the next round opens, which costs no further round. Slices that a term finds before its second epoch get that epoch at once.

**Test.** `JobCoordinatorTest.newSliceIsNotLeftOutOfTheRoundsThatFollowAFault` was an expected failure. The original seeds no longer give the same schedule, so the rule for restores has no test of its own.
