package io.starling.bench.city;

/** One report of one object. The caller keeps an instance and has it refilled. */
public final class Fix {
    /** Metres east and north of the city's centre. */
    double x;

    double y;

    public int lonE7;
    public int latE7;

    /** Metres a second. */
    public double speed;

    /** Degrees clockwise from north. */
    public int heading;

    /** An index into {@link Fleet#TAG_SETS}. */
    public int tagSet;

    @Override
    public String toString() {
        return "(%d, %d) at %.1f m/s heading %d with %s"
                .formatted(lonE7, latE7, speed, heading, Fleet.TAG_SETS.get(tagSet));
    }
}
