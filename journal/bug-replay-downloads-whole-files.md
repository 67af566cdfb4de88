# A replay ran out of memory on compacted dead letters

Found by a model tester of 0.3.0.

**How it showed.** A replay of 600 MB of compacted dead letters ended with `OutOfMemoryError`.

**Cause.** It downloaded each data file into one array.

**Fix.** Parquet files over 8 MiB are read in ranges.

**Test.** `test_replay_of_compacted_dead_letters_fits_heap` failed before the fix.

**Cost.** More requests to storage for large files.
