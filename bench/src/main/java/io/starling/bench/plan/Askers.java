package io.starling.bench.plan;

/**
 * So many queries of one kind.
 *
 * @param stepSeconds how often each moves or is redrawn
 * @param stay when they are there. One that starts or ends during the run does so within {@code spreadSeconds} of that.
 */
public record Askers(
        int count, Shape shape, Wish wish, Place place, double stepSeconds, Stretch stay, double spreadSeconds) {
    /** An asker moves six times and then leaves, and another takes the seat. */
    public static final int STEPS_PER_ASKER = 7;

    /** This makes 30,000 moves and 5,000 starts a second in the rush hour. */
    public static final double RIDER_STEP_SECONDS = 240_000.0 / 35_000;

    /** Where queries are. */
    public enum Place {
        /** Like the objects that drive about. */
        TRAFFIC,
        BUSIEST_DISTRICT,
        /** With the stadium's crowd, wherever that is. */
        CROWD,
        /** On one exact point in the stadium. */
        GATE,
        /** On a pile. */
        PILE,
        /** Around an object, which it names in {@code of}. For nearest queries that do not look ahead. */
        OBJECT,
        /** Spread evenly over the first town, wherever its traffic is. */
        TOWN,
        /** Anywhere on the map. For areas, whose size is then a share of the map. */
        MAP
    }

    /** What a query asks for. Each draws its numbers from the ranges. */
    public sealed interface Shape {}

    /**
     * The k nearest.
     *
     * @param maxMeters 0 for none
     * @param excludes how many ids it leaves out, one of which is beside it
     * @param aheadSeconds the longest look-ahead; the shortest is a sixth of it
     */
    public record Nearest(int leastK, int mostK, double maxMeters, int excludes, int aheadSeconds) implements Shape {
        public static Nearest of(int leastK, int mostK) {
            return new Nearest(leastK, mostK, 0, 0, 0);
        }
    }

    /**
     * A circle or a polygon.
     *
     * @param size the radius in metres of a circle of about its area, or with {@link Place#MAP} its share of the map
     * @param corners 0 for a circle
     * @param jag how far each corner may lie in or out, as a part of the radius
     * @param stretch its length over its width
     */
    public record Area(double size, int corners, double jag, double stretch, int holes, boolean moves)
            implements Shape {
        static final Area BLOCK = polygon(80, 6, 0.1875);
        private static final double LEAST_METERS = 20;

        public static Area polygon(double size, int corners, double jag) {
            return new Area(size, corners, jag, 1, 0, false);
        }
    }

    static Askers riders(int count) {
        return new Askers(count, Nearest.of(5, 5), Wish.FREE, Place.TRAFFIC, RIDER_STEP_SECONDS, Stretch.ALWAYS, 0);
    }

    static Askers areas(int count, Area area) {
        return new Askers(count, area, Wish.ANYONE, Place.TRAFFIC, Stretch.NEVER, Stretch.ALWAYS, 0);
    }

    public Askers counting(int other) {
        return new Askers(other, shape, wish, place, stepSeconds, stay, spreadSeconds);
    }

    /** Returns none of a kind that has the same filter and smaller results. */
    public Askers cheaper() {
        if (shape instanceof Nearest near) {
            int mostK = Math.max(1, near.mostK / 10);
            return counting(0)
                    .asking(new Nearest((mostK + 1) / 2, mostK, near.maxMeters, near.excludes, near.aheadSeconds));
        }
        Area area = (Area) shape;
        double meters = Math.rint(Math.max(Area.LEAST_METERS, Math.min(100, area.size / 3)));
        return areas(0, new Area(meters, Math.min(8, area.corners), area.jag, area.stretch, area.holes, false))
                .wishing(wish);
    }

    Askers asking(Shape other) {
        return new Askers(count, other, wish, place, stepSeconds, stay, spreadSeconds);
    }

    Askers wishing(Wish other) {
        return new Askers(count, shape, other, place, stepSeconds, stay, spreadSeconds);
    }

    Askers at(Place other) {
        return new Askers(count, shape, wish, other, stepSeconds, stay, spreadSeconds);
    }

    Askers stepping(double seconds) {
        return new Askers(count, shape, wish, place, seconds, stay, spreadSeconds);
    }

    Askers staying(Stretch time, double spread) {
        return new Askers(count, shape, wish, place, stepSeconds, time, spread);
    }

    @Override
    public String toString() {
        String steps = stepSeconds >= Stretch.NEVER ? "" : ", a step every %.1f s".formatted(stepSeconds);
        return "%,d %s%s in %s%s%s".formatted(count, shape, wish, place, steps, stay);
    }
}
