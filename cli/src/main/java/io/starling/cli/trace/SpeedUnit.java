package io.starling.cli.trace;

import io.starling.model.BadInput;
import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Pattern;

/** A unit of speed, and how a column's name, as {@link Column#plain} gives it, says so. */
enum SpeedUnit {
    KMH("km/h", 1000 / 3600.0, "kmh|kph|kmph|kmhr|kmu$|kmperh(ou)?r?|kilomet(er|re)s?(per)?h(ou)?r?"),
    MPH("mph", 1609.344 / 3600, "mph|mih$|miles?(per)?h(ou)?r?"),
    KNOTS("knots", 1852 / 3600.0, "knots?|^sog$|(kn|kts?)$"),
    MPS("m/s", 1, "mps|(?<=^speed)ms$|(?<![ckm])mpersec(ond)?|met(er|re)s?(per)?sec(ond)?");

    private static final Pattern OTHER_UNITS = Pattern.compile("(cmp?s|mmp?s|ft?ps|fts|km(p|per)?s|persec(ond)?)$");

    /** What a name may say beside its unit, and still mean the object's speed. */
    private static final Pattern PLAIN = Pattern.compile("(speed|sog|overground|gps|in)*");

    private static final Pattern NOT_THE_SPEED = Pattern.compile("limit|acc|err|max|min|avg|mean|vert|wind");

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
                .filter(unit -> unit.columnNames.matcher(Column.plain(column)).find())
                .findFirst();
    }

    /** The unit of the speed's column, which is metres a second unless its name says otherwise. */
    static SpeedUnit of(String column) {
        SpeedUnit unit = namedBy(column).orElse(MPS);
        String plain = Column.plain(column);
        if (unit == MPS
                && !plain.matches(".*((?<!centi|milli|kilo)met(er|re)|(?<![ckm])mpersec).*")
                && OTHER_UNITS.matcher(plain).find()) {
            throw BadInput.of(
                    "%s is in none of the units mps, kmh, mph and knots. Convert it, or leave it out with --column speed=",
                    BadInput.quote(column));
        }
        return unit;
    }

    /** Whether the name says speed and a unit, and nothing more. */
    static boolean namesPlainSpeed(String column) {
        return mayNameSpeed(column)
                && namedBy(column)
                        .map(unit ->
                                unit.columnNames.matcher(Column.plain(column)).replaceFirst(""))
                        .filter(PLAIN.asMatchPredicate())
                        .isPresent();
    }

    static boolean mayNameSpeed(String column) {
        String plain = Column.plain(column);
        return plain.matches("(speed|sog).*")
                && !NOT_THE_SPEED.matcher(plain).find()
                && namedBy(column).isPresent();
    }

    /** A negative speed stays as it is, since -1 means unknown in any unit. */
    double toMetersPerSecond(double speed) {
        if (this == KNOTS && speed == UNKNOWN_KNOTS) {
            return Double.NaN;
        }
        return this == MPS || speed < 0 ? speed : Math.rint(speed * metersPerSecond * 1e6) / 1e6;
    }
}
