package io.starling.cli.maps;

import io.starling.api.v1.Road;
import io.starling.model.ObjectState;
import io.starling.model.geo.Degrees;
import io.starling.roads.Metric;
import io.starling.roads.RoadMap;
import io.starling.roads.Snap;
import io.starling.roads.Snapper;
import io.starling.roads.Tree;

/** What one trip costs on a map. */
record Trips(RoadMap map, Road.By by) {
    /** Infinite if there is no way within the highest {@code max}. */
    double cost(double fromLon, double fromLat, double toLon, double toLat) {
        return cost(fromLon, fromLat, ObjectState.NO_HEADING, toLon, toLat);
    }

    double cost(double fromLon, double fromLat, int headingE7, double toLon, double toLat) {
        var snapper = new Snapper(map);
        var metric = new Metric(
                map,
                Road.newBuilder()
                        .setBy(by)
                        .setMax(by == Road.By.SECONDS ? 1_800 : 30_000)
                        .build());
        var tree = new Tree(metric, snapper, Degrees.toE7(toLon), Degrees.toE7(toLat));
        long snap = snapper.ofObject(Degrees.toE7(fromLon), Degrees.toE7(fromLat), 10_000_000, headingE7);
        while (snap != Snap.NONE && tree.known() < metric.most) {
            tree.grow(1_000);
            if (tree.cost(snap) != Metric.FAR) {
                return tree.cost(snap) / 1000.0;
            }
        }
        return Double.POSITIVE_INFINITY;
    }
}
