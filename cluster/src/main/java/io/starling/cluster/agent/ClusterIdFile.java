package io.starling.cluster.agent;

import io.starling.cluster.env.Disk;

/** Remembers which cluster a node's data belongs to, so that no other cluster takes its copies for its own. */
final class ClusterIdFile {
    private static final String PREFIX = "cluster-";

    private ClusterIdFile() {}

    /** Returns 0 if the node has never been a member. */
    static long read(Disk disk) {
        return disk.list().stream()
                .filter(name -> name.startsWith(PREFIX))
                .mapToLong(name -> Long.parseUnsignedLong(name.substring(PREFIX.length()), 16))
                .findFirst()
                .orElse(0);
    }

    /** The id is the name of an empty file, which cannot be torn. */
    static void write(Disk disk, long cluster) {
        disk.open(PREFIX + Long.toHexString(cluster)).close();
    }
}
