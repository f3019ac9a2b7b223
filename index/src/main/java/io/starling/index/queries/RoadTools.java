package io.starling.index.queries;

import io.starling.index.objects.Motion;
import io.starling.model.geo.Place;
import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;
import io.starling.roads.Chart;
import io.starling.roads.Metric;
import io.starling.roads.RoadMap;
import io.starling.roads.Snap;
import io.starling.roads.Snapper;
import io.starling.roads.Tree;
import org.jspecify.annotations.Nullable;

/** What one thread works with for queries by road. It holds on to the map that it has last used. */
final class RoadTools {
    private static final double SMALL_RADIANS = 0.01;
    /** The sine of a small angle is over this share of it. */
    private static final double SMALL_SINE = 0.9999;

    private final Chart chart;
    private Snapper snapper;
    private @Nullable Tree spare;

    RoadTools(Metric first) {
        chart = new Chart(first);
        snapper = new Snapper(first.map);
    }

    /** At most the great circle, and nearly that within a town. It takes a fraction of the time. */
    static double leastMeters(long centre, double cosLat, long place) {
        double north = Math.abs((double) Place.lat(place) - Place.lat(centre)) * Trig.RADIANS_PER_E7;
        double east = Math.abs((double) Place.lon(place) - Place.lon(centre)) * Trig.RADIANS_PER_E7;
        if (north + east > SMALL_RADIANS) {
            return Sphere.meters(Place.lon(centre), Place.lat(centre), cosLat, Place.lon(place), Place.lat(place));
        }
        // The haversine, in which the place's cosine is at most so much below the centre's.
        return SMALL_SINE
                * Sphere.RADIUS_METERS
                * Math.sqrt(north * north + cosLat * Math.max(0, cosLat - north) * east * east);
    }

    /** Uses the old tree's memory, or else its own. */
    Tree plant(@Nullable Tree old, Metric metric, int lonE7, int latE7) {
        Tree tree = old == null ? spare : old;
        spare = old == null ? null : spare;
        if (tree == null) {
            return new Tree(metric, snapperOf(metric.map), lonE7, latE7);
        }
        tree.replant(metric, snapperOf(metric.map), lonE7, latE7);
        return tree;
    }

    void giveBack(Tree tree) {
        spare = tree;
    }

    /** It is valid until the next call. */
    Chart open(Metric metric, long[] kept) {
        return chart.open(metric, kept);
    }

    /** Returns a {@link Snap}. */
    long snap(MapUsers users, int slot, long place, long motion) {
        return users.snaps.ofObject(
                snapperOf(users.metric.map), slot, place, Motion.speedMicros(motion), Motion.headingE7(motion));
    }

    private Snapper snapperOf(RoadMap map) {
        if (snapper.map.hash() != map.hash()) {
            snapper = new Snapper(map);
        }
        return snapper;
    }
}
