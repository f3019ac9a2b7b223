package io.starling.roads;

import io.starling.api.v1.Road;

/** What a query counts on a map. A <em>cost</em> is whole milliseconds or millimetres. */
public final class Metric {
    /** Above all costs. */
    public static final int FAR = Integer.MAX_VALUE;

    // More than the roundings of a snap, and the error of its plane.
    private static final double SLACK_METERS = 1;
    private static final double SLACK_FACTOR = 1.01;
    /** A tree's last ring may be so thin that its spans must go beyond what its cost covers. */
    private static final double LAST_RING_FACTOR = 1.05;

    private static final double MOST_LEG_METERS = SLACK_FACTOR * 200;
    private static final int MICROS = 1_000_000;

    public final RoadMap map;
    /** The highest cost that counts. */
    public final int most;

    final boolean timed;
    private final double metersPerCost;
    private final double legMetersPerCost;

    /** Takes a valid query's {@code road}. */
    public Metric(RoadMap map, Road road) {
        this.map = map;
        timed = road.getBy() == Road.By.SECONDS;
        most = (int) Math.round(road.getMax() * 1000);
        metersPerCost = reachPerCost(map.quickestPace());
        legMetersPerCost = reachPerCost(map.profile().legPace);
    }

    /** No {@linkplain Spans span} of any rider is above this. */
    public double mostSpan() {
        return LAST_RING_FACTOR * farthestMeters(most);
    }

    /** Whether it counts just as the other does. */
    public boolean isLike(Metric other) {
        return map.hash() == other.map.hash() && timed == other.timed && most == other.most;
    }

    /** More than any way of this cost can cover. */
    double farthestMeters(int cost) {
        return SLACK_METERS + cost * metersPerCost;
    }

    /** About what a short block costs. */
    int step() {
        return timed ? 4_000 : 30_000;
    }

    long drive(int arc, int mm) {
        return at(map.pace(arc), mm);
    }

    long leg(long snap) {
        return at(map.profile().legPace, Snap.legMm(snap));
    }

    int uTurn() {
        return timed ? map.profile().uTurnMs : 0;
    }

    /** The most that an object on the arc, or on its leg to it, covers for each unit of cost. */
    double metersPerCost(int arc) {
        return Math.max(legMetersPerCost, reachPerCost(map.pace(arc)));
    }

    /** An object that gets to a spot for this cost, at that speed and from so many millimetres before at most, is no farther from it. */
    double reachMeters(double speed, int mm, long cost) {
        double leg = cost * legMetersPerCost;
        double whole = SLACK_FACTOR / 1000 * mm + (leg < MOST_LEG_METERS ? leg : MOST_LEG_METERS);
        return SLACK_METERS + (cost * speed < whole ? cost * speed : whole);
    }

    /** The same for any cost. */
    static double reachMeters(int mm) {
        return SLACK_METERS + (SLACK_FACTOR / 1000 * mm + MOST_LEG_METERS);
    }

    private long at(int pace, int mm) {
        return timed ? ((long) mm * pace + MICROS - 1) / MICROS : mm;
    }

    private double reachPerCost(int pace) {
        return SLACK_FACTOR * (timed ? 1000.0 / pace : 0.001);
    }
}
