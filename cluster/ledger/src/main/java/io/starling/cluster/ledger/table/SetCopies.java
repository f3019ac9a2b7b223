package io.starling.cluster.ledger.table;

import io.starling.model.IndexBytes;

/**
 * Counts what heavy sets of labels may take beyond their first copy. A table keeps a set once, but each region that
 * holds one of its objects keeps it again, and objects may move anywhere.
 */
final class SetCopies {
    /** About the most regions that a node has. */
    private static final int MOST_COPIES = 32;

    private long weight;
    private long copies;
    private long setBytes;
    private long labels;

    static boolean mayCount(int otherHolders) {
        return otherHolders >= 1 && otherHolders < MOST_COPIES;
    }

    /** What a set with so many holders gains in weight by one more. */
    static int weightOfNext(LabelSet set, int holders) {
        return mayCount(holders) ? Growth.weightOfCopy(set.shownBytes(), set.count()) : 0;
    }

    /** Counts a holder in with a sign of 1, or out with -1. The set lies in the page, and has so many others. */
    void count(byte[] page, int at, int others, int sign) {
        int shownBytes = LabelSet.shownBytes(page, at);
        int count = LabelSet.count(page, at);
        int own = mayCount(others) ? Growth.weightOfCopy(shownBytes, count) : 0;
        if (own > 0) {
            weight += (long) sign * own;
            copies += sign;
            setBytes += sign * IndexBytes.ofSets(1, shownBytes, count);
            labels += (long) sign * count;
        }
    }

    long weight() {
        return weight;
    }

    /** Takes what a label costs a region on average, which is little if many sets share it. */
    long indexedBytes(double bytesPerLabel) {
        return Math.max(0, setBytes + (long) ((double) labels * bytesPerLabel) - copies * Growth.LIGHT_SET_BYTES);
    }
}
