package io.starling.cluster.consensus;

import static io.starling.model.Invariant.check;

import io.starling.cluster.env.Disk;

/**
 * Marks a folder whose cluster was founded while an earlier one of the same seeds still ran. The node then does not
 * start, since it would serve until it heard of the first again. Its data stays as it is.
 */
final class SecondCluster {
    private static final String FILE = "second-cluster";

    private SecondCluster() {}

    static void mark(Disk disk) {
        disk.open(FILE).close();
    }

    /** @param witness says who showed it */
    static void checkUnmarked(Disk disk, String witness) {
        check(
                !disk.list().contains(FILE),
                "This node's seeds have founded a second cluster, and %s belongs to the first. If the first has your data,"
                        + " empty the data folder of every node of the second. To run the second, or back it up, keep the two"
                        + " apart, and delete the file sequencer/%s in each folder.",
                witness,
                FILE);
    }
}
