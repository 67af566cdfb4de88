# Records without an id were duplicates of each other

A model tester of release 0.5.0 found this by reading. A missing key makes a dead letter, but an absent proto3 string is empty and not null. So if a producer omitted `event_id`,
its first record became a row, and the others were dropped.

**Fix.** A key whose values are all empty makes a `null_key` dead letter. The 0 of an absent number can be a real id, so it stays a key, and the manual says so.

**Test.** `DeduplicationTest.emptyKeyMakesDeadLetter`.
