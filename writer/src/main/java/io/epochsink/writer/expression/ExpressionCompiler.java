package io.epochsink.writer.expression;

import static io.epochsink.writer.expression.Operands.toBoolean;
import static io.epochsink.writer.expression.Operands.toNumber;
import static io.epochsink.writer.expression.Operands.toText;

import io.epochsink.protocol.v1.Expression;
import io.epochsink.protocol.v1.ExpressionInput;
import io.epochsink.writer.record.InputValues.Marker;
import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.JobFailureException;
import java.math.BigDecimal;
import java.util.List;

/** Turns the stored form of an expression into a tree of {@link Evaluator}s. */
record ExpressionCompiler(List<ExpressionInput> inputs) {
    private interface UnaryFunction {
        Object applyTo(Object value) throws InvalidValueException;
    }

    private interface BinaryFunction {
        Object applyTo(Object left, Object right) throws InvalidValueException;
    }

    Evaluator compileExpression(Expression expression) {
        return switch (expression.getKindCase()) {
            case INPUT -> compileInput(expression.getInput());
            case TEXT -> createConstant(expression.getText());
            case NUMBER -> createConstant(new BigDecimal(expression.getNumber()));
            case FLAG -> createConstant(expression.getFlag());
            case KIND_NOT_SET -> createConstant(Marker.NULL);
            case OPERATOR -> compileCall(expression);
        };
    }

    private Evaluator compileInput(int index) {
        ExpressionInput input = inputs.get(index);
        String name =
                input.getPathCount() == 0 ? input.getMetadata() : "value." + String.join(".", input.getPathList());
        InvalidValueException missing = Operands.createError("the record has no " + name + "; test it with has()");
        InvalidValueException opaque = Operands.createError(name + " is not a string, a finite number or a boolean");
        return values -> {
            Object value = values.getValue(index);
            if (value == Marker.MISSING || value == Marker.OPAQUE) {
                throw value == Marker.MISSING ? missing : opaque;
            }
            return value instanceof BigDecimal number ? Operands.checkSize(number) : value;
        };
    }

    private Evaluator compileCall(Expression call) {
        Evaluator[] arguments =
                call.getArgumentsList().stream().map(this::compileExpression).toArray(Evaluator[]::new);
        Evaluator first = arguments[0];
        Evaluator last = arguments[arguments.length - 1];
        return switch (call.getOperator()) {
            case AND -> createJunction(first, last, false);
            case OR -> createJunction(first, last, true);
            case NOT -> values -> !toBoolean(first.evaluate(values));
            case CONDITIONAL -> values -> (toBoolean(first.evaluate(values)) ? arguments[1] : last).evaluate(values);
            case EQUALS_ANY -> createMembershipTest(arguments);
            case LESS -> values -> Operands.compareValues(first.evaluate(values), last.evaluate(values)) < 0;
            case LESS_OR_EQUAL -> values -> Operands.compareValues(first.evaluate(values), last.evaluate(values)) <= 0;
            case ADD -> createBinary(first, last, Operands::addValues);
            case SUBTRACT -> createBinary(first, last, Arithmetic::subtractNumbers);
            case MULTIPLY -> createBinary(first, last, Arithmetic::multiplyNumbers);
            case DIVIDE -> createBinary(first, last, Arithmetic::divideNumbers);
            case REMAINDER -> createBinary(first, last, Arithmetic::computeRemainder);
            case ROUND -> createBinary(first, last, Arithmetic::roundNumber);
            case HAS -> createPresenceTest(call.getArguments(0).getInput());
            case STARTS_WITH ->
                createBinary(first, last, (left, right) -> toText(left).startsWith(toText(right)));
            case ENDS_WITH ->
                createBinary(first, last, (left, right) -> toText(left).endsWith(toText(right)));
            case SIZE ->
                createUnary(
                        first,
                        value -> BigDecimal.valueOf(
                                toText(value).codePointCount(0, toText(value).length())));
            case TO_DECIMAL -> createUnary(first, ExpressionCompiler::convertToNumber);
            case TO_STRING -> createUnary(first, Operands::formatValue);
            case FAIL ->
                values -> {
                    throw Operands.createError(toText(first.evaluate(values)));
                };
            case OPERATOR_UNSPECIFIED, UNRECOGNIZED ->
                throw new JobFailureException("An expression has the unknown operator " + call.getOperatorValue());
        };
    }

    private static Object convertToNumber(Object value) throws InvalidValueException {
        if (value instanceof String text) {
            return Operands.parseNumber(text);
        }
        return value instanceof Arithmetic.Fraction ? value : toNumber(value);
    }

    private static Evaluator createConstant(Object value) {
        return values -> value;
    }

    private static Evaluator createPresenceTest(int index) {
        return values -> values.getValue(index) != Marker.MISSING && values.getValue(index) != Marker.NULL;
    }

    /** As in CEL, an operand with the {@code decisive} value decides the result even if the other one fails. */
    private static Evaluator createJunction(Evaluator left, Evaluator right, boolean decisive) {
        return values -> {
            boolean leftValue;
            try {
                leftValue = toBoolean(left.evaluate(values));
            } catch (InvalidValueException failure) {
                if (toBoolean(right.evaluate(values)) == decisive) {
                    return decisive;
                }
                throw failure;
            }
            return leftValue == decisive ? decisive : toBoolean(right.evaluate(values));
        };
    }

    private static Evaluator createMembershipTest(Evaluator[] arguments) {
        return values -> {
            Object value = arguments[0].evaluate(values);
            for (int index = 1; index < arguments.length; index++) {
                if (Operands.areEqual(value, arguments[index].evaluate(values))) {
                    return true;
                }
            }
            return false;
        };
    }

    /** The result for a null is null. */
    private static Evaluator createUnary(Evaluator argument, UnaryFunction function) {
        return values -> {
            Object value = argument.evaluate(values);
            return value == Marker.NULL ? value : function.applyTo(value);
        };
    }

    private static Evaluator createBinary(Evaluator left, Evaluator right, BinaryFunction function) {
        return values -> {
            Object leftValue = left.evaluate(values);
            Object rightValue = right.evaluate(values);
            return leftValue == Marker.NULL || rightValue == Marker.NULL
                    ? Marker.NULL
                    : function.applyTo(leftValue, rightValue);
        };
    }
}
