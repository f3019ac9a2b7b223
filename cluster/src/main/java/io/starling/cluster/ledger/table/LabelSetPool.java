package io.starling.cluster.ledger.table;

import java.util.Arrays;
import java.util.BitSet;

/** Numbers the distinct sets of labels in a table, and forgets each one when its last object lets go of it. */
final class LabelSetPool implements IdIndex.Names {
    /** The number of {@link LabelSet#EMPTY}, which is always held and weighs nothing. */
    static final int EMPTY = 0;

    private static final int FEW = 16;

    private final IdIndex index;
    private final DistinctLabels distinctLabels;
    private final SetCopies copies = new SetCopies();
    private final BitSet unused = new BitSet();
    private byte[][] sets = {LabelSet.EMPTY.bytes};
    private int[] holders = new int[1];
    private int numbers = 1;
    private int firstUnused;
    private long heldBytes;
    private long indexedBytes;
    private long weight;
    private long labels;

    LabelSetPool(long hashSeed) {
        index = new IdIndex(this, hashSeed);
        index.add(EMPTY);
        distinctLabels = new DistinctLabels(hashSeed);
    }

    LabelSet get(int number) {
        return new LabelSet(sets[number]);
    }

    /** Whether a step is likely to meet most of its sets only once, so that fetching them ahead pays. */
    boolean areMany() {
        return numbers > FEW;
    }

    /** Fetches these sets. Each loop's reads depend on the last one's, and not on each other. */
    int touch(int[] setNumbers, int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += sets[setNumbers[i]] == null ? 1 : 0;
        }
        for (int i = 0; i < count; i++) {
            sum += sets[setNumbers[i]].length;
        }
        for (int i = 0; i < count; i++) {
            byte[] set = sets[setNumbers[i]];
            sum += set[set.length / 2] + set[set.length - 1];
        }
        return sum;
    }

    boolean hasOneHolder(int number) {
        return number != EMPTY && holders[number] == 1;
    }

    /** How much the weight would change if one holder of that number had this set instead. */
    long weightOfChange(int from, LabelSet to) {
        int known = find(to);
        return (known == IdIndex.ABSENT ? to.weight() : 0L)
                - (known != from && hasOneHolder(from) ? get(from).weight() : 0);
    }

    /** The same for {@link #copiesWeight}. */
    long copiesWeightOfChange(int from, LabelSet to) {
        int known = find(to);
        return known == from
                ? 0
                : (known == IdIndex.ABSENT ? 0 : SetCopies.weightOfNext(to, holders[known]))
                        - SetCopies.weightOfNext(get(from), holders[from] - 1);
    }

    /** Returns the set's number, which stays valid until it is released. */
    int hold(LabelSet set) {
        int known = find(set);
        return holdAgain(known != IdIndex.ABSENT ? known : add(set));
    }

    /** Adds a holder to a set that is in use, and returns its number. */
    int holdAgain(int number) {
        if (SetCopies.mayCount(holders[number])) {
            copies.count(get(number), holders[number], 1);
        }
        holders[number]++;
        return number;
    }

    void release(int number) {
        if (number == EMPTY) {
            return;
        }
        if (SetCopies.mayCount(--holders[number])) {
            copies.count(get(number), holders[number], -1);
        }
        if (holders[number] == 0) {
            count(get(number), -1);
            index.remove(number);
            sets[number] = LabelSet.EMPTY.bytes;
            unused.set(number);
            firstUnused = Math.min(firstUnused, number);
        }
    }

    int distinct() {
        return numbers - 1 - unused.cardinality();
    }

    long heldBytes() {
        return heldBytes;
    }

    long indexedBytes() {
        long ofLabels = distinctLabels.indexedBytes();
        return indexedBytes + ofLabels + copies.indexedBytes((double) ofLabels / (double) Math.max(1, labels));
    }

    long weight() {
        return weight;
    }

    /** See {@link SetCopies}. */
    long copiesWeight() {
        return copies.weight();
    }

    /** The bytes of each {@link LabelSet}, by number. */
    byte[][] all() {
        return Arrays.copyOf(sets, numbers);
    }

    @Override
    public byte[] idBytes(int number) {
        return sets[number];
    }

    @Override
    public int idOffset(int number) {
        return 0;
    }

    @Override
    public int idLength(int number) {
        return sets[number].length;
    }

    private int find(LabelSet set) {
        return index.find(set.bytes, 0, set.bytes.length);
    }

    private int add(LabelSet set) {
        int number = unused.nextSetBit(firstUnused);
        if (number < 0) {
            number = numbers++;
        }
        if (number == sets.length) {
            sets = Arrays.copyOf(sets, 2 * number);
            holders = Arrays.copyOf(holders, 2 * number);
        }
        unused.clear(number);
        firstUnused = number + 1;
        sets[number] = set.bytes;
        index.add(number);
        count(set, 1);
        return number;
    }

    private void count(LabelSet set, int sign) {
        distinctLabels.count(set, sign);
        heldBytes += (long) sign * set.heldBytes();
        indexedBytes += (long) sign * set.indexedBytes();
        weight += (long) sign * set.weight();
        labels += (long) sign * set.count();
    }
}
