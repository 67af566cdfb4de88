package io.epochsink.writer.expression;

import io.epochsink.writer.record.InputValues;
import io.epochsink.writer.record.InvalidValueException;

/** A compiled expression. It is immutable, and has no loop, so its cost is bounded by its size and the limits of {@link Operands}. */
interface Evaluator {
    /** Returns a value as {@link InputValues} describes it, but never {@code MISSING} or {@code OPAQUE}. */
    Object evaluate(InputValues inputs) throws InvalidValueException;
}
