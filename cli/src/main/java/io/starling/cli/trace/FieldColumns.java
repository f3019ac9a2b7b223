package io.starling.cli.trace;

import io.starling.api.v1.FieldValues;
import io.starling.model.BadInput;
import io.starling.model.Limits;
import io.starling.model.QueryRules;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** The columns of a CSV file that become fields. */
final class FieldColumns {
    /** The sign here may separate thousands, unless it is the file's decimal sign. */
    private static final Pattern AMBIGUOUS = Pattern.compile("[-+\u2212]?[1-9]\\d{0,2}[,.]\\d{3}");

    private final Header header;
    private final List<String> columns;

    /** By the field's name. */
    private final Map<String, Integer> places = new LinkedHashMap<>();

    private String decimalSign = ".";

    FieldColumns(Header header, CsvOptions options) {
        this.header = header;
        columns = header.names();
        if (options.fields.size() > Limits.FIELDS) {
            throw BadInput.of("--field is given %d times, over the limit of %d", options.fields.size(), Limits.FIELDS);
        }
        for (String option : options.fields) {
            int sign = option.indexOf('=');
            String field = sign < 0 ? option : option.substring(0, sign);
            QueryRules.checkText("a field's name", field, Limits.FIELD_NAME_BYTES);
            if (places.put(field, placeOf(option.substring(sign + 1))) != null) {
                throw BadInput.of("--field names %s twice", BadInput.quote(field));
            }
        }
    }

    /** Whether a further header has these columns in the same places. */
    boolean areRepeatedBy(CSVRecord other) {
        return places.values().stream()
                .allMatch(place -> Column.plain(cell(other, place)).equals(Column.plain(columns.get(place))));
    }

    /** Takes every row before any is read. The coordinates show the file's decimal sign. */
    void survey(CSVRecord row) {
        for (Column column : List.of(Column.LAT, Column.LON)) {
            String text = header.cell(row, column);
            if (text.contains(",") && Cells.isNumber(text)) {
                decimalSign = ",";
            }
        }
    }

    /** Null if there are no such columns. An empty cell leaves its field out. */
    @Nullable
    FieldValues read(CSVRecord row) {
        if (places.isEmpty()) {
            return null;
        }
        var fields = FieldValues.newBuilder();
        places.forEach((field, place) -> {
            String text = cell(row, place);
            if (AMBIGUOUS.matcher(text).matches() && !text.contains(decimalSign)) {
                throw BadInput.of(
                        "%s is %s, which may have three decimals or separate thousands. Add a fourth decimal, or leave out the separator",
                        BadInput.quote(columns.get(place)), BadInput.quote(text));
            } else if (Cells.isNumber(text)) {
                fields.putValues(field, Cells.number(text));
            } else if (!Cells.isNoValue(text)) {
                throw BadInput.of(
                        "%s is %s. Write a plain number, such as 1234.5",
                        BadInput.quote(columns.get(place)), BadInput.quote(text));
            }
        });
        return fields.build();
    }

    /** What one row's fields take in memory. */
    int bytesPerRow() {
        return places.isEmpty() ? 0 : Room.NAME_BYTES + 80 * places.size();
    }

    private int placeOf(String column) {
        int[] found = IntStream.range(0, columns.size())
                .filter(place -> Column.plain(columns.get(place)).equals(Column.plain(column)))
                .toArray();
        if (found.length != 1) {
            throw BadInput.of(
                    "--field needs one column called %s, but there are %d among %s",
                    BadInput.quote(column),
                    found.length,
                    columns.stream().limit(20).map(BadInput::quote).collect(Collectors.joining(", ")));
        }
        return found[0];
    }

    private static String cell(CSVRecord row, int place) {
        return place < row.size() ? Cells.trim(row.get(place)) : "";
    }
}
