# Concurrent compression could end a process with a free heap

**Found by** a model tester, in the collector's log of four concurrent final tasks: 78 of 237 young collections were initiated by the GC locker. No epochsink process was seen to fail.

**Cause.** zstd-jni works on heap arrays in JNI critical regions, during which Java 17 and 21 start no collection. An allocation waits for them, and by default gives up after
two retries with `OutOfMemoryError`, on which the launcher's flags end the process. A final task now compresses on up to four threads, which makes that more likely.

**Fix.** Before Java 22, the launcher sets `-XX:GCLockerRetryAllocationCount=100`. From that version on, G1 pins regions instead. Processes with another collector keep the default there.

**Test.** None in the suite, because it depends on scheduling. A separate program with a coordinator's heap flags had 16 threads that compressed 1 MiB and allocated garbage.
On an overloaded machine it ended after 2.3 s with "Retried waiting for GCLocker too often". With the flag it ran its full 10 s. Each is one run.
