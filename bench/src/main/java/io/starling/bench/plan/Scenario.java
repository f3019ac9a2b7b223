package io.starling.bench.plan;

/** What a run adds to the rush hour. {@link Scenarios} has the numbers. */
public enum Scenario {
    /** Nothing. */
    RUSH,
    /** A crowd of objects and riders converges on a few hundred metres. */
    STADIUM,
    /** Reports come several times as often during the middle third of the run. */
    OVERLOAD,
    /** Large k, rare tags, piles on one coordinate, and huge polygons. */
    AWKWARD,
    /** The nearest queries look 10 to 60 s ahead. */
    AHEAD,
    /** Free cars all but vanish from the busiest district, while riders pour in. */
    SHORTAGE,
    /** Thousands of fleets in hundreds of towns, and queries for one fleet or a rare tag at any distance. */
    FLEETS,
    /** The stadium's crowd stands in a few clumps, where few cars are free. */
    GATES,
    /** Long reports that come in step, and a backlog. */
    PULSE,
    /** Piles that leave together, many areas, and a few that cover half the city. */
    DEPOTS,
    /** Reports have four fields, of which one always changes, and half of the queries have ranges of their own. */
    BATTERIES,
    /** Stored circles and polygons, most of them small, and a reader of their events. */
    FENCES,
    /** The nearest queries rank by driving time, and the fleet obeys one-way streets. */
    ROADS,
    /** {@link #ROADS} and {@link #SHORTAGE} together. */
    ROADS_SHORTAGE,
    /** {@link #ROADS} with a hundredth as many free cars. */
    ROADS_SCARCE,
    /** Every nearest query has {@code maxAgeSeconds}. */
    AGES,
    /** An eighth of the standing nearest queries have an object as their centre. */
    ESCORTS,
    /** The seed draws every trait, and one incident. */
    MIXED
}
