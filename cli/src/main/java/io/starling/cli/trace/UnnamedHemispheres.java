package io.starling.cli.trace;

import io.starling.model.BadInput;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVRecord;

/** Whatever their names, columns of N or S and of E or W must not pass for notes. It takes the whole file to tell. */
final class UnnamedHemispheres {
    private final Header header;
    private final long[] filled;
    private final Axis northSouth;
    private final Axis eastWest;

    /** How often each column has named one of two hemispheres. */
    private final class Axis {
        final Column column;
        final String positive;
        final String negative;
        final long[] either = new long[filled.length];
        final long[] lostSigns = new long[filled.length];

        Axis(Column column, String positive, String negative) {
            this.column = column;
            this.positive = positive;
            this.negative = negative;
        }

        void add(int place, String text, String coordinate) {
            boolean isNegative = Cells.abbreviates(text, negative);
            lostSigns[place] += isNegative && Cells.isNumber(coordinate) && Cells.number(coordinate) > 0 ? 1 : 0;
            either[place] += isNegative || Cells.abbreviates(text, positive) ? 1 : 0;
        }

        /** A few slips of the pen do not make a column something else. */
        Optional<Integer> place() {
            return IntStream.range(0, filled.length)
                    .filter(at -> at == header.place(column)
                            || (header.place(column) < 0 && header.ignores(at) && 10 * either[at] > 9 * filled[at]))
                    .boxed()
                    .max((one, other) -> Long.compare(lostSigns[one], lostSigns[other]));
        }

        boolean losesSigns(int place) {
            return header.ignores(place) && lostSigns[place] > 0;
        }
    }

    UnnamedHemispheres(Header header) {
        this.header = header;
        filled = new long[header.names().size()];
        northSouth = new Axis(Column.NS, "north", "south");
        eastWest = new Axis(Column.EW, "east", "west");
    }

    void survey(CSVRecord row) {
        for (int place = 0; place < Math.min(row.size(), filled.length); place++) {
            if (!Cells.isNoValue(row.get(place))) {
                filled[place]++;
                northSouth.add(place, row.get(place), header.cell(row, Column.LAT));
                eastWest.add(place, row.get(place), header.cell(row, Column.LON));
            }
        }
    }

    /** Once every row has been surveyed. */
    void refuse(CsvOptions options) {
        Optional<Integer> ns = northSouth.place();
        Optional<Integer> ew = eastWest.place();
        if (!options.columns.containsKey(Column.NS)
                && !options.columns.containsKey(Column.EW)
                && ns.isPresent()
                && ew.isPresent()
                && (northSouth.losesSigns(ns.get()) || eastWest.losesSigns(ew.get()))) {
            throw BadInput.of(
                    "%s and %s look like hemispheres. Say so with --column ns=NAME --column ew=NAME, or leave them out"
                            + " with --column ns= --column ew=",
                    BadInput.quote(header.names().get(ns.get())),
                    BadInput.quote(header.names().get(ew.get())));
        }
    }
}
