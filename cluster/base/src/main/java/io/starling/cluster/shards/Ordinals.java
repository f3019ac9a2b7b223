package io.starling.cluster.shards;

import io.starling.api.v1.StoredVisit;

/**
 * Visits of one snapshot are ordered as their events: by shard, and then by place. In another space an id has another shard, so
 * the ordinal of a restored visit may also name the one in which it began. This is part of the disk format.
 */
public final class Ordinals {
    private static final int PLACES = 1 << 20;
    private static final int MOVED = PLACES * Shards.COUNT;

    private Ordinals() {}

    public static int movedFrom(int shard, int place) {
        return MOVED + shard * PLACES + (int) Math.min(Integer.toUnsignedLong(place), PLACES - 1);
    }

    /** Takes the shard that has the visit now. */
    public static int firstShard(int ordinal, int shard) {
        return ordinal < MOVED ? shard : (ordinal - MOVED) / PLACES;
    }

    /** Likewise, for a backup. */
    public static void spellOut(StoredVisit.Builder visit, int shard) {
        visit.setShard(firstShard(visit.getOrdinal(), shard)).setOrdinal(place(visit.getOrdinal()));
    }

    public static int place(int ordinal) {
        return ordinal < MOVED ? ordinal : ordinal % PLACES;
    }
}
