# A table whose name has `?` was unreadable

**Found by** a model tester, from public bug reports of PyIceberg and Trino. The job was accepted and its rows counted as saved, but Spark and PyIceberg found none of its files.

**Cause.** A catalog puts the table's name into its location, and those readers end an object's key at `?`, as at `#`. `TableCreator` refused only `#`.

**Fix.** It refuses to create a table with either character. An existing table still takes jobs, because its location may have been set explicitly.

**Test.** `WarehouseTest.createsNoTableWhoseNameSparkCannotRead` failed for `?` before the fix.

**Cost.** None.
