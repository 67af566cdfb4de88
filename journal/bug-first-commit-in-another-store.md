# A node with another object store made a new table's first commits

**Found by** a model tester. A node with another `s3.endpoint` reported 1,020 rows of a new table as saved, and the table was unreadable.

**Cause.** `StoreVerifier` took the head's manifest list for proof of the right store. That node had written the first one itself.

**Fix.** A request on a table without a snapshot is sent only if the node finds the `metadata.json` that the catalog wrote. Each later snapshot is built from its parent's
list, and so is in the same store. While no job is adopted, nodes probe the tables of submitted jobs and pending requests, so that such a committer is replaced.

**Test.** `OtherEnvironmentTest.otherStoreFailsFirstRequestAndProbe` failed before the fix.

**Regression.** The first version also checked embedded catalogs, and so refused the coordinator's warm-up, whose metadata is in memory. `WarmUpTest` showed it.

**Cost.** One `HEAD` for each table.

**Limit.** There is no such proof if the catalog names no file in the table's metadata directory. With a JDBC catalog, the creating node writes that file, and other nodes cannot load the table.

## Second fix: no proof from the catalog

A model tester then showed both limits: 20 rows of three writer processes counted as saved, and were in the coordinator's store alone. The rows were inline, so `StorageChecker`, which looks up each
process's first file, had nothing to look up.

A job now gets no inline budget until it has prepared a row. So its first rows are writers' files, and a node that does not find them refuses those writers and names the endpoint.
`test_saved_rows_of_new_jdbc_table_are_in_the_store_of_the_writers` was an expected failure.

| Option | Verdict |
|---|---|
| Compare the nodes' `s3.endpoint` | Nodes may use different gateways of one store, and a single node has no peer. |
| Writers look up a file of the coordinator | It changes the writer protocol, and writers need no permission to read. |
| Each node stores an object that the others must find before a table's first commit | Not built. It would also keep the empty table out of the wrong store, but not help a single node. |

**Cost.** A job's first epoch with rows has a file for each process and partition.

**Limit.** Such a node still stores the empty table's first metadata in its own store. No row is saved, and the table must be dropped and the job submitted again.

## Third fix: the other tables of a JDBC catalog

Before it creates a table in an embedded catalog, a node loads up to 32 of its tables, until one succeeds. If none does, and the metadata file of one in the warehouse is missing, it
refuses. `OtherEnvironmentTest.otherStoreLeavesNoUnreadableTableInAJdbcCatalog` was an expected failure, and still is for a catalog's first table.

**Cost.** One listing and one load for each new table. A catalog whose tables have all lost their files accepts no new one until they are dropped.

**Limit.** A catalog without tables, and a REST catalog that names no stored file, still give no proof. Only the exchange of an object between the nodes would, and it was not built.
