package io.starling.index.queries;

import io.starling.index.objects.Motion;
import io.starling.model.geo.Place;
import io.starling.roads.Metric;
import io.starling.roads.Snap;
import io.starling.roads.Snapper;
import io.starling.roads.Spans;
import io.starling.roads.Tree;
import org.jspecify.annotations.Nullable;

/**
 * Measures objects for one nearest query by road. What it gives as their distance is their {@linkplain Spans span}. Each call
 * takes the snapper of its thread.
 */
final class RoadRuler {
    /** A tree with so many is large: for the room, and for the order of the searches. */
    static final int USUAL_ARCS = 256;

    static final int FETCH_STEPS = 3;

    final Metric metric;

    /** No candidate is farther than this by the great circle, and no object that is can become one. */
    double radiusMeters = Double.POSITIVE_INFINITY;

    /** Since the last search, it has met an object to which its tree does not reach yet. */
    boolean fellShort;

    private final MapUsers users;
    private @Nullable Tree tree;
    /** Whether the tree is that of the centre. */
    private boolean planted;

    private long centre;
    private long chargedBytes;

    RoadRuler(Metric metric, MapUsers users) {
        this.metric = metric;
        this.users = users;
    }

    void aim(long place) {
        planted &= place == centre;
        centre = place;
    }

    Tree tree(Snapper snapper) {
        if (tree == null) {
            tree = new Tree(metric, snapper, Place.lon(centre), Place.lat(centre));
            charge(tree.bytes());
        } else if (!planted) {
            tree.replant(snapper, Place.lon(centre), Place.lat(centre));
            charge(tree.bytes());
        }
        planted = true;
        return tree;
    }

    boolean lacksRoom() {
        return users.room.spareBytes(isLarge()) < 0;
    }

    /** Returns how many arcs it has worked on. */
    int grow(Tree own, int mostArcs) {
        int arcs = own.grow(mostArcs);
        charge(own.bytes());
        return arcs;
    }

    long snap(Snapper snapper, long place, long motion) {
        return users.snaps.ofObject(snapper, place, Motion.speedMicros(motion), Motion.headingE7(motion));
    }

    /** Reads one step further on the way to an object's cost, and returns anything. */
    long fetch(int step, long place) {
        if (step == 0) {
            return centre;
        }
        return tree == null ? 0 : step == 1 ? tree.known() + fetchSnap(place) : tree.fetch();
    }

    long fetchSnap(long place) {
        return users.snaps.fetch(place);
    }

    /** It is infinite for an object that the tree does not reach. */
    double meters(Snapper snapper, long place, long motion) {
        long snap = snap(snapper, place, motion);
        if (snap == Snap.NONE) {
            return Double.POSITIVE_INFINITY;
        }
        Tree own = tree(snapper);
        int cost = own.cost(snap);
        fellShort |= cost == Metric.FAR;
        return cost == Metric.FAR ? Double.POSITIVE_INFINITY : own.span(cost);
    }

    /** Whether it has measured an object as out of reach that may be within this span. */
    boolean mayHaveMissed(double meters) {
        return fellShort && tree != null && !tree.covers(meters);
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
        tree = null;
        charge(0);
    }

    void release() {
        forget();
        users.leave();
    }

    private void charge(long bytes) {
        if (bytes != chargedBytes) {
            synchronized (users.room) { // The trees of one region may grow on several threads.
                users.room.charge(bytes - chargedBytes);
            }
            chargedBytes = bytes;
        }
    }
}
