# An append that ran out of heap left part of its record in the log

An append allocated the log's pages while it copied its record, after it had advanced the end position. An `OutOfMemoryError` therefore left
a partial entry, and later entries were read as the rest of its payload. No checksum detects that, since a frame gets its checksum
when it is spilled. The launcher's processes exit on that error, but an application that embeds the library can survive it: `ExecutorService.submit` catches it.

It was found by comparison with the earlier frame buffer, which grew before it was written. In
`LogSpillerTest.appendThatRunsOutOfHeapLeavesNoPartialRecord`, the log became unreadable. It was in no release.

An append now reserves the pages of the whole entry first.
