package io.starling.cluster.rows;

import io.starling.cluster.env.Level;
import io.starling.cluster.wire.Step;
import io.starling.cluster.wire.WriteBatch;

/** The number that each file and each batch of rows carries, which is a {@link Level}. {@link RowRule} lists what it decides. */
public final class DiskFormat {
    /** The level that last changed the layout of files. A new level alone leaves it, so that the release before reads on. */
    public static final int CURRENT = 5;

    private DiskFormat() {}

    /** A copy that guessed what the rows of any other format mean would silently differ from its peers. */
    public static boolean isKnown(int format) {
        return format >= 0 && format <= Level.ofThisRelease();
    }

    public static String mismatch(Step step) {
        return "Step %d is of level %d, but this release knows up to level %d. Run the release that made it."
                .formatted(step.getNumber(), step.getLevel(), Level.ofThisRelease());
    }

    /** Says in words that this batch is not of a known format. */
    public static String mismatch(WriteBatch batch) {
        return "A batch of writes from %s has format %d, but this release reads up to format %d. Run the release that wrote it."
                .formatted(batch.getGateway(), batch.getFormat(), Level.ofThisRelease());
    }
}
