# The temporary file of a killed upload was never deleted

**Found by** a model tester of release 0.3.0. On a `file:` warehouse, an `.epochsink-tmp` file with 1 MB of rows outlived all staged files.

**Cause.** Every listing hid such files.

**Fix.** The sweep lists them, and deletes those that precede its marker and have the table's UUID in their location.

**Test.** `WarehouseTest.listingForOrphanRemovalHasTheIncompleteUploadsOfItsTable` failed before the fix.

**Cost.** An upload that writes nothing for the grace period fails.
