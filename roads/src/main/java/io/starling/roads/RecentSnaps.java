package io.starling.roads;

import io.starling.model.geo.Place;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Remembers where objects have lately joined one map's roads, since many queries measure the same object. An entry is found by a
 * number of the object, so that a report replaces that object's snap and no other's. It counts only for the same place and heading,
 * so none is ever outdated.
 *
 * <p>Threads share it without a lock. Place and heading are stored mixed with the snap, so that the words of two entries do not
 * pass for one.
 */
public final class RecentSnaps {
    private static final int WORDS = 3;

    private final long[] words;
    private final int mask;

    /** Takes a power of two. */
    public RecentSnaps(int entries) {
        words = new long[WORDS * entries];
        mask = entries - 1;
    }

    public int entries() {
        return mask + 1;
    }

    public long bytes() {
        return (long) Long.BYTES * words.length;
    }

    /** Reads the object's entry into the processor's cache, and returns anything. */
    public long fetch(int object) {
        return words[entryOf(object)] + words[entryOf(object) + WORDS - 1];
    }

    /** The same for the road that the entry names. */
    public long fetchRoad(int object, RoadMap map) {
        long snap = words[entryOf(object)];
        return snap == Snap.NONE ? 0 : map.edgeOf(Snap.segment(snap));
    }

    private int entryOf(int object) {
        return WORDS * (object & mask);
    }

    /** As {@link Snapper#ofObject}. */
    public long ofObject(Snapper snapper, int object, long place, int speedMicros, int headingE7) {
        // An entry that was never written has no such bit.
        long heading =
                1L << Integer.SIZE | Integer.toUnsignedLong(Snapper.heading(snapper.map, speedMicros, headingE7));
        int at = entryOf(object);
        long snap = words[at];
        long mixed = HashCommon.murmurHash3(snap);
        if ((words[at + 1] ^ mixed) == place && (words[at + 2] ^ mixed) == heading) {
            return snap;
        }
        snap = snapper.ofObject(Place.lon(place), Place.lat(place), speedMicros, headingE7);
        mixed = HashCommon.murmurHash3(snap);
        words[at] = snap;
        words[at + 1] = place ^ mixed;
        words[at + 2] = heading ^ mixed;
        return snap;
    }
}
