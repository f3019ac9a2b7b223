package io.starling.cluster.queries.roads;

import io.starling.roads.Spans;

/**
 * What a result by road rests on.
 *
 * @param name of the map, as the caller gave it
 * @param hash of the map that the name stood for then
 */
record Basis(String name, long hash, boolean timed, boolean offRoad) {
    /** In seconds or metres. */
    static double cost(double span) {
        return Spans.cost(span) / 1000.0;
    }
}
