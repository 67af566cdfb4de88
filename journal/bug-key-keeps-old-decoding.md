# A key kept the decoding of its replaced column

**Found by** a model tester of release 0.5.0, from a limit in [an earlier entry](bug-logged-records-ignore-source-update.md).

**Symptom.** After a key's `binary` column was replaced by a `string` column, an Avro key with its schema id in a header was saved as `\x08P-17` and not `P-17`. That held for logged records, and for all later ones until the writer restarted.
In the other direction, the `binary` column got the id before the key.

**Cause.** The source put the header's id before the key only if the column's type needed it, and a slice kept that decision across layouts.

**Fix.** The payload always has the id, with its length, and the decoder decides by the column that it fills. A slice passes each new layout to its encoder, which uses it only to decide whether a record waits for its key's schema.

| Rejected | Reason |
|---|---|
| A new encoder for each layout | Logged records stay wrong, and every partition would wait for the registry again |
| The column's type in the log's identity | It discards records that Kafka may have deleted |
| A negative length as the marker | By reading, a writer of 0.5.0 would make a dead letter of such a payload after a downgrade. With the largest length it fails unchecked, and reads its source again. |

**Tests.** Both directions in `ReplacedKeyColumnTest` failed before the fix. It also reads a payload of the earlier form.

**Cost.** 8 bytes in the log for each whole key with an id in a header. A record that 0.5.0 has logged still lacks the length.
