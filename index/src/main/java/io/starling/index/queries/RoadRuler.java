package io.starling.index.queries;

import io.starling.model.geo.Place;
import io.starling.roads.Metric;
import io.starling.roads.Spans;
import io.starling.roads.Tree;
import org.jspecify.annotations.Nullable;

/**
 * What one nearest query by road measures objects with, whose distances are their {@linkplain Spans spans}. A search grows a
 * tree. A large one stays here, and of a small one only its chart, since it is quickly grown again.
 */
final class RoadRuler {
    /** A tree with so many is large: for the room, and for the order of the searches. */
    static final int USUAL_ARCS = 256;

    /** A smaller tree is not worth the memory that its query would otherwise use again. */
    private static final int LEAST_SHARED_ARCS = 4 * USUAL_ARCS;

    private static final int CHART_BYTES = 100;

    final Metric metric;
    final MapUsers users;

    /** No candidate is farther than this by the great circle, and no object that is can become one. */
    double radiusMeters = Double.POSITIVE_INFINITY;

    /** Whether the last search has left no object within the query's limit without a cost. */
    boolean coversLimit;

    /** Since that search, it has met an object without one. */
    boolean fellShort;

    private final Charts charts;
    private final int number;
    private @Nullable Tree tree;
    /** Whether the tree is that of the centre. */
    private boolean planted;

    /** Whether other regions may be reading the tree. */
    private boolean shared;

    private long[] lastChart = Charts.NONE;
    private long centre;
    private long chargedBytes;

    RoadRuler(Metric metric, MapUsers users, Charts charts, int number) {
        this.metric = metric;
        this.users = users;
        this.charts = charts;
        this.number = number;
        charts.add(number, metric, users);
    }

    void aim(long place) {
        if (shared && place != centre) {
            forget();
        }
        planted &= place == centre;
        centre = place;
    }

    /** Null unless it is that of the centre. */
    @Nullable
    Tree tree() {
        return planted ? tree : null;
    }

    /** Begins a search, or goes on with one. */
    Tree plant(RoadTools tools) {
        charts.set(number, Charts.NONE);
        Tree own = tree();
        Tree other = metric.map.trees.find(metric, centre);
        if (other != null && (own == null || other.isBeyond(own))) {
            own = hold(other);
            shared = true;
        } else if (own == null) {
            own = hold(tools.plant(tree, metric, Place.lon(centre), Place.lat(centre)));
        }
        planted = true;
        return own;
    }

    /** Takes what {@link #plant} gave, and returns the tree that may grow. */
    Tree unshare(Tree own) {
        return shared ? hold(own.copy()) : own;
    }

    private Tree hold(Tree next) {
        drop();
        tree = next;
        return next;
    }

    private void drop() {
        if (shared && tree != null) {
            metric.map.trees.withdraw(tree);
        }
        shared = false;
        tree = null;
    }

    /** Ends a search that has used so many rings, or none if it must be run again. */
    void rest(RoadTools tools, int rings) {
        Tree own = tree();
        charts.set(number, Charts.NONE);
        if (own == null) {
            drop();
        } else if (own.arcs() >= LEAST_SHARED_ARCS) {
            shared = true;
            metric.map.trees.offer(own);
        } else if (!isLarge()) {
            lastChart = rings == 0 ? Charts.NONE : own.keep(rings, lastChart);
            charts.set(number, lastChart);
            tools.giveBack(own);
            drop();
        }
        charge();
    }

    boolean lacksRoom() {
        if (isLarge()) {
            charge();
        }
        return users.room.spareBytes(isLarge()) < 0;
    }

    /** Whether it has measured an object as out of reach that may be within the query's limit. */
    boolean mayHaveMissed() {
        return fellShort && !coversLimit;
    }

    boolean isLarge() {
        return arcs() >= USUAL_ARCS;
    }

    int arcs() {
        return tree == null || !planted ? 0 : tree.arcs();
    }

    long bytes() {
        return chargedBytes;
    }

    void forget() {
        drop();
        lastChart = Charts.NONE;
        charts.set(number, Charts.NONE);
        charge();
    }

    void release() {
        forget();
        charts.remove(number);
        users.leave();
    }

    private void charge() {
        long bytes = (tree == null ? 0 : tree.bytes())
                + (lastChart.length == 0 ? 0 : CHART_BYTES + (long) Long.BYTES * lastChart.length);
        if (bytes != chargedBytes) {
            synchronized (users.room) { // The trees of one region may grow on several threads.
                users.room.charge(bytes - chargedBytes);
            }
            chargedBytes = bytes;
        }
    }
}
