# The JSON Lines source

## What identifies a file

A slice moves between machines, and its saved offset must not be applied to another file. An inode number differs
between copies and is reused after a delete; a hash of everything read so far costs a full read at each move. The
identity is a hash of up to the first 4 KiB, stored with the slice. That alone let a file with the same first line replace another while its
writer was down. So each offset is saved with a CRC-32C of the 256 to 512 KiB before it. The window starts at a block boundary, so
two running CRCs give the value after any line, and a new owner recomputes it with one read. An edit between the first 4 KiB and
that window which keeps the length is not detected; it loses and repeats no line.

## Copies

Between the copy and the truncation of a rotation, the copy looks like a new file, and its lines were saved twice.

| Option | Assessment |
|---|---|
| Refuse a file with a known identity | Refuses different files that start with the same header |
| Wait a few seconds before adding a file | A copy can take any time, and every file pays the delay |
| **Leave a file out while it and a known file are prefixes of one another** | Chosen. It needs no timing. Two files that are identical on purpose need an operator, whom status tells. |

Files are kept sorted by content, so a new one costs a logarithmic number of comparisons even if all start alike.

A file is opened by name for each batch, so that a replacement is seen and 20,000 idle files hold no descriptors.

## Gzip files

A member's checksum follows its content, so a flipped bit was committed before it was detected. Holding lines until the checksum
needs unbounded memory, so the file is decompressed twice, and checksums of its stored chunks prove that both passes read the same bytes.
`GZIPInputStream` ends silently at bytes that start no member; Commons Compress reads one member and leaves the rest to us.

## Repairs

A repair within the first 4 KiB, or a longer gzip version, changes a file's identity although no saved line has changed. Ignoring the identity
would disable the check against rotation, which needs it in the discovering process. So the owner verifies the saved
fingerprint, and a round gives the slice its new identity. Discarding a writer's log at the first mismatch lost unsaved lines silently
in a rotation, so the job stops first, and the log is discarded after its resume.

## A last line without a newline

Waiting for the newline would never read the last record of a file that was saved without one. Reading the line at once
would split a record that is still being written. A complete JSON object cannot be extended, so exactly that is read at
once, and its newline later reads as a blank line.

## Files as people save them

Forty variants of the example's events went through a real cluster. 32 gave the right rows or, for the empty file, none.
Seven that are not valid for the table (a code fence, a comment, an array, a trailing comma, numbers as text, `n/a`, an
unknown field) became dead letters that name the cause. One, under an ASCII locale, failed in the checking script's own
output and was not repeated.
