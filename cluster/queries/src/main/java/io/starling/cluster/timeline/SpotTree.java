package io.starling.cluster.timeline;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import io.starling.model.geo.Box;
import io.starling.model.geo.Place;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Some spots in the order of a Z curve, and the bounds of all of them, of each half, of each quarter and so on. */
final class SpotTree {
    private static final int LEAF_SPOTS = 8;

    /** To test its spots takes as long as so many looks at a node. */
    private static final int STEPS_PER_LEAF = 32;

    private static final Comparator<Spot> ALONG_THE_CURVE = (one, other) -> {
        int lonBits = one.lonE7 ^ other.lonE7;
        int latBits = one.latE7 ^ other.latE7;
        return Integer.numberOfLeadingZeros(lonBits) < Integer.numberOfLeadingZeros(latBits)
                ? Integer.compare(one.lonE7, other.lonE7)
                : Integer.compare(one.latE7, other.latE7);
    };

    final Spot[] spots;

    /** The number of the newest batch that it has spots of. */
    final long batch;

    // The children of node n are 2n and 2n + 1.
    private final Box[] bounds;
    private final long[] oldestNanos;

    private @Nullable ImmutableListMultimap<String, Spot> byId;

    /** Takes at least one. */
    SpotTree(List<Spot> some, long batch) {
        this.batch = batch;
        spots = some.toArray(Spot[]::new);
        Arrays.sort(spots, ALONG_THE_CURVE);
        bounds = new Box[4 * (spots.length / LEAF_SPOTS + 1)];
        oldestNanos = new long[bounds.length];
        build(1, 0, spots.length);
    }

    long oldestNanos() {
        return oldestNanos[1];
    }

    /** Whether a spot may lie in the box. */
    boolean reaches(Box box) {
        return reaches(1, 0, spots.length, box);
    }

    void search(Spots.Shape shape, Touch touch) {
        Set<String> ids = shape.ids();
        if (ids == null || ids.size() > spots.length) {
            search(1, 0, spots.length, shape, touch);
            return;
        }
        if (byId == null) {
            byId = Multimaps.index(Arrays.asList(spots), spot -> spot.id);
        }
        for (String id : ids) {
            byId.get(id).stream().filter(spot -> spot.until > touch.from).forEach(touch::add);
        }
    }

    private boolean reaches(int node, int from, int to, Box box) {
        int middle = (from + to) >>> 1;
        return bounds[node].overlaps(box)
                && (to - from <= LEAF_SPOTS
                        || reaches(2 * node, from, middle, box)
                        || reaches(2 * node + 1, middle, to, box));
    }

    private void search(int node, int from, int to, Spots.Shape shape, Touch touch) {
        touch.spend(1);
        if (touch.isSpent() || !bounds[node].overlaps(shape.bounds()) || !touch.mayGainBy(oldestNanos[node])) {
            return;
        } else if (to - from > LEAF_SPOTS) {
            int middle = (from + to) >>> 1;
            search(2 * node, from, middle, shape, touch);
            search(2 * node + 1, middle, to, shape, touch);
            return;
        }
        touch.spend(STEPS_PER_LEAF);
        for (int at = from; at < to; at++) {
            Spot spot = spots[at];
            if (spot.until > touch.from
                    && shape.bounds().contains(spot.lonE7, spot.latE7)
                    && shape.holds(spot, touch.effort)) {
                touch.add(spot);
            }
        }
    }

    private void build(int node, int from, int to) {
        if (to - from > LEAF_SPOTS) {
            int middle = (from + to) >>> 1;
            build(2 * node, from, middle);
            build(2 * node + 1, middle, to);
            bounds[node] = bounds[2 * node].joinedWith(bounds[2 * node + 1]);
            oldestNanos[node] = older(oldestNanos[2 * node], oldestNanos[2 * node + 1]);
            return;
        }
        long[] places = new long[to - from];
        Arrays.setAll(places, at -> Place.of(spots[from + at].lonE7, spots[from + at].latE7));
        bounds[node] = Box.around(places);
        oldestNanos[node] = spots[from].triedNanos;
        for (int at = from; at < to; at++) {
            oldestNanos[node] = older(oldestNanos[node], spots[at].triedNanos);
        }
    }

    private static long older(long oneNanos, long otherNanos) {
        return oneNanos - otherNanos < 0 ? oneNanos : otherNanos;
    }
}
