package io.starling.cluster.consensus;

import io.starling.cluster.env.Notes;
import io.starling.cluster.wire.Roster;

/**
 * A sole voter's note that its group has gained voters. A disk from before that time looks like a cluster of one, so
 * only something outside the disk can keep the node from leading alone.
 */
final class GrowthNote {
    private final Notes notes;
    private final Warnings warnings;
    private boolean current;

    GrowthNote(Notes notes, Warnings warnings) {
        this.notes = notes;
        this.warnings = warnings;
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

    void askToKeep(long group) {
        warnings.once("This node was once the whole cluster, and has no other seed. Keep " + place(group)
                + " when you roll its data folder back, or give it three --seeds for its next start.");
    }

    /** A group of two is down to one voter while it replaces the other's disk, and then grows again. */
    void onAlone() {
        current = false;
    }

    /** Whether the disk's roster is from before the note, which it then tells the operator. */
    boolean outdates(long group, Roster own) {
        boolean outdated = notes.read(name(group)).orElse(0) > own.getIndex();
        if (outdated) {
            warnings.once("This node's disk is from when it was the only voter, and its cluster has grown since. It"
                    + " waits for the others to call. If they are gone for good, delete " + place(group)
                    + " to go on alone from this disk.");
        }
        return outdated;
    }

    private String place(long group) {
        return notes.place(name(group));
    }

    private static String name(long group) {
        return "grown-" + Long.toHexString(group);
    }
}
