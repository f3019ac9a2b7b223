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

    private static final int MICROS = 1_000_000;

    public final RoadMap map;
    /** The highest cost that counts. */
    public final int most;

    private final boolean timed;
    private final double metersPerCost;

    /** Takes a valid query's {@code road}. */
    public Metric(RoadMap map, Road road) {
        this.map = map;
        timed = road.getBy() == Road.By.SECONDS;
        most = (int) Math.round(road.getMax() * 1000);
        metersPerCost = reachPerCost(map.quickestPace());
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

    /** About what a few houses cost. */
    int step() {
        return timed ? 2_000 : 15_000;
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

    /** An object that gets to a spot on the arc for this cost, from so many millimetres before at most, is no farther from it. */
    double reachMeters(int arc, int mm, long cost) {
        double legPerCost = reachPerCost(map.profile().legPace);
        double drivePerCost = reachPerCost(map.pace(arc));
        double leg = Math.min(cost * legPerCost, SLACK_FACTOR * 200);
        return SLACK_METERS + Math.min(cost * Math.max(legPerCost, drivePerCost), SLACK_FACTOR * mm / 1000 + leg);
    }

    private long at(int pace, int mm) {
        return timed ? ((long) mm * pace + MICROS - 1) / MICROS : mm;
    }

    private double reachPerCost(int pace) {
        return SLACK_FACTOR * (timed ? 1000.0 / pace : 0.001);
    }
}
