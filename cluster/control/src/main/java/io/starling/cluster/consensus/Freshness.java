package io.starling.cluster.consensus;

import io.starling.cluster.env.Notes;

/**
 * Whether this node's log is known not to be an old one. One of two voters must know that before it goes on alone, or
 * starts again alone: its partner's node is also empty if the cluster has long grown past both, and that node was taken
 * out in good order.
 */
final class Freshness {
    private final Notes notes;
    private final Warnings warnings;
    private final boolean vouchedFor;
    private boolean proven;

    Freshness(Notes notes, Warnings warnings) {
        this.notes = notes;
        this.warnings = warnings;
        vouchedFor = notes.read(name()).orElse(0) == 1;
        if (vouchedFor) {
            notes.write(name(), 0); // The operator's word is for one start.
        }
    }

    /** This process has seen its group commit. */
    void onCommit() {
        proven = true;
    }

    /** If not, it tells the operator. */
    boolean isKnown() {
        if (!proven && !vouchedFor) {
            warnings.once("The other of this node's two voters has lost its disk. This node has restarted, so it cannot"
                    + " tell whether its own folder is the newest, and waits. If the cluster has other nodes, start"
                    + " them. If this folder was not rolled back, write 1 into " + notes.place(name())
                    + " and start this node again.");
        }
        return proven || vouchedFor;
    }

    private String name() {
        return "newest-" + notes.owner();
    }
}
