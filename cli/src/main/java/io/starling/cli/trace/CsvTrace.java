package io.starling.cli.trace;

import com.google.common.collect.Comparators;
import io.starling.api.v1.FieldValues;
import io.starling.api.v1.Tags;
import io.starling.model.BadInput;
import io.starling.model.WriteRules;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/**
 * Turns a CSV file of fixes into updates. A fix's sequence number is its time in milliseconds since 1970, so that one
 * day's file can follow another's.
 */
final class CsvTrace {
    /** What a ship's transponder sends for a heading that it does not know. */
    private static final double UNKNOWN_HEADING = 511;

    private final long latestMillis = Instant.now().plus(Duration.ofDays(1)).toEpochMilli();
    private final Map<String, Tags> tagsByCell = new HashMap<>();
    private final CsvOptions options;
    private final BadLines badLines;
    private final Consumer<String> notes;
    private final Room room;

    /** For each coordinate, the fewest decimals of those so far that have any. */
    private final Map<Column, Integer> leastDecimals = new EnumMap<>(Column.class);

    private long lastLine;

    CsvTrace(CsvOptions options, BadLines badLines, Room room, Consumer<String> notes) {
        this.options = options;
        this.badLines = badLines;
        this.room = room;
        this.notes = notes;
    }

    List<Step> read(InputFile file) throws IOException {
        Header header = Header.find(file, options);
        var rows = new CsvRows(file, header, options);
        var times = new Times(options);
        var fields = new FieldColumns(header, options);
        var widths = new RowWidths(header, options);
        var hemispheres = new UnnamedHemispheres(header);
        rows.forEach((row, line) -> {
            times.survey(header.cell(row, Column.DATE), header.cell(row, Column.TIME), line);
            hemispheres.survey(row);
            widths.survey(row);
            fields.survey(row);
            lastLine = line;
        });
        times.conclude();
        hemispheres.refuse(options);
        SpeedUnit unit = header.speedUnit(options);
        List<Step.Fix> fixes = new ArrayList<>();
        Map<String, String> ids = new HashMap<>();
        rows.forEach((row, line) -> {
            try {
                widths.check(row);
                checkNotCut(header, row, line == lastLine && !file.endsLine());
                fixes.add(fix(header, row, line, times, unit, ids, fields.read(row)));
                room.take((long) Room.STEP_BYTES + fields.bytesPerRow());
            } catch (BadInput bad) {
                badLines.found(line, bad);
            }
            room.check();
        });
        notes.accept("Read " + fixes.size() + " fixes of " + ids.size() + " objects, with " + header.describe(unit));
        long shifted = fixes.stream().filter(fix -> !fix.keepsItsTime()).count();
        if (shifted > 0) {
            notes.accept(
                    Double.isNaN(options.ttlSeconds)
                            ? "Fixes from early 1970 have no real date, so their times are shifted to the time of playing. This file has "
                                    + shifted
                            : "With --ttl old fixes would expire at once, so all times are shifted to the time of playing");
        }
        return inOrder(fixes);
    }

    /**
     * A short row that ends the file counts as cut off. Only a coordinate's decimals can show a cut within the last
     * value.
     */
    private void checkNotCut(Header header, CSVRecord row, boolean endsFile) {
        boolean isShort = row.size() < header.width();
        boolean seemsCut = false;
        Map<Column, Integer> decimals = new EnumMap<>(Column.class);
        for (Column column : List.of(Column.LAT, Column.LON)) {
            String text = header.cell(row, column);
            int count = Cells.isNumber(text) ? Cells.decimals(text) : -1;
            seemsCut |= count >= 0
                    && header.place(column) == row.size() - 1
                    && count + 1 < leastDecimals.getOrDefault(column, 0);
            if (count > 0) {
                decimals.put(column, count);
            }
        }
        if (isShort && (endsFile || seemsCut)) {
            throw BadInput.of(
                    "it has %d values, but the header has %d. Is it cut off? Give every column a value, if only an"
                            + " empty one",
                    row.size(), header.width());
        } else if (endsFile && seemsCut) {
            throw BadInput.of(
                    "the file ends at %s, which seems cut off. If it is whole, end it with a line break",
                    BadInput.quote(Cells.trim(row.get(row.size() - 1))));
        }
        decimals.forEach((column, count) -> leastDecimals.merge(column, count, Math::min));
    }

    private Step.Fix fix(
            Header header,
            CSVRecord row,
            long line,
            Times times,
            SpeedUnit unit,
            Map<String, String> ids,
            @Nullable FieldValues fields) {
        String id = text(header, row, Column.ID);
        if (Cells.isLostId(id)) {
            throw BadInput.of(
                    "the id is %s, as an export writes one that is missing or rounded. Fill it in", BadInput.quote(id));
        }
        String time = header.cell(row, Column.TIME);
        long millis = times.millis(header.cell(row, Column.DATE), time);
        if (millis > latestMillis) {
            throw BadInput.of(
                    "the time %s is in the future, and as a sequence number would block the later fixes of %s",
                    BadInput.quote(time), BadInput.quote(id));
        }
        double heading = number(header, row, Column.HEADING);
        var fix = new Step.Fix(
                millis,
                line,
                ids.getOrDefault(id, id),
                options.epoch,
                millis,
                millis,
                coordinate(header, row, Column.LON, Column.EW, "east", "west"),
                coordinate(header, row, Column.LAT, Column.NS, "north", "south"),
                unit.toMetersPerSecond(number(header, row, Column.SPEED)),
                heading == UNKNOWN_HEADING ? Double.NaN : heading,
                options.ttlSeconds,
                header.place(Column.TAGS) < 0
                        ? null
                        : tagsByCell.computeIfAbsent(text(header, row, Column.TAGS), this::tags),
                fields);
        WriteRules.check(fix.operation().write());
        room.take(ids.putIfAbsent(id, id) == null ? Room.NAME_BYTES + id.length() : 0);
        return fix;
    }

    private String text(Header header, CSVRecord row, Column column) {
        String text = header.cell(row, column);
        if (text.indexOf('\uFFFD') >= 0) {
            throw BadInput.of(
                    "the %s %s is not %s. Name the file's encoding, as in --encoding windows-1252",
                    column == Column.TAGS ? "tag" : column.word(), BadInput.quote(text), options.encoding);
        }
        return text;
    }

    private Tags tags(String cell) {
        Tags tags = Cells.isNoValue(cell) ? Tags.getDefaultInstance() : TagCells.read(cell);
        room.take(Room.NAME_BYTES * (1L + tags.getValuesCount() / 4) + 4L * cell.length());
        return tags;
    }

    /** A latitude or longitude, with the sign that its hemisphere's column gives it. */
    private static double coordinate(
            Header header, CSVRecord row, Column column, Column hemisphere, String positive, String negative) {
        double degrees = number(header, row, column);
        if (header.place(hemisphere) < 0) {
            return degrees;
        }
        String side = header.cell(row, hemisphere);
        if (Cells.abbreviates(side, negative)) {
            return -Math.abs(degrees);
        }
        if (Cells.abbreviates(side, positive) && degrees >= 0) {
            return degrees;
        }
        throw BadInput.of(
                "%s is %s beside the %s %s. Write %s or %s, or leave the column out with --column %s=",
                BadInput.quote(header.name(hemisphere)),
                BadInput.quote(side),
                column.word(),
                degrees,
                positive,
                negative,
                hemisphere.word());
    }

    /** Of two fixes with one time the later row wins, or in a file that runs backwards the earlier one. */
    private static List<Step> inOrder(List<Step.Fix> fixes) {
        if (runsBackwards(fixes)) {
            Collections.reverse(fixes);
        }
        fixes.sort(Comparator.comparingLong(Step.Fix::seq).thenComparing(Step.Fix::id));
        double startMs = fixes.isEmpty() ? 0 : fixes.get(0).atMs();
        Map<String, Long> lastSeq = new HashMap<>();
        fixes.replaceAll(fix -> fix.timed(
                fix.atMs() - startMs, lastSeq.merge(fix.id(), fix.seq(), (last, own) -> Math.max(last + 1, own))));
        return Collections.unmodifiableList(fixes);
    }

    /** By each object's own fixes, since a file may be sorted by id first, and else only if all the file does. */
    private static boolean runsBackwards(List<Step.Fix> fixes) {
        Map<String, Step.Fix> before = new HashMap<>();
        long trend = 0;
        for (Step.Fix fix : fixes) {
            Step.Fix previous = before.put(fix.id(), fix);
            trend += previous == null ? 0 : Long.signum(fix.seq() - previous.seq());
        }
        return trend != 0
                ? trend < 0
                : fixes.stream().mapToLong(Step.Fix::seq).distinct().limit(3).count() == 3
                        && Comparators.isInOrder(
                                fixes, Comparator.comparingLong(Step.Fix::seq).reversed());
    }

    private static double number(Header header, CSVRecord row, Column column) {
        String text = header.cell(row, column);
        if (Cells.isNumber(text)) {
            return Cells.number(text);
        }
        if (!column.needed && Cells.isNoValue(text)) {
            return Double.NaN;
        }
        throw BadInput.of(
                "%s is %s. Write a plain number, such as -12.5%s",
                BadInput.quote(header.name(column)),
                text.isEmpty() ? "empty" : BadInput.quote(text),
                column.needed ? "" : ", or leave the column out with --column " + column.word() + "=");
    }
}
