package io.starling.index.queries;

import io.starling.index.objects.Motion;
import io.starling.roads.Chart;
import io.starling.roads.Metric;
import io.starling.roads.RoadMap;
import io.starling.roads.Snap;
import io.starling.roads.Snapper;
import io.starling.roads.Tree;
import org.jspecify.annotations.Nullable;

/** What one thread works with for queries by road. It holds on to the map that it has last used. */
final class RoadTools {
    private final Chart chart;
    private Snapper snapper;
    private @Nullable Tree spare;

    RoadTools(Metric first) {
        chart = new Chart(first);
        snapper = new Snapper(first.map);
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
    long snap(Metric metric, MapUsers users, long place, long motion) {
        return users.snaps.ofObject(snapperOf(metric.map), place, Motion.speedMicros(motion), Motion.headingE7(motion));
    }

    private Snapper snapperOf(RoadMap map) {
        if (snapper.map.hash() != map.hash()) {
            snapper = new Snapper(map);
        }
        return snapper;
    }
}
