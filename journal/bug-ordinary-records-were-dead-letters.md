# Ordinary records became dead letters

**Found by** model testers. No release had the last two rows.

| Record | Cause | Fix |
|---|---|---|
| A map's values gain a field or need a wider type | An inferred object was never bound to a map. | Its merged values are bound to the map's value. |
| A key such as `"http.status"` | A mapping's path was split at every dot. | A key can spell several names of the path. |
| `1152921504606847000` for a `double` | It is not exactly 2^60. | The shortest decimal form of a double is accepted. |
| The keys `t` and `T`, with only the column `t` | Both matched it. | A failed record is decoded again, and the exact key keeps the column. |
| `pickup.Window` and `delivery.Window` with different units | Identities have simple names. | The stored unit of the other record is skipped; units by column id still apply. |
| Any, after `RENAME a TO a_old; ADD a` with another type | The field claimed both columns. | The new column takes it, as in 0.3.0. With an equal type it stays ambiguous. |
| A union's second record that shared a struct under 0.3.0 | It had no stored owner. | Without `add_column`, a record that has filled the struct keeps it. |

**Test.** Their cases in `SilentValueTest` and `ColumnOwnerTest` failed before the fix. In `JsonRecordsTest`, `{"id":1,"ID":2}` is still
refused, now for the unknown key `ID`, and two new rows cover a repeated key.

**Cost.** A key in another letter case than its column leaves the decoder's fastest path. This was not measured.
