package io.starling.cluster.rescue;

import io.starling.cluster.env.Disk;
import io.starling.cluster.wire.Succession;

/** Spares a test the disaster before the recovery. */
public final class Survivors {
    private Survivors() {}

    /** Leaves in an agent's folder what says that its cluster came from {@code recover}, and so may grow from one node. */
    public static void mark(Disk agent) {
        var files = new RescueFiles(agent);
        if (files.succession().isEmpty()) {
            files.store(Succession.newBuilder().addFormer(2).build()); // No cluster has an even id.
        }
    }
}
