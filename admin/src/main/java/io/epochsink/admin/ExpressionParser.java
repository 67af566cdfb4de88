package io.epochsink.admin;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelIssue;
import dev.cel.common.CelOptions;
import dev.cel.common.CelSource;
import dev.cel.common.CelSourceLocation;
import dev.cel.common.CelValidationException;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.parser.CelParser;
import dev.cel.parser.CelParserFactory;
import io.epochsink.protocol.v1.Expression;
import io.epochsink.protocol.v1.Expression.Operator;
import io.epochsink.protocol.v1.ExpressionInput;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Parses a job's expressions with CEL's parser, checks what can be checked without a record, and collects their inputs. Errors are
 * {@link IllegalArgumentException}s that name a line and a column.
 */
final class ExpressionParser {
    private static final int MAX_LENGTH = 4_096;

    /** With the messages around it, the stored tree stays within Protobuf's recursion limit. */
    private static final int MAX_DEPTH = 32;

    private static final int MAX_SCALE = 38;
    private static final Set<String> METADATA_NUMBERS = Set.of("timestamp", "partition", "offset");
    private static final Pattern FRACTIONAL_LITERAL =
            Pattern.compile("-?\\s*([0-9]*\\.?[0-9]+(?:[eE][+-]?[0-9]{1,9})?)");

    private enum ValueType {
        BOOLEAN,
        NUMBER,
        STRING,
        /** Only a record shows it. */
        DYNAMIC
    }

    private record Signature(Operator operator, ValueType result, List<ValueType> parameters) {}

    private record Typed(Expression expression, ValueType type) {}

    /** The receiver of a method is its first argument. */
    private static final Map<String, Signature> SIGNATURES = Map.ofEntries(
            define("_&&_", Operator.AND, ValueType.BOOLEAN, ValueType.BOOLEAN, ValueType.BOOLEAN),
            define("_||_", Operator.OR, ValueType.BOOLEAN, ValueType.BOOLEAN, ValueType.BOOLEAN),
            define("!_", Operator.NOT, ValueType.BOOLEAN, ValueType.BOOLEAN),
            define(
                    "_?_:_",
                    Operator.CONDITIONAL,
                    ValueType.DYNAMIC,
                    ValueType.BOOLEAN,
                    ValueType.DYNAMIC,
                    ValueType.DYNAMIC),
            define("_-_", Operator.SUBTRACT, ValueType.NUMBER, ValueType.NUMBER, ValueType.NUMBER),
            define("_*_", Operator.MULTIPLY, ValueType.NUMBER, ValueType.NUMBER, ValueType.NUMBER),
            define("_/_", Operator.DIVIDE, ValueType.NUMBER, ValueType.NUMBER, ValueType.NUMBER),
            define("_%_", Operator.REMAINDER, ValueType.NUMBER, ValueType.NUMBER, ValueType.NUMBER),
            define("round", Operator.ROUND, ValueType.NUMBER, ValueType.NUMBER, ValueType.NUMBER),
            define("startsWith", Operator.STARTS_WITH, ValueType.BOOLEAN, ValueType.STRING, ValueType.STRING),
            define("endsWith", Operator.ENDS_WITH, ValueType.BOOLEAN, ValueType.STRING, ValueType.STRING),
            define("size", Operator.SIZE, ValueType.NUMBER, ValueType.STRING),
            define("decimal", Operator.TO_DECIMAL, ValueType.NUMBER, ValueType.DYNAMIC),
            define("string", Operator.TO_STRING, ValueType.STRING, ValueType.DYNAMIC));

    private final boolean hasMetadata;
    private final List<ExpressionInput> inputs = new ArrayList<>();
    private CelSource source = CelSource.newBuilder("").build();

    /** {@code hasMetadata} tells whether the source's records have a key, headers and a position. */
    ExpressionParser(boolean hasMetadata) {
        this.hasMetadata = hasMetadata;
    }

    List<ExpressionInput> getInputs() {
        return inputs;
    }

    Expression parseFilter(String text) {
        return convertAs(parseSyntax(text), ValueType.BOOLEAN, 0).expression();
    }

    Expression parseValue(String text) {
        return convertAs(parseSyntax(text), ValueType.DYNAMIC, 0).expression();
    }

    private CelExpr parseSyntax(String text) {
        CelParser parser = CelParserFactory.standardCelParserBuilder()
                .setOptions(CelOptions.current()
                        .maxExpressionCodePointSize(MAX_LENGTH)
                        .build())
                .build();
        try {
            CelAbstractSyntaxTree tree = parser.parse(text).getAst();
            source = tree.getSource();
            return tree.getExpr();
        } catch (CelValidationException e) {
            CelIssue issue = e.getErrors().get(0);
            throw createError(issue.getSourceLocation(), issue.getMessage());
        }
    }

    private Typed convertAs(CelExpr node, ValueType expected, int depth) {
        if (depth > MAX_DEPTH) {
            throw createError(node, "the expression is nested more than " + MAX_DEPTH + " deep");
        }
        Typed typed = switch (node.getKind()) {
            case CONSTANT -> convertConstant(node);
            case CALL -> node.call().function().equals("_[_]") ? convertInput(node) : convertCall(node, depth + 1);
            default -> convertInput(node);
        };
        if (expected != ValueType.DYNAMIC && typed.type() != ValueType.DYNAMIC && typed.type() != expected) {
            throw createError(
                    node, ("expected a " + expected + ", but found a " + typed.type()).toLowerCase(Locale.ROOT));
        }
        return typed;
    }

    private Typed convertConstant(CelExpr node) {
        CelConstant constant = node.constant();
        Expression.Builder value = Expression.newBuilder();
        return switch (constant.getKind()) {
            case NULL_VALUE -> new Typed(value.build(), ValueType.DYNAMIC);
            case BOOLEAN_VALUE ->
                new Typed(value.setFlag(constant.booleanValue()).build(), ValueType.BOOLEAN);
            case STRING_VALUE -> new Typed(value.setText(constant.stringValue()).build(), ValueType.STRING);
            case INT64_VALUE ->
                new Typed(value.setNumber(Long.toString(constant.int64Value())).build(), ValueType.NUMBER);
            case DOUBLE_VALUE -> new Typed(value.setNumber(readDigits(node)).build(), ValueType.NUMBER);
            default -> throw createError(node, "expected a string, a decimal number, true, false or null");
        };
    }

    /** The parser has rounded the literal to a double, so its digits are read from the text. */
    private String readDigits(CelExpr node) {
        String text = source.getContent().toString();
        Matcher literal =
                FRACTIONAL_LITERAL.matcher(text).region(text.offsetByCodePoints(0, getOffset(node)), text.length());
        BigDecimal digits = literal.lookingAt() ? new BigDecimal(literal.group(1)) : null;
        if (digits == null || Math.abs(digits.scale()) > MAX_SCALE || digits.precision() > 2 * MAX_SCALE) {
            throw createError(
                    node, "expected a number with at most " + MAX_SCALE + " digits on each side of the point");
        }
        return (node.constant().doubleValue() < 0 ? digits.negate() : digits).toPlainString();
    }

    private Typed convertInput(CelExpr node) {
        Deque<String> names = new ArrayDeque<>();
        CelExpr part = node;
        while (part.getKind() != Kind.IDENT) {
            if (part.getKind() == Kind.SELECT) {
                names.addFirst(part.select().field());
                part = part.select().operand();
            } else if (part.getKind() == Kind.CALL
                    && part.call().function().equals("_[_]")
                    && isName(part.call().args().get(1))) {
                names.addFirst(part.call().args().get(1).constant().stringValue());
                part = part.call().args().get(0);
            } else {
                throw createError(part, "expected a field, such as value.NAME or value['NAME']");
            }
        }
        String origin = part.ident().name();
        if (origin.equals("value") && !names.isEmpty()) {
            return addInput(ExpressionInput.newBuilder().addAllPath(names), ValueType.DYNAMIC);
        }
        boolean isMetadata = origin.equals("header")
                ? !names.isEmpty()
                : names.isEmpty()
                        && (origin.equals("key") || origin.equals("topic") || METADATA_NUMBERS.contains(origin));
        if (!isMetadata || !hasMetadata) {
            throw createError(
                    part,
                    "expected value.PATH"
                            + (hasMetadata ? ", header.NAME, key, topic, partition, offset or timestamp" : "")
                            + ", but found " + origin + (names.isEmpty() ? "" : "." + String.join(".", names)));
        }
        names.addFirst(origin);
        return addInput(
                ExpressionInput.newBuilder().setMetadata(String.join(".", names)),
                METADATA_NUMBERS.contains(origin) ? ValueType.NUMBER : ValueType.STRING);
    }

    private static boolean isName(CelExpr node) {
        return node.getKind() == Kind.CONSTANT
                && node.constant().getKind() == CelConstant.Kind.STRING_VALUE
                && !node.constant().stringValue().isEmpty();
    }

    private Typed addInput(ExpressionInput.Builder builder, ValueType type) {
        ExpressionInput input = builder.build();
        if (!inputs.contains(input)) {
            inputs.add(input);
        }
        return new Typed(Expression.newBuilder().setInput(inputs.indexOf(input)).build(), type);
    }

    private Typed convertCall(CelExpr node, int depth) {
        List<CelExpr> arguments = new ArrayList<>(node.call().args());
        node.call().target().ifPresent(receiver -> arguments.add(0, receiver));
        return switch (node.call().function()) {
            case "_==_" -> createCall(Operator.EQUALS_ANY, ValueType.BOOLEAN, convertAlike(arguments, depth));
            case "_!=_" ->
                createCall(
                        Operator.NOT,
                        ValueType.BOOLEAN,
                        List.of(createCall(
                                Operator.EQUALS_ANY, ValueType.BOOLEAN, convertAlike(arguments, depth + 1))));
            case "_<_" -> createCall(Operator.LESS, ValueType.BOOLEAN, convertAlike(arguments, depth));
            case "_<=_" -> createCall(Operator.LESS_OR_EQUAL, ValueType.BOOLEAN, convertAlike(arguments, depth));
            case "_>_" -> createCall(Operator.LESS, ValueType.BOOLEAN, Lists.reverse(convertAlike(arguments, depth)));
            case "_>=_" ->
                createCall(Operator.LESS_OR_EQUAL, ValueType.BOOLEAN, Lists.reverse(convertAlike(arguments, depth)));
            case "_+_" -> {
                List<Typed> operands = convertAlike(arguments, depth);
                yield createCall(Operator.ADD, findCommonType(operands), operands);
            }
            case "-_" ->
                createCall(
                        Operator.SUBTRACT,
                        ValueType.NUMBER,
                        List.of(
                                new Typed(Expression.newBuilder().setNumber("0").build(), ValueType.NUMBER),
                                convertAs(arguments.get(0), ValueType.NUMBER, depth)));
            case "@in" -> {
                CelExpr list = arguments.remove(1);
                if (list.getKind() != Kind.LIST) {
                    throw createError(list, "expected a list in brackets");
                }
                arguments.addAll(list.list().elements());
                yield createCall(Operator.EQUALS_ANY, ValueType.BOOLEAN, convertAlike(arguments, depth));
            }
            case "has" -> {
                checkArgumentCount(node, arguments, 1);
                yield createCall(Operator.HAS, ValueType.BOOLEAN, List.of(convertInput(arguments.get(0))));
            }
            default -> convertFunction(node, arguments, depth);
        };
    }

    private Typed convertFunction(CelExpr node, List<CelExpr> arguments, int depth) {
        Signature signature = SIGNATURES.get(node.call().function());
        if (signature == null) {
            throw createError(
                    node,
                    "unknown function " + node.call().function()
                            + "; the functions are has, startsWith, endsWith, size, round, decimal and string");
        }
        checkArgumentCount(node, arguments, signature.parameters().size());
        List<Typed> operands = IntStream.range(0, arguments.size())
                .mapToObj(index ->
                        convertAs(arguments.get(index), signature.parameters().get(index), depth))
                .toList();
        if (signature.operator() == Operator.ROUND) {
            Integer scale = Ints.tryParse(operands.get(1).expression().getNumber());
            if (scale == null || scale < 0 || scale > MAX_SCALE) {
                throw createError(arguments.get(1), "expected a constant count of digits from 0 to " + MAX_SCALE);
            }
        }
        return createCall(signature.operator(), signature.result(), operands);
    }

    private void checkArgumentCount(CelExpr node, List<CelExpr> arguments, int expectedCount) {
        if (arguments.size() != expectedCount) {
            throw createError(
                    node,
                    "%s has %d arguments, expected %d"
                            .formatted(node.call().function(), arguments.size(), expectedCount));
        }
    }

    /** Converts operands that must have one type. */
    private List<Typed> convertAlike(List<CelExpr> nodes, int depth) {
        List<Typed> operands = new ArrayList<>();
        nodes.forEach(node -> operands.add(convertAs(node, findCommonType(operands), depth)));
        return operands;
    }

    private static ValueType findCommonType(List<Typed> operands) {
        return operands.stream()
                .map(Typed::type)
                .filter(type -> type != ValueType.DYNAMIC)
                .findFirst()
                .orElse(ValueType.DYNAMIC);
    }

    private static Typed createCall(Operator operator, ValueType result, List<Typed> operands) {
        return new Typed(
                Expression.newBuilder()
                        .setOperator(operator)
                        .addAllArguments(Lists.transform(operands, Typed::expression))
                        .build(),
                result);
    }

    private static Map.Entry<String, Signature> define(
            String name, Operator operator, ValueType result, ValueType... parameters) {
        return Map.entry(name, new Signature(operator, result, List.of(parameters)));
    }

    private int getOffset(CelExpr node) {
        return source.getPositionsMap().getOrDefault(node.id(), 0);
    }

    private IllegalArgumentException createError(CelExpr node, String problem) {
        return createError(source.getOffsetLocation(getOffset(node)).orElse(CelSourceLocation.NONE), problem);
    }

    private static IllegalArgumentException createError(CelSourceLocation location, String problem) {
        return new IllegalArgumentException("at line %d, column %d of the expression: %s"
                .formatted(Math.max(1, location.getLine()), Math.max(0, location.getColumn()) + 1, problem));
    }
}
