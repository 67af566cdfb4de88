# A spill continued after its client had released the data directory

`WriterClient.close` waits 5 s beyond its timeout for the disk, and then unlocks the data directory. With [logs in memory first](memory-first-log.md), up to 512 MiB
can still be queued then. In a program that keeps running, that spill continued, so it could append to or delete the segments of the next
client of the directory. It was found by reading, was not reproduced with two clients, and was in no release.

The close now stops the spiller before it unlocks. One write that is already in progress can still complete.
