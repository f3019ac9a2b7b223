package io.starling.cli.trace;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.starling.model.BadInput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * The rows of a CSV file that hold fixes. Damage that would change how other rows are read ends the reading, since
 * skipping one line would not mend it.
 */
record CsvRows(InputFile file, Header header, CsvOptions options) {
    /** Gives each with its line. */
    void forEach(ObjLongConsumer<CSVRecord> action) throws IOException {
        long line = 1;
        try (CSVParser parser = header.format().parse(file.text(options.encoding))) {
            for (CSVRecord row : parser) {
                long lastLine = parser.getCurrentLineNumber();
                if (lastLine > line && row.getRecordNumber() >= header.row()) {
                    refuseSwallowedRows(row, line, lastLine);
                }
                if (row.getRecordNumber() > header.row() && !isEmpty(row) && !isHeaderAgain(row, line)) {
                    action.accept(row, line);
                }
                line = lastLine + 1;
            }
        } catch (UncheckedIOException e) {
            throw BadInput.of("Line %d: a quote opens and never closes. Close it or take it out", line);
        }
    }

    /** A note may span lines, but then those are not whole rows. */
    private void refuseSwallowedRows(CSVRecord row, long line, long lastLine) {
        String separator = header.format().getDelimiterString();
        List<List<String>> lines = String.join(separator, row)
                .lines()
                .map(Splitter.on(separator).trimResults(CharMatcher.anyOf("\" "))::splitToList)
                .filter(cells -> cells.size() >= header.width())
                .filter(cells -> cells.stream().filter(Cells::isNumber).count() >= 2)
                .limit(2)
                .toList();
        if (lines.size() == 2) {
            throw BadInput.of(
                    "Line %d: a quote opens and takes in the rows up to line %d. Close it or take it out",
                    line, lastLine);
        }
    }

    private static boolean isEmpty(CSVRecord row) {
        return row.stream().skip(1).allMatch(String::isBlank)
                && (row.get(0).isBlank() || row.get(0).startsWith("#"));
    }

    /** As where two files were joined. */
    private boolean isHeaderAgain(CSVRecord row, long line) {
        String lat = header.cell(row, Column.LAT);
        if (header.isRepeatedBy(row)) {
            return true;
        }
        boolean namesLat = lat.equals(header.name(Column.LAT));
        if (namesLat && header.row() == 0 && row.getRecordNumber() == 1) {
            return true; // The file's own, in whose place the user has given names.
        }
        if (namesLat || (!Cells.isNumber(lat) && Header.isOne(row, options))) {
            throw BadInput.of(
                    "Line %d is a header with other columns than those before it. Play each file by itself", line);
        }
        return false;
    }
}
