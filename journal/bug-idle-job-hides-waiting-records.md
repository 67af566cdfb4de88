# An idle job looked healthy while records waited

Model testers of release 0.3.0 ran jobs with `idle_epoch_interval`. When the disk of the writer's log hung, status stayed clean with a
freshness of 1 s, and the standby never took over. A record behind an open Kafka transaction waited for 24 s without a blocker.

## Cause

An unanswered probe counts as "no records". A group whose previous probe was blocked on the log ignored all later ones. And a group
looked only at its log, not at the sampled ends of its slices.

## Fix

A group requests an epoch if its previous probe has not returned, or if a sampled end is unread. The usual handling of a missing
report or of a source lag then applies. The coordinator does not enter the idle state while offsets remain, or else the blocker
would appear and vanish with each probe. Both tests of `IdleProbeTest` fail without the fix.

## Cost and limits

A job closes an epoch per interval while a transaction is open, and an extra one when a probe takes longer than the interval. A source
that hung without an error or a sample was at first named only by the writer's watchdog, after up to 25 s. Now a built-in source whose latest end sample
is 6 s old also ends the idle state; `IdleProbeTest.groupRequestsAnEpochIfABuiltInSourceStopsSampling` fails without that. "Not caught up" cannot be
the test, because an application need not call `markCaughtUp`.
