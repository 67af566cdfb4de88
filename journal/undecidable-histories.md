# Known issues that stored data cannot decide

In each pair, the program reads the same, and the right actions differ. Each has an expected failure. The pairs are shown by unit tests with equal input, and not on real processes.

| Issue | The other history | Attempt |
|---|---|---|
| A typed row of 0.4.0 fills a column that reused its field id | The column was renamed. | [Refusing such rows](cause-typed-row-names.md) refused valid ones. |
| A unit or an exchange of names under 0.3.0 is unknown | The mapping filled a timestamp column, or the job started after the exchange. | [Both stricter rules](cause-field-identities.md) made dead letters of correct jobs. |
| Empty founders form a new cluster beside unreachable voters | It is the cluster's first start. | [Survivors that can send a probe](bug-lost-quorum-of-a-grown-cluster.md) prevent it. |
| A mapping of a job from 0.5.0 is misspelled | It names a rare field, which that release's sample had shown. | None. To stop the job would also stop the correct one [at its upgrade](bug-misspelled-mapping-saves-nulls.md). |

Two Spark streams on Nessie are another kind: Spark reads only the head's summary there, whose key for the query has one value. They [hide each other's marker](bug-stream-commits-twice-on-nessie.md) without epochsink too.
