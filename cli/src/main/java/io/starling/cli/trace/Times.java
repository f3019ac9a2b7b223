package io.starling.cli.trace;

import io.starling.model.BadInput;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the times of one file, however they are spelt. It looks at all of them first, since only the whole file can show
 * whether the day or the month comes first. Where it cannot, this asks instead of guessing.
 */
final class Times {
    /** Whether the day or the month comes first. */
    enum Order {
        DMY,
        MDY
    }

    private static final Pattern NUMBER = Pattern.compile("\\d{1,19}([.,]\\d{1,12})?");
    private static final Pattern EITHER_ORDER = Pattern.compile("(\\d\\d?)[-/.](\\d\\d?)[-/.]\\d{4}\\D");

    /** What spellings differ in and meanings do not: commas, runs of spaces, and a day's "st" or "th". */
    private static final Pattern SPACING = Pattern.compile("(?<=\\d)(st|nd|rd|th),?\\h+|,?\\h+(at\\h+)?");

    private static final List<String> PLAIN_DATES = List.of(
            "uuuu-M-d",
            "uuuu/M/d",
            "uuuu.M.d",
            "[EEEE ][EEE ]d [MMMM][MMM] uuuu",
            "[EEEE ][EEE ][MMMM][MMM] d uuuu",
            "d-MMM-uuuu",
            "d/MMM/uuuu");

    private static final Map<String, BigDecimal> MILLIS_PER_UNIT = Map.of(
            "seconds", new BigDecimal(1000),
            "millis", BigDecimal.ONE,
            "micros", new BigDecimal("0.001"),
            "excel", new BigDecimal(86_400_000));

    private static final long DAY_MILLIS = 86_400_000;

    /** A spreadsheet's day 0 is 1899-12-30. */
    private static final long EXCEL_START_MILLIS = -25_569 * DAY_MILLIS;

    /** In 2001. Beside a date, a number that gives an earlier time counts from midnight, and not from 1970. */
    private static final long LEAST_MILLIS_BESIDE_DATE = 1_000_000_000_000L;

    private static final List<DateTimeFormatter> ZONE_NAMES = Stream.of("z", "zzzz", "v", "vvvv")
            .map(letters -> DateTimeFormatter.ofPattern(letters, Locale.US))
            .toList();

    private final CsvOptions options;
    private final @Nullable DateTimeFormatter given;
    private final List<DateTimeFormatter> spellings = new ArrayList<>();
    private @Nullable String ambiguous;
    private @Nullable String dayFirst;
    private @Nullable String monthFirst;
    private @Nullable Boolean offsetsGiven;

    Times(CsvOptions options) {
        this.options = options;
        String format = options.timeFormat;
        given = format == null || MILLIS_PER_UNIT.containsKey(format) ? null : given(format);
    }

    void survey(String dateCell, String timeCell, long line) {
        String text = joined(dateCell, timeCell);
        Matcher date = EITHER_ORDER.matcher(text);
        if (!date.lookingAt()) {
            return;
        }
        int first = Integer.parseInt(date.group(1));
        int second = Integer.parseInt(date.group(2));
        if (first > 12 && second <= 12 && dayFirst == null) {
            dayFirst = where(text, line);
        } else if (second > 12 && first <= 12 && monthFirst == null) {
            monthFirst = where(text, line);
        } else if (first <= 12 && second <= 12 && first != second && ambiguous == null) {
            ambiguous = where(text, line);
        }
    }

    /** Chooses the spellings to read, once every time has been surveyed. */
    void conclude() {
        if (options.timeFormat != null) {
            if (given != null) {
                spellings.add(given);
            }
            return;
        }
        PLAIN_DATES.forEach(this::addSpellings);
        String order = order() == Order.DMY ? "d/M/uuuu" : "M/d/uuuu";
        List.of('/', '.', '-').forEach(sign -> addSpellings(order.replace('/', sign)));
        spellings.add(finish(start("").appendValue(ChronoField.YEAR, 4).appendPattern("MMdd['T'][ ]HHmmss")));
    }

    /** Milliseconds since 1970. The date is empty unless it has a column of its own. */
    long millis(String date, String time) {
        String text = joined(date, time);
        boolean counts =
                given == null && !date.isEmpty() && NUMBER.matcher(text).matches();
        if (counts && ((options.timeFormat == null && text.length() < 10) || millis(text) < LEAST_MILLIS_BESIDE_DATE)) {
            throw besideDate(date, time);
        }
        long millis = millis(text);
        if (!date.isEmpty() && text.equals(time) && millis < DAY_MILLIS) {
            throw besideDate(date, time); // An export has put a dummy date before a time of day.
        }
        return millis;
    }

    private String joined(String date, String time) {
        int colon = time.indexOf(':');
        boolean isTimeOfDay = colon == 1 || colon == 2 || (given != null && parse(given, time) == null);
        return isTimeOfDay && !date.isEmpty() ? date + " " + time : time;
    }

    private static BadInput besideDate(String date, String time) {
        return BadInput.of(
                "cannot read %s as a time on the date %s. Write it like 08:30:00, give the pattern of both as in"
                        + " --time-format 'yyyy-MM-dd HHmmss', or leave the date out with --column date=",
                BadInput.quote(time), BadInput.quote(date));
    }

    private long millis(String text) {
        if (text.isEmpty()) {
            throw new BadInput("the time is empty. Fill it in, or take out a row that is no fix, such as a total");
        }
        String unit = options.timeFormat != null ? options.timeFormat : unitOf(text);
        BigDecimal millisPerUnit = MILLIS_PER_UNIT.get(unit);
        if (millisPerUnit != null && NUMBER.matcher(text).matches()) {
            long millis = new BigDecimal(text.replace(',', '.'))
                    .multiply(millisPerUnit)
                    .min(BigDecimal.valueOf(1L << 53))
                    .setScale(0, RoundingMode.HALF_UP)
                    .longValue();
            if (!unit.equals("excel")) {
                return millis;
            }
            return inZone(LocalDateTime.ofInstant(Instant.ofEpochMilli(millis + EXCEL_START_MILLIS), ZoneOffset.UTC));
        }
        String spaced =
                options.timeFormat != null ? text : SPACING.matcher(text).replaceAll(" ");
        for (int tried = 0; tried < spellings.size(); tried++) {
            TemporalAccessor time = parse(spellings.get(tried), spaced);
            if (time != null) {
                // The next row is most likely spelt the same, and a failed attempt is slow.
                Collections.swap(spellings, 0, tried);
                return millis(time, text);
            }
        }
        String fix = NUMBER.matcher(text).matches()
                ? "Say what it counts with --time-format seconds, millis, micros or excel"
                : "Write it like 2024-02-01T08:30:00Z, or give its pattern, as in --time-format 'dd/MM/yy HH:mm'";
        throw BadInput.of("cannot read %s as a date and time. %s", BadInput.quote(text), fix);
    }

    private Order order() {
        if (options.dateOrder != null) {
            return options.dateOrder;
        }
        if (dayFirst != null && monthFirst != null) {
            throw BadInput.of(
                    "%s has the day first, but %s has the month first. Write all dates alike", dayFirst, monthFirst);
        }
        if (dayFirst == null && monthFirst == null && ambiguous != null) {
            throw BadInput.of(
                    "%s could have the day or the month first. Say which with --date-order dmy or mdy", ambiguous);
        }
        return monthFirst != null ? Order.MDY : Order.DMY;
    }

    private long millis(TemporalAccessor time, String text) {
        boolean hasOffset = time.query(TemporalQueries.zone()) != null;
        if (offsetsGiven != null && offsetsGiven != hasOffset && options.zone == null) {
            throw BadInput.of(
                    "%s has %s offset from UTC, unlike the times before it. Give the zone of those without one, as in"
                            + " --zone Europe/Berlin",
                    BadInput.quote(text), hasOffset ? "an" : "no");
        }
        offsetsGiven = hasOffset;
        LocalDateTime local = LocalDateTime.from(time);
        ZoneOffset offset = time.query(TemporalQueries.offset());
        ZoneId zone = time.query(TemporalQueries.zone());
        if (zone == null) {
            return inZone(local);
        } else if (offset != null) {
            return local.toInstant(offset).toEpochMilli();
        } else if (zone.getId().matches(".*[/+-].*|Z") && text.contains(zone.getId())) {
            return inZone(local, zone);
        }
        return inNamedZone(local, text);
    }

    /** A name such as CST or IST stands for several zones, so it must be one of the names of the user's zone. */
    private long inNamedZone(LocalDateTime time, String text) {
        List<ZonedDateTime> readings = Stream.of(options.zone, ZoneId.of("UTC"), ZoneId.of("GMT"))
                .filter(Objects::nonNull)
                .flatMap(zone -> zone.getRules().getValidOffsets(time).stream()
                        .map(offset -> ZonedDateTime.ofStrict(time, offset, zone)))
                .filter(reading -> ZONE_NAMES.stream().anyMatch(name -> hasWord(text, name.format(reading))))
                .toList();
        if (readings.stream().map(ZonedDateTime::toInstant).distinct().count() != 1) {
            throw BadInput.of(
                    "the zone's name in %s may mean several offsets. Give the zone that has this name at that time, as"
                            + " in --zone America/New_York, or write the offset",
                    BadInput.quote(text));
        }
        return readings.get(0).toInstant().toEpochMilli();
    }

    private static boolean hasWord(String text, String word) {
        return Pattern.compile("(?i)(?<![a-z])" + Pattern.quote(word) + "(?![a-z])")
                .matcher(text)
                .find();
    }

    private long inZone(LocalDateTime time) {
        return inZone(time, Objects.requireNonNullElse(options.zone, ZoneOffset.UTC));
    }

    private static long inZone(LocalDateTime time, ZoneId zone) {
        List<ZoneOffset> offsets = zone.getRules().getValidOffsets(time);
        if (offsets.size() != 1) {
            throw BadInput.of(
                    "%s happens %s in %s, as the clocks change. Write its offset from UTC",
                    time, offsets.isEmpty() ? "never" : "twice", zone);
        }
        return time.toInstant(offsets.get(0)).toEpochMilli();
    }

    /** The unit in which a number is a time from 1973 to 2286, or empty. There is at most one. */
    private static String unitOf(String text) {
        if (!NUMBER.matcher(text).matches()) {
            return "";
        }
        return switch (text.split("[.,]", -1)[0].length()) {
            case 9, 10 -> "seconds";
            case 13 -> "millis";
            case 16 -> "micros";
            default -> "";
        };
    }

    private static @Nullable TemporalAccessor parse(DateTimeFormatter spelling, String text) {
        try {
            TemporalAccessor time = spelling.parse(text);
            boolean whole = time.isSupported(ChronoField.EPOCH_DAY) && time.isSupported(ChronoField.NANO_OF_DAY);
            return whole && Math.abs(time.get(ChronoField.YEAR)) <= 9999 ? time : null;
        } catch (DateTimeException notThisSpelling) {
            return null;
        }
    }

    private void addSpellings(String date) {
        spellings.add(finish(fraction(start(date + "['T'][ ]H:mm[:ss]"))));
        spellings.add(finish(fraction(start(date + " h:mm[:ss]")).appendPattern("[ ]a")));
    }

    private static DateTimeFormatterBuilder start(String pattern) {
        return new DateTimeFormatterBuilder().parseCaseInsensitive().appendPattern(pattern);
    }

    private static DateTimeFormatterBuilder fraction(DateTimeFormatterBuilder time) {
        return time.optionalStart()
                .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, true)
                .optionalEnd();
    }

    /** Adds the offset. Names such as CST or IST stand for several zones each, so only UTC and GMT are read. */
    private static DateTimeFormatter finish(DateTimeFormatterBuilder time) {
        return time.appendPattern("[ ][XXX][XX][X]")
                .optionalStart()
                .appendOffset("+HH:MM", "UTC")
                .optionalEnd()
                .optionalStart()
                .appendOffset("+HH:MM", "GMT")
                .optionalEnd()
                .toFormatter(Locale.US)
                .withResolverStyle(ResolverStyle.STRICT);
    }

    private static DateTimeFormatter given(String pattern) {
        try {
            // Strict reading needs an era beside 'y'. Without it, February 30 would pass as the 28th.
            return start(pattern)
                    .parseDefaulting(ChronoField.ERA, 1)
                    .toFormatter(Locale.US)
                    .withResolverStyle(ResolverStyle.STRICT);
        } catch (IllegalArgumentException e) {
            throw BadInput.of(
                    "--time-format %s is no pattern: %s", BadInput.quote(pattern), String.valueOf(e.getMessage()));
        }
    }

    private static String where(String text, long line) {
        return BadInput.quote(text) + " on line " + line;
    }
}
