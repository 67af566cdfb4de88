# A computed number was parsed as an ISO 8601 time

A model tester of release 0.5.0 mapped the expression `1200` to a `time` column, and got 12:00. `20260101` became a date. The same numbers in a JSON record make dead letters.

**Cause.** The result of an expression reached `ValueConverter` as a string, and digits can spell ISO 8601's basic format.

**Fix.** A computed number is converted like a JSON number.

**Test.** `ExpressionTest.computesColumn`.
