package io.epochsink.admin;

import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Rows of text in left-aligned columns. */
final class TextTable {
    private static final int COLUMN_GAP = 2;

    private final List<List<String>> rows = new ArrayList<>();
    private final List<Integer> widths = new ArrayList<>();

    void addRow(Object... cells) {
        List<String> row = Stream.of(cells)
                .map(cell -> Formats.removeControlCharacters(String.valueOf(cell)))
                .toList();
        for (int column = 0; column < row.size(); column++) {
            if (column == widths.size()) {
                widths.add(0);
            }
            widths.set(column, Math.max(widths.get(column), row.get(column).length()));
        }
        rows.add(row);
    }

    @Override
    public String toString() {
        return rows.stream().map(this::formatRow).collect(Collectors.joining("\n"));
    }

    private String formatRow(List<String> row) {
        StringBuilder line = new StringBuilder();
        for (int column = 0; column < row.size(); column++) {
            line.append(Strings.padEnd(row.get(column), widths.get(column) + COLUMN_GAP, ' '));
        }
        return line.toString().stripTrailing();
    }
}
