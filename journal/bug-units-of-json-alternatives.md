# JSON times got another alternative's unit, or none

**Found by** model testers of the [fix for lost time units](bug-lost-time-units.md). No release had the first two rows.

| Symptom | Cause | Fix |
|---|---|---|
| Seconds became 1970 if one alternative allowed a string or an integer, and another declared milliseconds. | The first was reduced to a string, which is no number. | A merged string records that it allows a number. |
| All alternatives got the unit of one `patternProperties`. | Patterns without a unit were dropped, and the rest were concatenated. | `SourceType.Combination` keeps the alternatives, and merges them for each key. |
| A unit below `then`, `prefixItems` or a recursive `$ref` was ignored. | Those keywords were not read. | They are alternatives that define no columns. Conditions are not evaluated. |
| `99991231` was a count of `timestamp_unit`. | Only the years 1900 to 2199 were dates. | Any year is refused where the count would be before May 1970 or after 2286, and common boundary years until 1973. |

A number whose alternatives disagree is an `ambiguous_field`.

**Test.** `TimeUnitTest`: `numberOfAnotherAlternative…`, `digitsOfADistantDate…` and four cases of `unitAppliesBelow…` failed before the fix.
