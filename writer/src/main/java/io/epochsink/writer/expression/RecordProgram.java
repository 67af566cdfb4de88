package io.epochsink.writer.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.RecordExpressions;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.storage.DeadLetterReason;
import io.epochsink.writer.record.ColumnNames;
import io.epochsink.writer.record.Field;
import io.epochsink.writer.record.FieldKind;
import io.epochsink.writer.record.InputValues;
import io.epochsink.writer.record.InputValues.Marker;
import io.epochsink.writer.record.InvalidValueException;
import io.epochsink.writer.record.JobFailureException;
import io.epochsink.writer.record.RecordDecoder;
import io.epochsink.writer.record.RowBuilder;
import io.epochsink.writer.record.ValueConverter;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A job's filter and computed columns, compiled for one layout of its table. It is thread-safe. */
public final class RecordProgram {
    private final JobSpec spec;
    private final @Nullable Evaluator filter;
    private final List<Field> columns;
    private final List<Evaluator> columnValues;

    /** For each input, the primitive column from which a typed row gives it. */
    private final List<Optional<Field>> inputColumns;

    /** Throws {@link JobFailureException} if a computed column is missing. */
    public RecordProgram(JobSpec spec, TableLayout layout, Field root) {
        this.spec = spec;
        RecordExpressions expressions = spec.getExpressions();
        ExpressionCompiler compiler = new ExpressionCompiler(expressions.getInputsList());
        ColumnNames names = new ColumnNames(layout.getFormerFieldsList());
        filter = expressions.hasFilter() ? compiler.compileExpression(expressions.getFilter()) : null;
        columns = names.listComputedColumns(root, spec);
        columnValues = expressions.getColumnsList().stream()
                .map(column -> compiler.compileExpression(column.getValue()))
                .toList();
        inputColumns = expressions.getInputsList().stream()
                .map(input -> names.findUnrepeatedColumn(root, String.join(".", input.getPathList())))
                .toList();
    }

    /** Throws {@link JobFailureException} if a constant does not fit its column. It leaves values in {@code row}. */
    public void checkConstants(RowBuilder row) {
        Runner runner = new Runner(row);
        row.startRow();
        for (int index = 0; index < columns.size(); index++) {
            try {
                if (spec.getExpressions().getColumns(index).getValue().hasText()) {
                    runner.writeColumn(index);
                }
            } catch (InvalidValueException e) {
                throw new JobFailureException("source.mapping has an invalid constant: " + e.getMessage());
            }
        }
    }

    public List<Field> getComputedColumns() {
        return columns;
    }

    public Runner createRunner(RowBuilder row) {
        return new Runner(row);
    }

    /** Applies the program to the records of one thread. */
    public final class Runner {
        private final RowBuilder row;
        private final ValueConverter converter;
        private final InputValues inputs = new InputValues(inputColumns.size());

        private Runner(RowBuilder row) {
            this.row = row;
            converter = new ValueConverter(row, spec);
        }

        /**
         * Like {@link RecordDecoder#decodeRecord}, but returns false if the filter rejects the record. The caller then discards the
         * row. The filter runs first, so a rejected record need not fit the table.
         */
        public boolean tryDecodeRecord(RecordDecoder decoder, byte[] bytes, int offset, int length)
                throws InvalidValueException {
            inputs.clearValues();
            boolean hasInputs = inputColumns.isEmpty() || decoder.tryReadInputs(bytes, offset, length, inputs);
            if (!hasInputs) {
                decoder.decodeRecord(bytes, offset, length, row);
                readInputColumns();
            }
            if (!passesFilter()) {
                return false;
            }
            if (hasInputs) {
                decoder.decodeRecord(bytes, offset, length, row);
            }
            for (int index = 0; index < columns.size(); index++) {
                writeColumn(index);
            }
            return true;
        }

        private void readInputColumns() throws InvalidValueException {
            for (int index = 0; index < inputColumns.size(); index++) {
                Field column = inputColumns.get(index).orElse(null);
                if (column != null && column.type.isNestedType()) {
                    throw Operands.createError(
                            "in a typed row, an expression cannot read the nested column " + column.getPath());
                }
                if (column != null) {
                    inputs.setValue(index, InputValues.readColumn(row, column));
                }
            }
        }

        private boolean passesFilter() throws InvalidValueException {
            try {
                return filter == null || Operands.toBoolean(filter.evaluate(inputs));
            } catch (InvalidValueException e) {
                throw Operands.createError("filter: " + e.getMessage());
            }
        }

        private void writeColumn(int index) throws InvalidValueException {
            Field column = columns.get(index);
            Object value;
            try {
                value = Operands.convertResult(columnValues.get(index).evaluate(inputs));
            } catch (InvalidValueException e) {
                throw new InvalidValueException(
                        DeadLetterReason.EXPRESSION_ERROR, column, String.valueOf(e.getMessage()));
            }
            if (value == Marker.NULL) {
                row.writeNull(column);
            } else if (value instanceof Boolean flag) {
                converter.writeBoolean(column, flag);
            } else if (value instanceof BigDecimal number && column.kind == FieldKind.DECIMAL) {
                row.writeDecimal(column, number);
            } else if (value instanceof BigDecimal number && column.kind != FieldKind.STRING) {
                converter.writeNumber(column, number);
            } else {
                writeText(column, Operands.formatValue(value));
            }
        }

        private void writeText(Field column, String text) throws InvalidValueException {
            byte[] bytes = text.getBytes(UTF_8);
            converter.writeText(column, bytes, 0, bytes.length);
        }
    }
}
