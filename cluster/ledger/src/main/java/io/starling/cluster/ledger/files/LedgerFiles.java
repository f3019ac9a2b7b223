package io.starling.cluster.ledger.files;

import io.starling.cluster.env.Level;
import io.starling.cluster.rows.DiskFormat;
import io.starling.model.Invariant;
import java.util.Locale;

/** The names of the files in the ledger's folder, and the version of what they hold. */
public final class LedgerFiles {
    /** Its files are laid out alike, and its rows say which rules they follow. */
    private static final int EARLIEST_FORMAT = 2;

    public static final String UNFINISHED_CHECKPOINT = "checkpoint.new";
    public static final String UNFINISHED_IMAGE = "image.new";

    private static final String SEGMENT_PREFIX = "batches-";

    private LedgerFiles() {}

    public static String segment(long number) {
        return String.format(Locale.ROOT, "%s%012d", SEGMENT_PREFIX, number);
    }

    /** The segment's number, or -1 if the name is no segment's. */
    public static long segmentNumber(String name) {
        return name.matches(SEGMENT_PREFIX + "[0-9]{12}")
                ? Long.parseLong(name.substring(SEGMENT_PREFIX.length()))
                : -1;
    }

    public static String checkpoint(int shard) {
        return String.format(Locale.ROOT, "table-%02d", shard);
    }

    public static String dispute(int shard) {
        return String.format(Locale.ROOT, "disputed-%02d", shard);
    }

    public static void checkFormat(String name, int format) {
        Invariant.check(
                format >= EARLIEST_FORMAT && DiskFormat.isKnown(format),
                "The ledger's file %s has format %d, but this version reads up to format %d. Run the version that wrote it.",
                name,
                format,
                Level.ofThisRelease());
    }
}
