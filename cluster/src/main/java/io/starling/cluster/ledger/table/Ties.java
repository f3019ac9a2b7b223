package io.starling.cluster.ledger.table;

import io.starling.api.v1.StoredTies;

/**
 * The versions under which one object has turned away a second, different write. Once a newer report is stored, a retry of
 * that write would pass for one that is merely late.
 *
 * @param below has bit <i>n</i> for the seq that is <i>n</i> + 1 below the newest
 * @param floor the newest that has fallen out of those bits. It stands for all versions up to it.
 */
record Ties(Version newest, long below, Version floor) {
    static final Ties NONE = new Ties(Version.NONE, 0, Version.NONE);

    /** This is part of the disk format. */
    private static final int BITS = 62;

    static Ties of(StoredTies stored) {
        return new Ties(Version.of(stored.getNewest()), stored.getBelow(), Version.of(stored.getFloor()));
    }

    StoredTies stored() {
        return StoredTies.newBuilder()
                .setNewest(newest.stored())
                .setBelow(below)
                .setFloor(floor.stored())
                .build();
    }

    boolean has(Version version) {
        return version.equals(newest) || (below & bitOf(version)) != 0 || !version.isAfter(floor);
    }

    Ties with(Version version) {
        if (has(version)) {
            return this;
        } else if (version.isAfter(newest)) {
            return new Ties(version, 0, Version.NONE).with(this);
        }
        return bitOf(version) == 0 ? new Ties(newest, below, version) : new Ties(newest, below | bitOf(version), floor);
    }

    Ties with(Ties other) {
        Ties all = with(other.newest);
        for (int bit = 0; bit < Math.min(BITS, other.newest.seq()); bit++) {
            if ((other.below >>> bit & 1) != 0) {
                all = all.with(new Version(other.newest.epoch(), other.newest.seq() - 1 - bit));
            }
        }
        return new Ties(all.newest, all.below, all.floor.max(other.floor));
    }

    private long bitOf(Version version) {
        boolean near = version.epoch() == newest.epoch()
                && version.seq() < newest.seq()
                && version.seq() >= newest.seq() - BITS;
        return near ? 1L << (newest.seq() - 1 - version.seq()) : 0;
    }
}
