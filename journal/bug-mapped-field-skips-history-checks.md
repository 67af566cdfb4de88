# A mapped field skipped three checks of its identity

**Found by** a model tester, on real processes. Release 0.5.0 has all three.

| With `amount: value.cents` | Result | Cause |
|---|---|---|
| The registry denies or lacks the subject. Protobuf number 2 is removed, and reused for a weight. | `amount` had the weight. | `RouteMatcher` took an unknown history for one without a gap. |
| The same registry. An Avro field is renamed with an alias, and the job reads only a later version without it. | `amount` was null, and the value filled a new column. | `ColumnMatcher.checkNotRenamed` compares claims of columns, and a mapped field has none. |
| An enum in a `string` column is renamed, and becomes an integer. | The column mixed symbols and numbers. | `KnownFields.checkEnum` found the earlier field by its name or its claim. |

**Fix.** The first two are now treated as for a field without a mapping: the partition waits under a denial, and the record is an `ambiguous_field` without a subject. The third compares the mapping's name too.

**Cost.** Without the subject's versions, a real rename of a mapped Protobuf field needs `#NUMBER` in its mapping. A rename that the job has already stored continues.

**Tests.** Two of `DeniedSubjectTest` and `FieldIdentityTest.mappedEnumThatIsRenamedAndBecomesANumberIsAmbiguous` failed before.
`mappingFollowsARenamedFieldButNotARenumberedOne` required the first result: its records under a denied subject are those of a reused number. That case now requires the wait.
