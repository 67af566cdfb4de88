# An expression rounded a fee the wrong way

A model tester of release 0.5.0 computed a fee by the second: `round(value.seconds / 60 * 0.15, 2)`. For 2 seconds the product is exactly 0.005, but the column had 0.00 and not 0.01.

**Cause.** A quotient that does not terminate was cut to 100 digits, so the product was 0.004999... For the same reason, the filter `value.a / 3 * 3 == value.a` dropped records.

**Fix.** Such a quotient is a fraction until it is rounded or written (`Arithmetic`). More digits would not help, and rounding to fewer before `round` fails after a subtraction.

**Test.** `ExpressionTest.computesColumn`.
