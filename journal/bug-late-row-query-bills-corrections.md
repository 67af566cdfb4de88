# The query for late rows returned corrected rows

**Found by** a model tester who followed the manual. After one late row of 77,777 cents and a correction of 727 cents, the query returned 728 rows and 438,278 cents.

**Cause.** `EXCEPT ALL` compared the amounts, so a corrected row looked new, whatever identifying columns were added.

**Fix.** The query counts the rows of each key in both snapshots, and returns the keys that have gained rows, with the gain of their total. An anti join on `event_id` is shorter, but needs
such a column, and misses a second row with the same id. With a key that is not unique, the gain includes the corrections of that key, but never an amount that was billed.

**Test.** `test_spark.py` runs the manual's query after a correction.
