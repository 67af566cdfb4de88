# A final file had rows out of the order of their epochs

**Found by** a model that read the grouping of files.

**Cause.** An output has the sequence number of its last input, and later rewrites sort by that. A group that skipped a file therefore put its first rows after those of that file. Three rules skipped one: the packer filled the
previous group, a file that dominated its group was filtered out, and so was a staged file of the final size in a merge.

**Fix.** The packer fills only the last group, and a dominant file divides its group.

**Cost.** A partition can keep more files: those of 10, 300,000 and 20 bytes stay three with a target of 512,000, where they became two.

**What remains.** A group still skips a final file of the final size. Otherwise the small last output of each task could never be merged with that of the next. If a deletion or a larger target size makes that file small, its rows can precede
earlier ones. `FileGrouperTest.groupSkipsNoFileOfTheFinalSize` is an expected failure.

**Tests.** Three cases of `FileGrouperTest`.
