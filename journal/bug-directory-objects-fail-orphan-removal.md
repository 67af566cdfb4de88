# Empty directory objects made orphan removal fail

**Found by** a model tester, from public bug reports. After a tool had stored an empty object `DIRECTORY/` for each directory, as Hadoop's do, orphan removal stayed `failing`.

**Cause.** `MarkerFiles` parsed every listed object as a record. The listings of job records and ledger entries make the same assumption.

**Fix.** `S3Storage` omits keys that end in `/` from all listings. A local listing never had directories.

**Test.** `S3ResponsesTest.listingOmitsDirectoryObjects` failed before the fix.

**Cost.** Orphan removal leaves such objects in place.
