package io.epochsink.writer.expression;

import io.epochsink.storage.DeadLetterReason;
import io.epochsink.writer.record.InputValues.Marker;
import io.epochsink.writer.record.InvalidValueException;
import java.math.BigDecimal;
import java.util.Locale;

/** The types of values, and the limits that bound the cost of each operator. */
final class Operands {
    /** Of a number's digits, and of its scale in either direction. */
    private static final int MAX_DIGIT_COUNT = 400;

    private static final int MAX_CONCATENATED_LENGTH = 64 << 10;

    private Operands() {}

    static InvalidValueException createError(String problem) {
        return new InvalidValueException(DeadLetterReason.EXPRESSION_ERROR, problem);
    }

    static boolean toBoolean(Object value) throws InvalidValueException {
        if (value instanceof Boolean flag) {
            return flag;
        }
        throw createMismatch("a boolean", value);
    }

    static String toText(Object value) throws InvalidValueException {
        if (value instanceof String text) {
            return text;
        }
        throw createMismatch("a string", value);
    }

    static BigDecimal toNumber(Object value) throws InvalidValueException {
        if (value instanceof BigDecimal number) {
            return number;
        }
        throw createMismatch("a number", value);
    }

    static BigDecimal checkSize(BigDecimal number) throws InvalidValueException {
        if (number.precision() > MAX_DIGIT_COUNT || Math.abs((long) number.scale()) > MAX_DIGIT_COUNT) {
            throw createError("a number has more than " + MAX_DIGIT_COUNT + " digits");
        }
        return number;
    }

    /** Values of two types are an error and not unequal, so that a producer's change of a type drops no record silently. */
    static boolean areEqual(Object left, Object right) throws InvalidValueException {
        if (left == Marker.NULL || right == Marker.NULL) {
            return left.equals(right);
        }
        return left instanceof Boolean flag ? flag == toBoolean(right) : compareValues(left, right) == 0;
    }

    static int compareValues(Object left, Object right) throws InvalidValueException {
        return left instanceof String text ? text.compareTo(toText(right)) : Arithmetic.compareNumbers(left, right);
    }

    static Object addValues(Object left, Object right) throws InvalidValueException {
        if (!(left instanceof String text)) {
            return Arithmetic.addNumbers(left, right);
        }
        if (text.length() + toText(right).length() > MAX_CONCATENATED_LENGTH) {
            throw createError("a concatenation has more than " + MAX_CONCATENATED_LENGTH + " characters");
        }
        return text + right;
    }

    static BigDecimal parseNumber(String text) throws InvalidValueException {
        try {
            if (text.length() <= MAX_DIGIT_COUNT) {
                return checkSize(new BigDecimal(text));
            }
        } catch (NumberFormatException e) {
            throw createMismatch("the digits of a number", text);
        }
        throw createError("a number has more than " + MAX_DIGIT_COUNT + " digits");
    }

    static String formatValue(Object value) {
        return convertResult(value) instanceof BigDecimal number ? number.toPlainString() : value.toString();
    }

    /** Replaces a fraction by its leading digits, and returns any other value as it is. */
    static Object convertResult(Object value) {
        return value instanceof Arithmetic.Fraction fraction ? fraction.computeApproximation() : value;
    }

    private static InvalidValueException createMismatch(String expected, Object value) {
        String found = value instanceof String text
                ? "the string " + InvalidValueException.quoteText(text)
                : formatValue(value).toLowerCase(Locale.ROOT);
        return createError("expected " + expected + ", but found " + found);
    }
}
