package io.starling.cli.trace;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.starling.api.v1.Tags;
import io.starling.model.BadInput;
import io.starling.model.WriteRules;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * Turns a CSV file of fixes into updates. A fix's sequence number is its time in milliseconds since 1970, so that one
 * day's file can follow another's.
 */
final class CsvTrace {
    /** No coordinate, speed or heading reaches a thousand, so a comma in one is always the decimal sign. */
    private static final Pattern NUMBER = Pattern.compile("[-+]?(\\d++([.,]\\d*+)?|[.,]\\d++)([eE][-+]?\\d++)?");

    private static final Set<String> NO_VALUE = Set.of("", "na", "n/a", "#n/a", "nan", "null", "none", "-", "\\n");
    private static final Pattern OUTER_SPACE = Pattern.compile("^\\h++|(?<!\\h)\\h++$");

    private static final Splitter TAG_LIST =
            Splitter.on(CharMatcher.anyOf(",;|")).trimResults().omitEmptyStrings();

    private final Map<String, Tags> tagsByCell = new HashMap<>();
    private final CsvOptions options;
    private final BadLines badLines;
    private final Consumer<String> notes;

    CsvTrace(CsvOptions options, BadLines badLines, Consumer<String> notes) {
        this.options = options;
        this.badLines = badLines;
        this.notes = notes;
    }

    List<Step> read(InputFile file) throws IOException {
        Header header = Header.find(file, options);
        var times = new Times(options);
        eachRow(file, header, (row, line) -> times.survey(time(header, row), line));
        times.conclude();

        List<Step.Fix> fixes = new ArrayList<>();
        Map<String, String> ids = new HashMap<>();
        eachRow(file, header, (row, line) -> {
            try {
                fixes.add(fix(header, row, line, times, ids));
            } catch (BadInput bad) {
                badLines.found(line, bad);
            }
        });
        notes.accept("Read " + fixes.size() + " fixes of " + ids.size() + " objects, with " + header.describe());
        return inOrder(fixes);
    }

    private void eachRow(InputFile file, Header header, ObjLongConsumer<CSVRecord> action) throws IOException {
        long line = 1;
        try (CSVParser parser = header.format().parse(file.text(options.encoding))) {
            for (CSVRecord row : parser) {
                if (row.getRecordNumber() > header.row() && holdsFix(header, row)) {
                    action.accept(row, line);
                }
                line = parser.getCurrentLineNumber() + 1;
            }
        } catch (UncheckedIOException e) {
            throw BadInput.of("Line %d: a quote opens and never closes. Close it or take it out", line);
        }
    }

    /** Not an empty row, a comment, or the header again where two files were joined. */
    private static boolean holdsFix(Header header, CSVRecord row) {
        boolean restIsEmpty = row.stream().skip(1).allMatch(String::isBlank);
        return !(restIsEmpty && (row.get(0).isBlank() || row.get(0).startsWith("#")))
                && !cell(header, row, Column.LAT).equals(header.names().get(header.place(Column.LAT)));
    }

    private Step.Fix fix(Header header, CSVRecord row, long line, Times times, Map<String, String> ids) {
        int width = header.names().size();
        if (!row.stream().skip(width).allMatch(String::isBlank)) {
            throw BadInput.of(
                    "it has %d values, but the header has %d. Put quotes round a value with %s in it",
                    row.size(), width, BadInput.quote(header.format().getDelimiterString()));
        }
        String id = text(header, row, Column.ID);
        long millis = times.millis(time(header, row));
        var fix = new Step.Fix(
                millis,
                line,
                ids.getOrDefault(id, id),
                options.epoch,
                millis,
                number(header, row, Column.LON),
                number(header, row, Column.LAT),
                number(header, row, Column.SPEED),
                number(header, row, Column.HEADING),
                options.ttlSeconds,
                header.place(Column.TAGS) < 0
                        ? null
                        : tagsByCell.computeIfAbsent(text(header, row, Column.TAGS), CsvTrace::tags));
        WriteRules.check(fix.operation().write());
        ids.putIfAbsent(id, id);
        return fix;
    }

    private String text(Header header, CSVRecord row, Column column) {
        String text = cell(header, row, column);
        if (text.indexOf('\uFFFD') >= 0) {
            throw BadInput.of(
                    "the %s %s is not %s. Name the file's encoding, as in --encoding windows-1252",
                    column == Column.TAGS ? "tag" : column.word(), BadInput.quote(text), options.encoding);
        }
        return text;
    }

    private static Tags tags(String cell) {
        return Tags.newBuilder().addAllValues(TAG_LIST.split(cell)).build();
    }

    private static List<Step> inOrder(List<Step.Fix> fixes) {
        fixes.sort(Comparator.comparingLong(Step.Fix::seq).thenComparing(Step.Fix::id));
        List<Step> steps = new ArrayList<>(fixes.size());
        Map<String, Long> lastSeq = new HashMap<>();
        for (Step.Fix fix : fixes) {
            // Of two fixes with one time, the later row wins.
            long seq = lastSeq.merge(fix.id(), fix.seq(), (last, own) -> Math.max(last + 1, own));
            steps.add(fix.timed(fix.atMs() - fixes.get(0).atMs(), seq));
        }
        return steps;
    }

    private static String time(Header header, CSVRecord row) {
        String time = cell(header, row, Column.TIME);
        String date = cell(header, row, Column.DATE);
        int colon = time.indexOf(':');
        boolean onlyTimeOfDay = colon == 1 || colon == 2;
        return onlyTimeOfDay && !date.isEmpty() ? date + " " + time : time;
    }

    private static double number(Header header, CSVRecord row, Column column) {
        String text = cell(header, row, column);
        String plain = text.replace('\u2212', '-');
        if (NUMBER.matcher(plain).matches()) {
            return Double.parseDouble(plain.replace(',', '.'));
        }
        if (!column.needed && NO_VALUE.contains(text.toLowerCase(Locale.ROOT))) {
            return Double.NaN;
        }
        throw BadInput.of(
                "%s is %s. Write a plain number, such as -12.5%s",
                BadInput.quote(header.names().get(header.place(column))),
                text.isEmpty() ? "empty" : BadInput.quote(text),
                column.needed ? "" : ", or leave the column out with --column " + column.word() + "=");
    }

    private static String cell(Header header, CSVRecord row, Column column) {
        int place = header.place(column);
        return place >= 0 && place < row.size()
                ? OUTER_SPACE.matcher(row.get(place)).replaceAll("")
                : "";
    }
}
