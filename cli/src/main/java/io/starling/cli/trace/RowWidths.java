package io.starling.cli.trace;

import io.starling.model.BadInput;
import java.util.Arrays;
import java.util.BitSet;
import org.apache.commons.csv.CSVRecord;

/** Refuses a row whose values may stand in the wrong columns, since it has too few or too many. */
final class RowWidths {
    private final Header header;
    private final CsvOptions options;
    /** Whether a column of free text or large numbers, which an unquoted separator may split, can move what is read. */
    private final boolean mayShift;

    private int narrowest = Integer.MAX_VALUE;

    RowWidths(Header header, CsvOptions options) {
        this.header = header;
        this.options = options;
        var read = new BitSet();
        Arrays.stream(Column.values())
                .mapToInt(header::place)
                .filter(place -> place >= 0)
                .forEach(read::set);
        mayShift = read.cardinality() < read.length() || header.place(Column.TAGS) >= 0 || !options.fields.isEmpty();
    }

    /** Takes every row before any is checked. */
    void survey(CSVRecord row) {
        if (row.size() >= header.width()) {
            narrowest = Math.min(narrowest, row.size());
        }
    }

    void check(CSVRecord row) {
        int named = header.names().size();
        if (row.size() < header.width() && !options.shortRows) {
            throw BadInput.of(
                    "it has %d values, but the header has %d. Give every column a value, if only an empty one, or"
                            + " --short-rows if the file leaves out only the empty values at a row's end",
                    row.size(), header.width());
        }
        // A shifted row whose last column is empty looks like one with a spare separator at its end.
        int most = mayShift || mayBeSplit(row, Column.LAT) || mayBeSplit(row, Column.LON)
                ? Math.min(named, narrowest)
                : Integer.MAX_VALUE;
        boolean onlySeparators = row.stream().skip(named).allMatch(String::isBlank);
        if (row.size() > most || !onlySeparators) {
            throw BadInput.of(
                    "it has %d values, but the header has %d. Put quotes round a value with %s in it%s",
                    row.size(),
                    Math.min(named, most),
                    BadInput.quote(header.format().getDelimiterString()),
                    onlySeparators ? ", or end the header and all rows with as many separators" : "");
        }
    }

    /** An unquoted decimal comma leaves a whole number. */
    private boolean mayBeSplit(CSVRecord row, Column coordinate) {
        return header.format().getDelimiterString().equals(",")
                && !header.cell(row, coordinate).contains(".");
    }
}
