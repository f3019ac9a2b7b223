package io.starling.index.queries;

import io.starling.index.objects.Motion;
import io.starling.index.store.Room;
import io.starling.model.geo.Place;
import io.starling.roads.Metric;
import io.starling.roads.Snap;
import io.starling.roads.Snapper;
import io.starling.roads.Tree;
import org.jspecify.annotations.Nullable;

/** Measures objects for one nearest query by road. What it gives as their distance is their {@linkplain Metric#span span}. */
final class RoadRuler {
    /** A tree with so many is large: for the room, and for the order of the searches. */
    static final int USUAL_ARCS = 256;

    final Metric metric;

    /** No candidate is farther than this by the great circle, and no object that is can become one. */
    double radiusMeters = Double.POSITIVE_INFINITY;

    /** Since the last search, it has met an object to which its tree does not reach yet. */
    boolean fellShort;

    private final Snapper snapper;
    private final Room room;
    private @Nullable Tree tree;
    private long centre;
    private long chargedBytes;

    RoadRuler(Metric metric, Room room) {
        this.metric = metric;
        this.room = room;
        snapper = new Snapper(metric.map);
    }

    void aim(long place) {
        if (place != centre) {
            forget();
        }
        centre = place;
    }

    Tree tree() {
        if (tree == null) {
            tree = new Tree(metric, snapper, Place.lon(centre), Place.lat(centre));
            charge(tree.bytes());
        }
        return tree;
    }

    boolean lacksRoom() {
        return room.spareBytes(isLarge()) < 0;
    }

    /** Returns how many arcs it has worked on. */
    int grow(int mostArcs) {
        int arcs = tree().grow(mostArcs);
        charge(tree().bytes());
        return arcs;
    }

    long snap(long place, long motion) {
        return snapper.ofObject(
                Place.lon(place), Place.lat(place), Motion.speedMicros(motion), Motion.headingE7(motion));
    }

    /** It is infinite for an object that the tree does not reach. */
    double meters(long place, long motion) {
        long snap = snap(place, motion);
        int cost = snap == Snap.NONE ? Metric.FAR : tree().cost(snap);
        fellShort |= snap != Snap.NONE && cost == Metric.FAR;
        return cost == Metric.FAR ? Double.POSITIVE_INFINITY : metric.span(cost);
    }

    /** Whether it has measured an object as out of reach that may be within this span. */
    boolean mayHaveMissed(double meters) {
        return fellShort && metric.span(tree().known()) < meters;
    }

    boolean isLarge() {
        return arcs() >= USUAL_ARCS;
    }

    int arcs() {
        return tree == null ? 0 : tree.arcs();
    }

    long bytes() {
        return chargedBytes;
    }

    void forget() {
        tree = null;
        charge(0);
    }

    private void charge(long bytes) {
        synchronized (room) { // The trees of one region may grow on several threads.
            room.charge(bytes - chargedBytes);
        }
        chargedBytes = bytes;
    }
}
