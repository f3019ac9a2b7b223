package io.starling.cluster.ledger.rows;

import io.starling.model.Invariant;

/** The one number that a data folder, its files and each batch of rows carry. {@link RowRule} lists what it decides. */
public final class DiskFormat {
    /** What this release writes. It reads every earlier format too. */
    public static final int CURRENT = 5;

    private DiskFormat() {}

    /** Stops the node, since a copy that guessed what later rows mean would silently differ from its peers. */
    public static void checkBatch(int format, String gateway) {
        Invariant.check(
                format >= 0 && format <= CURRENT,
                "A batch of writes from %s has format %d, but this release reads up to format %d."
                        + " Run the release that wrote it.",
                gateway,
                format,
                CURRENT);
    }
}
