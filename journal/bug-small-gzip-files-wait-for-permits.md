# Small gzip files delayed a growing one

**Found by** a model tester of release 0.5.0. While 4,000 gzip files of five records arrived, the records of a growing gzip file waited for 23.5 s, and for over 60 s on a loaded machine.

**Cause.** A file held one of its job's five permits over several polls, and a file without a permit waited for the next interval of 50 ms. So a job read about 100 files a second, and the growing file waited for all that preceded it.

**Fix.** A file of up to 256 KiB of content is verified and read in one poll, so its permit is free for the next file. A queue for small files was rejected: it orders the waits, and does not shorten them.

**Test.** `GzipSourceTest.smallFilesDoNotWaitForEachOthersPermits` failed before the fix.
