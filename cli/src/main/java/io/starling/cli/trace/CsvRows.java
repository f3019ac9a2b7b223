package io.starling.cli.trace;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.starling.model.BadInput;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.input.ProxyReader;

/**
 * The rows of a CSV file that hold fixes. Damage that would change how other rows are read ends the reading, since
 * skipping one line would not mend it.
 */
record CsvRows(InputFile file, Header header, CsvOptions options) {
    /** The parser holds a row whole, and with a quote that never closes that is the rest of the file. */
    static final int MOST_ROW_CHARS = 4_000_000;

    /** Gives each with its line. */
    void forEach(ObjLongConsumer<CSVRecord> action) throws IOException {
        long line = 1;
        boolean pastTitle = false;
        List<String> replaced = List.of();
        var text = new RowReader(file.text(options.encoding));
        try (CSVParser parser = header.format().parse(text)) {
            for (CSVRecord row : parser) {
                text.rowChars = 0;
                long lastLine = parser.getCurrentLineNumber();
                pastTitle = pastTitle || row.getRecordNumber() >= header.row() || hasCoordinates(row);
                if (lastLine > line && pastTitle) {
                    refuseSwallowedRows(row, line, lastLine);
                }
                if (header.row() == 0 && row.getRecordNumber() == 1 && looksLikeHeader(row)) {
                    replaced = row.toList(); // The file's own, in whose place the user has given names.
                }
                if (pastTitle
                        && row.getRecordNumber() != header.row()
                        && !isEmpty(row)
                        && (replaced.isEmpty() || !replaced.equals(row.toList()))
                        && !isHeaderAgain(row, line)) {
                    action.accept(row, line);
                }
                line = lastLine + 1;
            }
        } catch (UncheckedIOException e) {
            throw BadInput.of(
                    "Line %d: a quote opens and never closes%s. Close it or take it out",
                    line, text.rowChars > MOST_ROW_CHARS ? ", or the row has over 4 million characters" : "");
        }
    }

    private static final class RowReader extends ProxyReader {
        long rowChars;

        RowReader(Reader text) {
            super(text);
        }

        @Override
        protected void afterRead(int chars) throws IOException {
            rowChars += chars;
            if (rowChars > MOST_ROW_CHARS) {
                throw new IOException("The row is too long");
            }
        }
    }

    /** A note may span lines, but then those are not whole rows, with coordinates and a time like the first's. */
    private void refuseSwallowedRows(CSVRecord row, long line, long lastLine) {
        String separator = header.format().getDelimiterString();
        List<List<String>> lines = String.join(separator, row)
                .lines()
                .map(Splitter.on(separator).trimResults(CharMatcher.anyOf("\" "))::splitToList)
                .filter(cells -> cells.size() >= header.width())
                .filter(cells -> cells.stream().filter(Cells::isNumber).count() >= 2)
                .toList();
        if (lines.size() < 2) {
            return;
        }
        int timeLength = lines.get(0).get(header.place(Column.TIME)).length();
        if (lines.stream().skip(1).flatMap(List::stream).anyMatch(cell -> Math.abs(cell.length() - timeLength) <= 4)) {
            throw BadInput.of(
                    "Line %d: a quote opens and takes in the rows up to line %d. Close it or take it out",
                    line, lastLine);
        }
    }

    /** Fixes stand before the header where a file was sorted, or joined to one that has none. */
    private boolean hasCoordinates(CSVRecord row) {
        return !isEmpty(row)
                && !row.get(0).startsWith("#")
                && Cells.isNumber(header.cell(row, Column.LAT))
                && Cells.isNumber(header.cell(row, Column.LON));
    }

    private static boolean isEmpty(CSVRecord row) {
        return row.stream().skip(1).allMatch(String::isBlank)
                && (row.get(0).isBlank() || row.get(0).startsWith("#"));
    }

    /** As where two files were joined. */
    private boolean isHeaderAgain(CSVRecord row, long line) {
        if (header.isRepeatedBy(row, options) && new FieldColumns(header, options).areRepeatedBy(row)) {
            return true;
        }
        if (looksLikeHeader(row)) {
            throw BadInput.of(
                    "Line %d is a header with other columns than those before it. Play each file by itself", line);
        }
        return false;
    }

    private boolean looksLikeHeader(CSVRecord row) {
        String lat = header.cell(row, Column.LAT);
        return !Cells.isNumber(lat) && (lat.equals(header.name(Column.LAT)) || Header.isOne(row, options));
    }
}
