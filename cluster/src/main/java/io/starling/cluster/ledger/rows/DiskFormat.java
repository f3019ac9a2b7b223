package io.starling.cluster.ledger.rows;

import io.starling.cluster.wire.WriteBatch;

/** The one number that a data folder, its files and each batch of rows carry. {@link RowRule} lists what it decides. */
public final class DiskFormat {
    /** What this release writes. It reads every earlier format too. */
    public static final int CURRENT = 5;

    private DiskFormat() {}

    /** A copy that guessed what the rows of any other format mean would silently differ from its peers. */
    public static boolean isKnown(int format) {
        return format >= 0 && format <= CURRENT;
    }

    /** Says in words that this batch is not of a known format. */
    public static String mismatch(WriteBatch batch) {
        return "A batch of writes from %s has format %d, but this release reads up to format %d. Run the release that wrote it."
                .formatted(batch.getGateway(), batch.getFormat(), CURRENT);
    }
}
