package io.epochsink.writer.expression;

import static io.epochsink.writer.expression.Operands.checkSize;
import static io.epochsink.writer.expression.Operands.toNumber;

import io.epochsink.writer.record.InvalidValueException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** Exact operations on numbers, each of which is a BigDecimal or a {@link Fraction}. Another operand is an error. */
final class Arithmetic {
    /** More digits than any decimal column has, which therefore refuses a fraction. */
    private static final MathContext QUOTIENT_CONTEXT = new MathContext(100, RoundingMode.HALF_EVEN);

    /** A quotient that does not terminate within {@link #QUOTIENT_CONTEXT}. Its denominator is positive. */
    record Fraction(BigDecimal numerator, BigDecimal denominator) {
        BigDecimal computeApproximation() {
            return numerator.divide(denominator, QUOTIENT_CONTEXT);
        }
    }

    /** The numerators of two numbers over a common, positive denominator. */
    private record Numerators(BigDecimal left, BigDecimal right, BigDecimal denominator) {}

    private Arithmetic() {}

    static Object addNumbers(Object left, Object right) throws InvalidValueException {
        if (left instanceof BigDecimal first && right instanceof BigDecimal second) {
            return checkSize(first.add(second));
        }
        Numerators numerators = computeNumerators(left, right);
        return createQuotient(numerators.left().add(numerators.right()), numerators.denominator());
    }

    static Object subtractNumbers(Object left, Object right) throws InvalidValueException {
        if (left instanceof BigDecimal first && right instanceof BigDecimal second) {
            return checkSize(first.subtract(second));
        }
        Numerators numerators = computeNumerators(left, right);
        return createQuotient(numerators.left().subtract(numerators.right()), numerators.denominator());
    }

    static Object multiplyNumbers(Object left, Object right) throws InvalidValueException {
        if (left instanceof BigDecimal first && right instanceof BigDecimal second) {
            return checkSize(first.multiply(second));
        }
        Fraction first = toFraction(left);
        Fraction second = toFraction(right);
        return createQuotient(
                first.numerator().multiply(second.numerator()),
                first.denominator().multiply(second.denominator()));
    }

    static Object divideNumbers(Object left, Object right) throws InvalidValueException {
        if (left instanceof BigDecimal first && right instanceof BigDecimal second) {
            return createQuotient(first, checkDivisor(second));
        }
        Numerators numerators = computeNumerators(left, right);
        return createQuotient(numerators.left(), checkDivisor(numerators.right()));
    }

    static Object computeRemainder(Object left, Object right) throws InvalidValueException {
        if (left instanceof BigDecimal first && right instanceof BigDecimal second) {
            return checkSize(first.remainder(checkDivisor(second)));
        }
        Numerators numerators = computeNumerators(left, right);
        return createQuotient(numerators.left().remainder(checkDivisor(numerators.right())), numerators.denominator());
    }

    static int compareNumbers(Object left, Object right) throws InvalidValueException {
        if (left instanceof BigDecimal first && right instanceof BigDecimal second) {
            return first.compareTo(second);
        }
        Numerators numerators = computeNumerators(left, right);
        return numerators.left().compareTo(numerators.right());
    }

    static BigDecimal roundNumber(Object value, Object digitCount) throws InvalidValueException {
        int scale = toNumber(digitCount).intValueExact();
        return value instanceof Fraction fraction
                ? fraction.numerator().divide(fraction.denominator(), scale, RoundingMode.HALF_UP)
                : toNumber(value).setScale(scale, RoundingMode.HALF_UP);
    }

    /** The usual quotient fits 16 digits, and then needs no BigInteger. */
    private static Object createQuotient(BigDecimal dividend, BigDecimal divisor) throws InvalidValueException {
        BigDecimal quotient = dividend.divide(divisor, MathContext.DECIMAL64);
        if (quotient.multiply(divisor).compareTo(dividend) == 0) {
            return checkSize(quotient);
        }
        quotient = dividend.divide(divisor, QUOTIENT_CONTEXT);
        if (quotient.multiply(divisor).compareTo(dividend) == 0) {
            return checkSize(quotient);
        }
        return new Fraction(checkSize(divisor.signum() < 0 ? dividend.negate() : dividend), checkSize(divisor.abs()));
    }

    private static Numerators computeNumerators(Object left, Object right) throws InvalidValueException {
        Fraction first = toFraction(left);
        Fraction second = toFraction(right);
        return new Numerators(
                first.numerator().multiply(second.denominator()),
                second.numerator().multiply(first.denominator()),
                first.denominator().multiply(second.denominator()));
    }

    private static Fraction toFraction(Object value) throws InvalidValueException {
        return value instanceof Fraction fraction ? fraction : new Fraction(toNumber(value), BigDecimal.ONE);
    }

    private static BigDecimal checkDivisor(BigDecimal divisor) throws InvalidValueException {
        if (divisor.signum() == 0) {
            throw Operands.createError("division by zero");
        }
        return divisor;
    }
}
