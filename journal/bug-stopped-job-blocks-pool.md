# A paused job kept its pool from replacing lost writers

**Found by** a model tester of release 0.5.0.

**How it showed.** The pool's first job was paused, and the pool could not reach its owner. After a process was killed, another job saved nothing for 60 s.

**Cause.** That owner places all writers of the pool. A job left an unreachable node only while nothing but writers kept it from running.

**Fix.** From state version 6, a pool's first job moves to a node that reaches more processes whenever it has no running round. That also covers a failed job, and one whose table hangs.
To let the first *running* job's owner place was rejected: processes follow the placement with the highest term, and a pause grants none.

**Test.** `PartialFailureTest.firstJobOfAPoolMovesToTheNodeThatThePoolReachesWhileItIsPaused`.

**Cost.** While that job is stopped, a change in the number of processes costs two log records.
