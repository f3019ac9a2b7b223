package io.starling.cluster.ledger;

import io.starling.model.Invariant;
import java.util.Locale;

/** The names of the files in the ledger's folder, and the version of what they hold. */
final class LedgerFiles {
    static final int FORMAT = 1;
    static final String UNFINISHED_CHECKPOINT = "checkpoint.new";

    private static final String SEGMENT_PREFIX = "log-";

    private LedgerFiles() {}

    static String segment(long number) {
        return String.format(Locale.ROOT, "%s%012d", SEGMENT_PREFIX, number);
    }

    /** The segment's number, or -1 if the name is no segment's. */
    static long segmentNumber(String name) {
        return name.matches(SEGMENT_PREFIX + "[0-9]{12}")
                ? Long.parseLong(name.substring(SEGMENT_PREFIX.length()))
                : -1;
    }

    static String checkpoint(int shard) {
        return String.format(Locale.ROOT, "shard-%02d", shard);
    }

    static void checkFormat(String name, int format) {
        Invariant.check(
                format == FORMAT,
                "The ledger's file %s has format %d, but this version reads format %d. Run the version that wrote it.",
                name,
                format,
                FORMAT);
    }
}
