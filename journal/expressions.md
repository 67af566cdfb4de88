# Filters and computed columns

## Problem

A topic with three event types made two thirds of each job's records dead letters, test events could not be dropped, and `value.weight_grams / 1000` was taken as a key's name.

## The language

CEL's Java runtime (0.15.0) was tried first, on maps that were already decoded:

| | CEL's runtime | Needed |
|---|---|---|
| `value.g / 1000` for 1500 | 1 | 1.5 |
| `value.p + 0.2` for 0.1 | 0.30000000000000004 | 0.3 |
| `value.g * 0.5` | No matching overload | 750 |
| `value.type == 'charge' && !value.is_test` | 1.4 to 1.6 µs of CPU, on a busy machine | A whole record should cost 1.5 µs |
| Jars in each writer, beside Guava and Protobuf | 3.4 MB | |

The first row would bill wrongly without any error. So only CEL's parser is used, at submission. The job stores a small tree, which writers evaluate with `BigDecimal`.
Writers need no new jar, and a new release of the parser cannot change a running job. There are no loops, and numbers and strings have size limits, so the cost is bounded without a counter.

SQL was the alternative. Under its null logic `NOT is_test` silently drops every record that lacks the field, and so does a misspelled name. Here a missing field and a comparison
of two types make a dead letter, which a replay can recover.

## Fields without columns

The filter must run before the record is bound to the table, so it reads the record in a pass of its own. JSON has a scanner for that. For Avro and Protobuf, the
table's readers are compiled a second time, against a private row that has one column for each input. A selected record is therefore parsed twice. One pass could fill both,
but a record of another type would then fail on the table's columns before the filter has its inputs.
