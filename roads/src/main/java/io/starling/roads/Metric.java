package io.starling.roads;

import io.starling.api.v1.Road;

/**
 * What a query counts on a map. A <em>cost</em> is whole milliseconds or millimetres.
 *
 * <p>Its <em>span</em> is more metres than any way of that cost can cover, and rises strictly with it. So ranking by spans is
 * ranking by costs, and whatever bounds a nearest query by the great circle holds for spans too. Regions and gateways
 * therefore work with the span wherever another query has its distance.
 */
public final class Metric {
    /** Above all costs. */
    public static final int FAR = Integer.MAX_VALUE;

    // More than the roundings of a snap, and the error of its plane.
    private static final double SLACK_METERS = 1;
    private static final double SLACK_FACTOR = 1.01;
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

    public double span(int cost) {
        return SLACK_METERS + cost * metersPerCost;
    }

    /** The cost that has this span. */
    public int cost(double span) {
        return (int) Math.round((span - SLACK_METERS) / metersPerCost);
    }

    /** About what a short block costs. */
    int step() {
        return timed ? 6_000 : 40_000;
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
