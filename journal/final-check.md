# The final check of release 0.6.0

## At full size

**Question, which 32 cores cannot answer:** since [the last run](fleet-time.md), every epoch's files are checked after their commit, compaction takes only consecutive epochs, and an excluded writer must upload before it returns.
With 24,000 writers at 2 million records a second and the same faults, is each row still saved once, does compaction keep up, and what do those changes cost?
