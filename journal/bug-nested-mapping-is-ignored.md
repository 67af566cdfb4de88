# An accepted nested mapping was ignored

**Found by** a model tester of release 0.5.0.

**Symptom.** With `{shipping: value.address, shipping.town: value.address.city}`, or `customer.city: value.customer.address.city`, the column was null in JSON, Avro and Protobuf. Under `on_unknown_field: ignore` the value was lost.

**Cause.** `Target.splitByColumn` gave a mapped column none of the mappings inside it. It also dropped a mapping silently unless the column's struct was the value's direct parent.

**Fix.** A mapped column takes the mappings of its descendants. A target knows the innermost open struct, so a field at any depth can fill a column of it or of a struct around it.
No mapping of a nested column is dropped any more: if its path leads past its struct, or through a list that is not the column's, a value there makes a bad record that names the mapping.
A mapping into the struct of one branch of a union applies only to that branch, which would otherwise have made the other branches bad records.

Refusing such a path at submission was rejected as the only check. Which field fills a struct depends on letter case, former names, aliases and later changes of the table, so the decoder needs the check anyway. `job validate` prints it for a schema.

**Regressions of that fix,** found by a model tester. A union's list or map branch became a dead letter beside a record branch with a valid mapping, and so did, found while fixing it, a record branch beside a list with one.
A mapping into a column `COLUMN_as_RECORD` made dead letters instead of filling it. Each branch now gets only the mappings that can concern its column. Five cases of `BranchColumnTest` failed before that.

**Tests.** All 24 cases of `NestedMappingTest` failed before the fix.

**Cost.** A job whose mapping could never take effect now writes dead letters, which a replay saves once the mapping is corrected.
