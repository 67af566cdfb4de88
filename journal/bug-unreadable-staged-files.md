# Staged files passed the check although readers misread them

**Found by** model testers. A Python writer staged `timestamp[ns]` or `timestamp[ms]`. The epoch was saved, and Spark returned the year 58991 or 1970. An `UPDATE` of
another column before the compaction stored the wrong time in all rows of the file. Unsigned integers, `int64` in an `int` column and Brotli made scans fail. A page that
declared `BIT_PACKED` for RLE levels gave 90 nulls for 100 values.

**Cause.** The check was "compaction can decode and convert it", but the file is committed unconverted. The conversion also ran only for each value, so a column of nulls
passed with any type. `PageDecoder` ignored the declared level encoding.

| Option | Assessment |
|---|---|
| Convert the file before the commit | No writer stops, but the coordinator would rewrite all data of such a writer in the commit path. Not built. |
| Accept only the specification's mapping | It refuses PyArrow's default decimals, which have a fixed length at every precision. |
| Read the file with Iceberg's generic reader | It says nothing of Spark's readers, which are the ones that misread. Not built. |
| **Accept the mapping, its promotions, and what was measured to be read correctly** | Chosen, as `ReadableFormat` |

68 kinds of PyArrow files, most with and without a dictionary, were read with both readers of Spark 4.1 and with PyIceberg:

| Result | Files |
|---|---|
| All correct | Narrower signed integers, floats and decimals; decimals as integers or fixed bytes; either `isAdjustedToUTC`; a UUID without its annotation; other names in a list; another order of fields; an optional column for a required field; LZ4_RAW; the delta and split encodings; empty row groups |
| Wrong value or a filter that misses rows | Milliseconds; a UUID annotation in a `fixed` column |
| Spark fails | Unsigned integers; wider types; `string` for `binary` and the reverse; the null type; Brotli |
| Only PyIceberg fails | A wider decimal; the JSON annotation; a date without its annotation; any column without a field id, such as the index of pandas |

RLE booleans fail only in Spark's vectorized reader. They stay accepted, because the format allows them, no value is wrong, and Spark has a setting for them.
The deprecated LZ4 codec, LZO and decimals of variable length were not measured, and are refused.

**The same mistake elsewhere.** These passed too, and are refused now: a column with a table column's name and an unknown field id, whose values readers drop; a map whose key follows its value;
a list whose repeated group is named `array`; a level above the maximum, which compaction took for a null; and a row group whose offsets no split selects.

**Tests.** `StagedFormatTest`: 36 of its refusals failed before. `test_staged_codecs.py` expected a Brotli file to be committed, and now expects its refusal. `ChunkCodecTest` still
decompresses Brotli, for files that earlier releases committed.

**Cost.** A writer that stages such files now stops its job until it is corrected.
