package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import io.starling.model.ByteShelf;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Numbers the distinct sets of labels in a table, and forgets each one when its last object lets go of it. */
final class LabelSetPool implements IdIndex.Names {
    /** The number of {@link LabelSet#EMPTY}, which is always held and weighs nothing. */
    static final int EMPTY = 0;

    private static final int FEW = 16;

    private final IdIndex index;
    private final DistinctLabels distinctLabels;
    private final SetCopies copies = new SetCopies();
    private final BitSet unused = new BitSet();
    private final ByteShelf sets = new ByteShelf();
    private final int[] shownNumbers = new int[FEW];
    private final ByteString[] shown = new ByteString[FEW];
    private int[] holders = new int[1];
    private int numbers = 1;
    private int firstUnused;
    private int unusedCount;
    private long heldBytes;
    private long indexedBytes;
    private long weight;
    private long labels;

    LabelSetPool(long hashSeed) {
        index = new IdIndex(this, hashSeed);
        Arrays.fill(shownNumbers, IdIndex.ABSENT);
        keep(EMPTY, LabelSet.EMPTY);
        distinctLabels = new DistinctLabels(hashSeed);
    }

    LabelSet get(int number) {
        return new LabelSet(sets.toArray(number));
    }

    /** The set as regions get it. Objects that change together mostly share a few sets, and get one copy of each. */
    ByteString shown(int number) {
        int place = number % FEW;
        if (shownNumbers[place] != number) {
            shownNumbers[place] = number;
            shown[place] = get(number).shown();
        }
        return shown[place];
    }

    boolean hasTags(int number, byte[] tags, int offset, int length) {
        return LabelSet.hasTags(sets.page(number), sets.offset(number), tags, offset, length);
    }

    boolean hasMarks(int number) {
        return LabelSet.hasMarks(sets.page(number), sets.offset(number));
    }

    /** Whether a step is likely to meet most of its sets only once, so that fetching them ahead pays. */
    boolean areMany() {
        return numbers > FEW;
    }

    int touch(int[] setNumbers, int count) {
        return sets.touch(setNumbers, count);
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
            copies.count(sets.page(number), sets.offset(number), holders[number], 1);
        }
        holders[number]++;
        return number;
    }

    void release(int number) {
        if (number == EMPTY) {
            return;
        }
        if (SetCopies.mayCount(--holders[number])) {
            copies.count(sets.page(number), sets.offset(number), holders[number], -1);
        }
        if (holders[number] == 0) {
            count(get(number), -1);
            index.remove(number);
            sets.remove(number);
            shownNumbers[number % FEW] = IdIndex.ABSENT;
            unused.set(number);
            firstUnused = unusedCount++ == 0 ? number : Math.min(firstUnused, number);
        }
    }

    int distinct() {
        return numbers - 1 - unusedCount;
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

    /** The sets as they are now, by number. A number that is not in use has the empty one. */
    List<LabelSet> all() {
        ByteShelf frozen = sets.frozen();
        int size = numbers;
        return new AbstractList<>() {
            @Override
            public LabelSet get(int number) {
                return frozen.length(number) == 0 ? LabelSet.EMPTY : new LabelSet(frozen.toArray(number));
            }

            @Override
            public int size() {
                return size;
            }
        };
    }

    @Override
    public byte[] idBytes(int number) {
        return sets.page(number);
    }

    @Override
    public int idOffset(int number) {
        return sets.offset(number);
    }

    @Override
    public int idLength(int number) {
        return sets.length(number);
    }

    private int find(LabelSet set) {
        return index.find(set.bytes, 0, set.bytes.length);
    }

    private int add(LabelSet set) {
        int number = unusedCount == 0 ? numbers++ : unused.nextSetBit(firstUnused);
        unusedCount = Math.max(0, unusedCount - 1);
        if (number == holders.length) {
            holders = Arrays.copyOf(holders, 2 * number);
        }
        unused.clear(number);
        firstUnused = number + 1;
        keep(number, set);
        count(set, 1);
        return number;
    }

    private void keep(int number, LabelSet set) {
        sets.add(number, set.bytes.length);
        System.arraycopy(set.bytes, 0, sets.page(number), sets.offset(number), set.bytes.length);
        index.add(number);
    }

    private void count(LabelSet set, int sign) {
        distinctLabels.count(set, sign);
        heldBytes += (long) sign * set.heldBytes();
        indexedBytes += (long) sign * set.indexedBytes();
        weight += (long) sign * set.weight();
        labels += (long) sign * set.count();
    }
}
