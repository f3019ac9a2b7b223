package io.starling.cli.trace;

import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Pattern;

/** A unit of speed, and how a column's name, as {@link Column#plain} gives it, says so. */
enum SpeedUnit {
    MPS("m/s", 1, "speedms|.*mps"),
    KMH("km/h", 1000 / 3600.0, ".*(kmh|kph|kmph|kmhr)"),
    MPH("mph", 1609.344 / 3600, ".*mph"),
    KNOTS("knots", 1852 / 3600.0, "sog|.*(knots?|kn|kts?)");

    /** What a ship's transponder sends for a speed that it does not know. */
    private static final double UNKNOWN_KNOTS = 102.3;

    final String symbol;
    private final double metersPerSecond;
    private final Pattern columnNames;

    SpeedUnit(String symbol, double metersPerSecond, String columnNames) {
        this.symbol = symbol;
        this.metersPerSecond = metersPerSecond;
        this.columnNames = Pattern.compile(columnNames);
    }

    static Optional<SpeedUnit> namedBy(String column) {
        return Arrays.stream(values())
                .filter(unit -> unit.columnNames.matcher(Column.plain(column)).matches())
                .findFirst();
    }

    /** A negative speed stays as it is, since -1 means unknown in any unit. */
    double toMetersPerSecond(double speed) {
        if (this == KNOTS && speed == UNKNOWN_KNOTS) {
            return Double.NaN;
        }
        return this == MPS || speed < 0 ? speed : Math.rint(speed * metersPerSecond * 1e6) / 1e6;
    }
}
