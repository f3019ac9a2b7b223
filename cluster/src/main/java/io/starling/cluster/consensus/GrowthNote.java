package io.starling.cluster.consensus;

import io.starling.cluster.env.Notes;
import io.starling.cluster.wire.Roster;

/**
 * A sole founder's note that its group has gained voters. A disk from before that time looks like a cluster of one, so
 * only something outside the disk can keep the node from leading alone.
 */
final class GrowthNote {
    private final Notes notes;
    private boolean current;

    GrowthNote(Notes notes) {
        this.notes = notes;
    }

    /** Whether the note has been written since the node started or was last alone. */
    boolean isCurrent() {
        return current;
    }

    /** The roster must be on disk, so that only a rolled-back disk is behind the note. */
    void write(long group, Roster grown) {
        notes.write(name(group), grown.getIndex());
        current = true;
    }

    /** A group of two is down to one voter while it replaces the other's disk, and then grows again. */
    void onAlone() {
        current = false;
    }

    boolean isNewerThan(long group, Roster own) {
        return notes.read(name(group)).orElse(0) > own.getIndex();
    }

    String place(long group) {
        return notes.place(name(group));
    }

    private static String name(long group) {
        return "grown-" + Long.toHexString(group);
    }
}
