# A cancelled read failed the rewrites of other tables

**Found by** a model tester, on release 0.5.0 and on later code.

**Symptom.** Without a fault, six rewrites failed in 80 s with "Thread was interrupted", one of them of an unrelated table.

**Cause.** A cancellation interrupts its task's thread. `ElasticThreadPool` ran the next queued task on that thread without clearing the flag, and each failing call set it again.

**Fix.** The pool clears the flag between tasks, as `ThreadPoolExecutor` does.

**Test.** `ElasticThreadPoolTest.interruptOfATaskDoesNotReachTheNext` failed before the fix.
