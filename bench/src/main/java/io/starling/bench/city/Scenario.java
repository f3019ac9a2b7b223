package io.starling.bench.city;

/** What a run adds to the rush hour. */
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
    AHEAD
}
