package io.starling.cli.trace;

import java.lang.reflect.Field;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;

/** What a CSV file cannot say of itself. */
public final class CsvOptions {
    @Option(
            names = "--column",
            paramLabel = "WHAT=NAME",
            description =
                    "The column for id, time, date, lat, lon, ns, ew, speed, heading or tags, as in --column id=Plate.")
    Map<Column, String> columns = new EnumMap<>(Column.class);

    @Option(
            names = "--field",
            paramLabel = "[FIELD=]NAME",
            description =
                    "A column of numbers to send as a field, as in --field seats or --field battery=SoC. May be repeated.")
    List<String> fields = new ArrayList<>();

    @Option(
            names = "--header",
            paramLabel = "NAME",
            split = ",",
            description = "For a file with no header: a name for each column in order, as in --header id,time,lon,lat.")
    List<String> header = new ArrayList<>();

    @Option(
            names = "--short-rows",
            description = "For a file that leaves out the empty values at a row's end. Otherwise such a row is bad.")
    boolean shortRows;

    @Option(names = "--date-order", paramLabel = "dmy|mdy", description = "For dates such as 01/02/2024.")
    Times.@Nullable Order dateOrder;

    @Option(
            names = "--time-format",
            paramLabel = "FORMAT",
            description = "A pattern such as 'dd.MM.yy HH:mm', or for numbers: seconds, millis, micros or excel.")
    @Nullable
    String timeFormat;

    @Option(names = "--zone", paramLabel = "ZONE", description = "For times without an offset. Default: UTC.")
    @Nullable
    ZoneId zone;

    @Option(
            names = "--speed-unit",
            paramLabel = "mps|kmh|mph|knots",
            description = "Of the speed column. Default: what its name says, or mps. Traccar and ships give knots.")
    @Nullable
    SpeedUnit speedUnit;

    @Option(names = "--encoding", paramLabel = "NAME", description = "Without a byte order mark. Default: UTF-8.")
    Charset encoding = StandardCharsets.UTF_8;

    @Option(names = "--epoch", paramLabel = "N", description = "The reports' epoch. Raise it to play a file again.")
    long epoch;

    @Option(
            names = "--ttl",
            paramLabel = "SECONDS",
            description = "Each report's expiry. Fixes then get the time of playing. Default: none.")
    double ttlSeconds = Double.NaN;

    /** The names of those that the user gave. */
    List<String> given = List.of();

    public void noteGiven(ParseResult parsed) {
        given = parsed.matchedOptionsSet().stream()
                .filter(option ->
                        option.userObject() instanceof Field field && field.getDeclaringClass() == CsvOptions.class)
                .map(OptionSpec::longestName)
                .toList();
    }
}
