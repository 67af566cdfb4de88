# Binding fields to columns

## Problem

Release 0.2.0 chose a field's column in three decoders, from the record's own schema and one comment per column. Directed tests put
cities into `sender`, weights into `amount_cents`, and one Avro field into two columns. Of 75 cases that were written before the change
(`FieldIdentityTest`, `ValueConversionTest`, `AddedColumnsTest`, `SchemaLookupTest`), 68 failed. The other 7 guard what already worked.

## Where an identity is kept

Only the last option was built. The others were compared by reading.

| Option | Assessment |
|---|---|
| Every topic's number in the column's comment | Each addition is a new schema, and Iceberg keeps them all: 60 topics of 100 columns would make megabytes of metadata. A table that a user creates has no comments. |
| Only the registry's history | Needs no commit, but a schema file has no history, a permanent deletion erases it, and a client may be allowed to read only by id |
| A table property per topic | Several jobs would write one property, and each job's layout would need all of them |
| **A table property per job, by topic, and the history where there is one** | One job writes it through a schema request, before its first row of that version. The history adds the versions of which the job has saved nothing. |

An identity names its column and not the field id. The id of a new column is known only after the commit, so storing it would cost a second round.
The table's former names lead through a rename. A created column still gets a comment, now with its topic, because it must identify the field
before the first record does.

## Changes of the table

The decoder used to compare a record's type with the table's, so one bad JSON record widened every `int` and `float` column that it
had. It now decodes the record again on a copy of the changed schema, and widens only the column that refused a value. A record that still
fails changes nothing. Staging continues after the first such record, so 300 new keys cost one request.

A declared schema adds all its new fields at its first row, null or not. Adding each at its first value would cost every job of the table
a round per optional field, and the version's identities need a request anyway.

An empty array under a new key has no type. It could make a dead letter, which loses no bit but withholds an ordinary record from billing.
It becomes a null instead.

## The type of a dead letter

A new column would need a migration of every dead-letter table, and a field id that old writers do not know. A prefix of the reason
would hide a tombstone from the replay command of 0.2.0, which matches the start of the text, and would then save the key as a record. So the code is a suffix.

## What the property test found

`SchemaEvolutionPropertyTest` found two defects in the first version of the binder, in 300 seeds:

- Two Avro fields that exchanged their names through aliases each kept the column of its name. That is now ambiguous.
- A branch of a union that grew from `int` to `long` moved from `as_int` to `as_long`.

It also showed a limit. Without a history, an alias is known only from a version that gave a row. If all records of that version were bad, a
later version without the alias fills the column of its own name.

## What a review found

- A message that was renamed together with a field lost its identities, since they are kept by message name. Keeping them by position alone would
  mix the event types of one topic. A message that replaces another now makes such a field ambiguous.
- `Time` that became `MicroTime` put two units into one integer column. The unit is now part of an Avro field's identity.
- A check per record for a misspelled mapping made dead letters of good records, because a cached history lacked a version that had just been registered. Only commands checked it then,
  which missed a command without access to the registry, and a subject that did not exist yet. Writers now also check, once per topic. If the record's schema
  and its cached history lack the field, they fetch every subject again, and stop the job. Refusing in the command was rejected: only writers need the registry.
- A JSON Schema had the same change of unit. JSON keys have no identity, so only the paths of declared times in integer columns are stored.

## Speed

Nanoseconds of CPU to decode one record of 10 columns into column buffers, with the C1 compiler. Each is the best of 300 batches of 10,000, in the best of three
runs, on a loaded shared machine.

| | JSON | JSON with a mapping | Avro | Protobuf |
|---|---|---|---|---|
| 0.2.0 | 654 | 4,708 | 341 | 601 |
| With the binder | 660 | 690 | 342 | 590 |
