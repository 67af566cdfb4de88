# A date without a year was saved as the year 0

**Found by** a model tester of release 0.5.0.

**Symptom.** A `google.type.Date` with the year 0, which stands for a date without a year, was saved as `0000-03-14`. One without a day was a dead letter.

**Cause.** `ProtobufScalars` left the validation to `LocalDate.of`, for which 0 is a year.

**A relative.** The fields of a `google.type.TimeOfDay` were summed, and only the sum was checked. The leap second 12:59:60 became 13:00, and 12:75 became 13:15.

**Fix.** All three are bad records, as a leap second is in JSON.

**Tests.** Three rows of `ValueConversionTest.convertsAProtobufValue` failed before the fix.

**Cost.** Such records are now dead letters. A `struct` column takes them unchanged.
