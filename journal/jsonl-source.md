# The JSON Lines source

## What identifies a file

A slice moves between machines, and its saved offset must not be applied to another file. An inode number differs
between copies and is reused after a delete; a hash of everything read so far costs a full read at each move. The
identity is a hash of up to the first 4 KiB, stored with the slice. A running reader also compares the 256 bytes before
its position. An edit that keeps both, and the length, is not detected.

A file is opened by name for each batch, so that a replacement is seen and 20,000 idle files hold no descriptors.

## A last line without a newline

Waiting for the newline would never read the last record of a file that was saved without one. Reading the line at once
would split a record that is still being written. A complete JSON object cannot be extended, so exactly that is read at
once, and its newline later reads as a blank line.

## Files as people save them

Forty variants of the example's events went through a real cluster. 32 gave the right rows or, for the empty file, none.
Seven that are not valid for the table (a code fence, a comment, an array, a trailing comma, numbers as text, `n/a`, an
unknown field) became dead letters that name the cause. One, under an ASCII locale, failed in the checking script's own
output and was not repeated.
