package io.starling.cluster.ledger;

import io.starling.cluster.env.Disk;
import io.starling.model.Invariant;

/** The voters have made a step that contradicts this node's. They soon pass its last, after which only this file shows that. */
final class Fork {
    private static final String NAME = "forked";

    private Fork() {}

    static void stop(Disk disk) {
        disk.open(NAME).close();
        checkNone(disk);
    }

    static void checkNone(Disk disk) {
        Invariant.check(
                !disk.list().contains(NAME),
                "The voters contradict steps that this node has stored. Their disks may have been rolled back, and acknowledged"
                        + " writes lost. Keep this node's data, and restore a backup into a new cluster. To serve without those writes instead,"
                        + " delete the file %s in %s.",
                NAME,
                disk.place());
    }
}
