# Spark could not read a table whose name has `#`

**Found by** a model tester of release 0.3.0. The job saved rows in `db.ev#1`, and `audit` passed.

**Cause.** The check of table names allowed the character.

**Fix.** `job submit` creates no such table. Jobs of an existing one continue.

**Test.** `WarehouseTest.createsNoTableWhoseNameSparkCannotRead` failed before the fix.
