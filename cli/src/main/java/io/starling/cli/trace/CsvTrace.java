package io.starling.cli.trace;

import io.starling.api.v1.Tags;
import io.starling.model.BadInput;
import io.starling.model.WriteRules;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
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

    /** Fixed-width exports pad with NUL. */
    private static final Pattern OUTER_SPACE = Pattern.compile("^\\h++|(?<![\\h\\x00])[\\h\\x00]++$");

    /** What a ship's transponder sends for a heading that it does not know. */
    private static final double UNKNOWN_HEADING = 511;

    private final long latestMillis = Instant.now().plus(Duration.ofDays(1)).toEpochMilli();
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
        SpeedUnit unit = header.speedUnit(options);

        List<Step.Fix> fixes = new ArrayList<>();
        Map<String, String> ids = new HashMap<>();
        eachRow(file, header, (row, line) -> {
            try {
                fixes.add(fix(header, row, line, times, unit, ids));
            } catch (BadInput bad) {
                badLines.found(line, bad);
            }
        });
        notes.accept("Read " + fixes.size() + " fixes of " + ids.size() + " objects, with " + header.describe(unit));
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

    private Step.Fix fix(
            Header header, CSVRecord row, long line, Times times, SpeedUnit unit, Map<String, String> ids) {
        int width = header.names().size();
        if (!row.stream().skip(width).allMatch(String::isBlank)) {
            throw BadInput.of(
                    "it has %d values, but the header has %d. Put quotes round a value with %s in it",
                    row.size(), width, BadInput.quote(header.format().getDelimiterString()));
        }
        String id = text(header, row, Column.ID);
        long millis = times.millis(time(header, row));
        if (millis > latestMillis) {
            throw BadInput.of(
                    "the time %s is in the future, and as a sequence number would block the later fixes of %s",
                    BadInput.quote(time(header, row)), BadInput.quote(id));
        }
        refuseUnnamedHemispheres(header, row);
        double heading = number(header, row, Column.HEADING);
        var fix = new Step.Fix(
                millis,
                line,
                ids.getOrDefault(id, id),
                options.epoch,
                millis,
                coordinate(header, row, Column.LON, Column.EW, "east", "west"),
                coordinate(header, row, Column.LAT, Column.NS, "north", "south"),
                unit.toMetersPerSecond(number(header, row, Column.SPEED)),
                heading == UNKNOWN_HEADING ? Double.NaN : heading,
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
        return isNoValue(cell) ? Tags.getDefaultInstance() : TagCells.read(cell);
    }

    static boolean isNoValue(String text) {
        return NO_VALUE.contains(text.toLowerCase(Locale.ROOT));
    }

    /** A latitude or longitude, with the sign that its hemisphere's column gives it. */
    private static double coordinate(
            Header header, CSVRecord row, Column column, Column hemisphere, String positive, String negative) {
        double degrees = number(header, row, column);
        if (header.place(hemisphere) < 0) {
            return degrees;
        }
        String side = cell(header, row, hemisphere);
        if (abbreviates(side, negative)) {
            return -Math.abs(degrees);
        }
        if (abbreviates(side, positive) && degrees >= 0) {
            return degrees;
        }
        throw BadInput.of(
                "%s is %s beside the %s %s. Write %s or %s, or leave the column out with --column %s=",
                BadInput.quote(header.names().get(header.place(hemisphere))),
                BadInput.quote(side),
                column.word(),
                degrees,
                positive,
                negative,
                hemisphere.word());
    }

    /** Whatever their names, columns with N or S and with E or W must not pass for notes. */
    private void refuseUnnamedHemispheres(Header header, CSVRecord row) {
        if (options.columns.containsKey(Column.NS) || options.columns.containsKey(Column.EW)) {
            return;
        }
        int northSouth = placeOfEither(header, row, Column.NS, "north", "south");
        int eastWest = placeOfEither(header, row, Column.EW, "east", "west");
        if (northSouth >= 0 && eastWest >= 0 && (header.ignores(northSouth) || header.ignores(eastWest))) {
            throw BadInput.of(
                    "%s and %s look like hemispheres. Say so with --column ns=NAME --column ew=NAME, or leave them out"
                            + " with --column ns= --column ew=",
                    BadInput.quote(header.names().get(northSouth)),
                    BadInput.quote(header.names().get(eastWest)));
        }
    }

    private static int placeOfEither(Header header, CSVRecord row, Column hemisphere, String one, String other) {
        if (header.place(hemisphere) >= 0) {
            return header.place(hemisphere);
        }
        for (int place = 0; place < Math.min(row.size(), header.names().size()); place++) {
            if ((abbreviates(row.get(place), one) || abbreviates(row.get(place), other)) && header.ignores(place)) {
                return place;
            }
        }
        return -1;
    }

    private static boolean abbreviates(String text, String word) {
        return text.equalsIgnoreCase(word) || (text.length() == 1 && word.regionMatches(true, 0, text, 0, 1));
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
        if (!column.needed && isNoValue(text)) {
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
