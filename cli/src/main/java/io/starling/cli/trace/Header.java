package io.starling.cli.trace;

import io.starling.model.BadInput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.input.BoundedReader;

/**
 * The row of a CSV file that names its columns. The right separator is the one with which such a row appears, so
 * neither it nor the number of title lines has to be guessed from the data.
 *
 * @param row its number among the file's records, from 1; or 0 if the names were given apart from the file
 * @param places for each meaning, the columns that could have it
 */
record Header(CSVFormat format, long row, List<String> names, Map<Column, List<Integer>> places) {
    private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
    private static final int ROWS_SEARCHED = 100;

    static Header find(InputFile file, CsvOptions options) throws IOException {
        Header best = of(CSVFormat.DEFAULT, 0, List.of(), options);
        for (char separator : SEPARATORS) {
            CSVFormat format = CSVFormat.DEFAULT
                    .builder()
                    .setDelimiter(separator)
                    .setIgnoreEmptyLines(false)
                    .setIgnoreSurroundingSpaces(true)
                    .setTrailingData(true)
                    .get();
            try (CSVParser parser = format.builder()
                    .setMaxRows(ROWS_SEARCHED)
                    .get()
                    .parse(new BoundedReader(file.text(options.encoding), CsvRows.MOST_ROW_CHARS))) {
                for (CSVRecord record : parser) {
                    if (!options.header.isEmpty()) {
                        if (record.size() >= options.header.size()) {
                            return given(format, options);
                        }
                        continue;
                    }
                    Header header = of(format, record.getRecordNumber(), record.toList(), options);
                    if (header.missing().isEmpty()) {
                        return header.checked(options);
                    }
                    if (best.row == 0
                            || header.missing().size() < best.missing().size()) {
                        best = header;
                    }
                }
            } catch (UncheckedIOException notWithThisSeparator) {
                // A quote that never closes. With the right separator it is reported with its line.
            }
        }
        if (!options.header.isEmpty()) {
            throw BadInput.of("--header names %d columns, but the file's first rows have fewer", options.header.size());
        }
        throw best.lacking(best.missing().get(0), options);
    }

    private static Header given(CSVFormat format, CsvOptions options) {
        Header header = of(format, 0, options.header, options);
        if (!header.missing().isEmpty()) {
            throw BadInput.of(
                    "--header names no column %s", header.missing().get(0).word());
        }
        return header.checked(options);
    }

    /** The column with this meaning, or -1. */
    int place(Column column) {
        return places.containsKey(column) ? places.get(column).get(0) : -1;
    }

    /** Of a column that the file has. */
    String name(Column column) {
        return names.get(place(column));
    }

    /** Empty if the file or the row lacks the column. */
    String cell(CSVRecord row, Column column) {
        int place = place(column);
        return place >= 0 && place < row.size() ? Cells.trim(row.get(place)) : "";
    }

    /** How many values a row must have. A separator at the header's end starts no column. */
    int width() {
        int width = names.size();
        while (names.get(width - 1).isBlank()) {
            width--;
        }
        return width;
    }

    static boolean isOne(CSVRecord row, CsvOptions options) {
        return of(CSVFormat.DEFAULT, 0, row.toList(), options).missing().isEmpty();
    }

    /** Whether the row has this header's names in all the columns that are used, and brings no more of use. */
    boolean isRepeatedBy(CSVRecord other, CsvOptions options) {
        return !Cells.isNumber(cell(other, Column.LAT))
                && places.keySet().stream()
                        .allMatch(column -> Column.plain(cell(other, column)).equals(Column.plain(name(column))))
                && of(format, 0, other.toList(), options).places.equals(places);
    }

    /** Whether the column at this place has no meaning. */
    boolean ignores(int place) {
        return places.values().stream().noneMatch(found -> found.contains(place));
    }

    SpeedUnit speedUnit(CsvOptions options) {
        if (options.speedUnit != null) {
            return options.speedUnit;
        }
        return SpeedUnit.of(place(Column.SPEED) < 0 ? "" : name(Column.SPEED));
    }

    String describe(SpeedUnit unit) {
        return places.keySet().stream()
                .map(column -> column.word() + "=" + BadInput.quote(name(column))
                        + (column == Column.SPEED ? " in " + unit.symbol : ""))
                .collect(Collectors.joining(", "));
    }

    private static Header of(CSVFormat format, long row, List<String> names, CsvOptions options) {
        Map<Column, List<Integer>> places = new EnumMap<>(Column.class);
        List<String> plain = names.stream().map(Column::plain).toList();
        for (Column column : Column.values()) {
            String chosen = options.columns.get(column);
            List<Integer> found = IntStream.range(0, names.size())
                    .filter(at -> chosen == null
                            ? column.usualNames.contains(plain.get(at))
                            : !chosen.isEmpty() && Column.plain(chosen).equals(plain.get(at)))
                    .boxed()
                    .toList();
            if (!found.isEmpty()) {
                places.put(column, found);
            }
        }
        if (!places.containsKey(Column.SPEED) && !options.columns.containsKey(Column.SPEED)) {
            IntStream.range(0, names.size())
                    .filter(at -> SpeedUnit.namesPlainSpeed(names.get(at)))
                    .findFirst()
                    .ifPresent(at -> places.put(Column.SPEED, List.of(at)));
        }
        if (places.containsKey(Column.DATE)
                && !places.containsKey(Column.TIME)
                && !options.columns.containsKey(Column.TIME)) {
            places.put(Column.TIME, places.remove(Column.DATE));
        }
        return new Header(format, row, names, places);
    }

    private List<Column> missing() {
        return Arrays.stream(Column.values())
                .filter(column -> column.needed && !places.containsKey(column))
                .toList();
    }

    private Header checked(CsvOptions options) {
        places.forEach((column, found) -> {
            if (found.size() > 1) {
                throw BadInput.of(
                        "Line %d: both %s and %s could be the %s. Choose with --column %s=NAME, or rename one",
                        row,
                        BadInput.quote(names.get(found.get(0))),
                        BadInput.quote(names.get(found.get(1))),
                        column.word(),
                        column.word());
            }
        });
        options.columns.forEach((column, name) -> {
            if (!name.isEmpty() && place(column) < 0 && !(column == Column.DATE && place(Column.TIME) >= 0)) {
                throw lacking(column, options);
            }
        });
        if (place(Column.SPEED) < 0 && !options.columns.containsKey(Column.SPEED)) {
            names.stream().filter(SpeedUnit::mayNameSpeed).findFirst().ifPresent(name -> {
                throw BadInput.of(
                        "Line %d: %s may be the speed, or something about it. Take it with --column speed=NAME, or"
                                + " leave it out with --column speed=",
                        row, BadInput.quote(name));
            });
        }
        return this;
    }

    private BadInput lacking(Column column, CsvOptions options) {
        String chosen = options.columns.get(column);
        return BadInput.of(
                "Line %d: no column for %s%s among %s. A CSV file needs a header with id, time, latitude and longitude."
                        + " Name the column with --column %s=NAME, or if there is no header, all of them, as in"
                        + " --header id,time,lon,lat. (JSON Lines would start with '{'.)",
                row,
                column.word(),
                chosen == null ? "" : " is called " + BadInput.quote(chosen),
                names.stream().limit(20).map(BadInput::quote).collect(Collectors.joining(", ")),
                column.word());
    }
}
