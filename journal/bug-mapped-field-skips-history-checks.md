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

## Keys, and `on_unknown_field: ignore`

**Found by** a model tester of that fix, on real processes, with a registry that denies `TOPIC-key` and permits `TOPIC-value`.

| With `amount: key.cents` | Result | Cause |
|---|---|---|
| An Avro field is renamed, and the job reads no version with the alias. | `amount` was null, also in 0.5.0. So was a mapped field of a value under `ignore`. | `RouteMatcher.checkNotRenamed` ran only where columns are added, which a key never does. |
| A Protobuf field is renamed. | Each record was a dead letter, and did not wait. The fix above caused that. | `SourceDecoder` asked only whether the value's subject is denied, and the resolver of keys had no `HistoryWaits`. |

**Fix.** The check also runs where unknown fields are dropped. Under the other policies, the unknown field already makes a bad record.
`PayloadReader` keeps the key's schema, and the wait belongs to the part at which reading ended. A failure that only the planner's layout causes repeats the epoch, as for a value.

**Cost.** Without the subject's versions, a mapped Avro field that is replaced by one of a compatible type needs `=NAME` under `ignore` and in a key too.

**Tests.** `DeniedSubjectTest.renamedKeyFieldWaits*` and `replacedMappedAvroFieldWaitsIfUnknownFieldsAreIgnored` failed before.
