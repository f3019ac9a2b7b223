package io.starling.cli.remote;

import io.starling.model.Printable;
import java.util.Arrays;
import java.util.List;

/** Lays rows out as a table for a terminal. */
final class Columns {
    private static final int GAP = 2;

    private Columns() {}

    static String align(List<List<String>> cells) {
        List<List<String>> rows = cells.stream()
                .map(row -> row.stream().map(Printable::text).toList())
                .toList();
        int[] widths = new int[rows.get(0).size()];
        for (List<String> row : rows) {
            Arrays.setAll(
                    widths, column -> Math.max(widths[column], row.get(column).length()));
        }
        var text = new StringBuilder();
        for (List<String> row : rows) {
            var line = new StringBuilder();
            for (int column = 0; column < widths.length; column++) {
                line.append(row.get(column))
                        .append(" "
                                .repeat(widths[column] + GAP - row.get(column).length()));
            }
            text.append(line.toString().stripTrailing()).append('\n');
        }
        return text.toString();
    }
}
