package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Member;
import io.starling.cluster.ledger.rows.Labels;
import io.starling.cluster.ledger.rows.Malformed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Numbers the distinct sets of labels in a table, and forgets each one when its last object lets go of it. */
final class LabelSets {
    /** The number of the set without tags and marks. */
    static final int EMPTY = 0;

    private static final LabelSet NONE = new LabelSet(ByteString.EMPTY, new byte[0]);

    private final List<LabelSet> sets = new ArrayList<>(List.of(NONE));
    private final Map<ByteString, Integer> numbers = new HashMap<>();
    private final BitSet unused = new BitSet();
    private int[] holders = new int[1];

    private static final class LabelSet {
        final ByteString labels;
        final byte[] tags;

        LabelSet(ByteString labels, byte[] tags) {
            this.labels = labels;
            this.tags = tags;
        }
    }

    ByteString labels(int number) {
        return sets.get(number).labels;
    }

    boolean hasTags(int number, byte[] encodedTags, int offset, int length) {
        byte[] tags = sets.get(number).tags;
        return Arrays.equals(tags, 0, tags.length, encodedTags, offset, offset + length);
    }

    /** The part of the encoding that follows the tags. */
    ByteString marks(int number) {
        LabelSet set = sets.get(number);
        return set.labels.substring(set.tags.length);
    }

    /** Returns the set's number, which stays valid until it is released. */
    int hold(ByteString labels) {
        if (labels.isEmpty()) {
            return EMPTY;
        }
        Integer known = numbers.get(labels);
        int number = known != null ? known : add(labels);
        holders[number]++;
        return number;
    }

    void release(int number) {
        if (number != EMPTY && --holders[number] == 0) {
            numbers.remove(labels(number));
            sets.set(number, NONE);
            unused.set(number);
        }
    }

    int distinct() {
        return numbers.size();
    }

    /** By number. */
    List<ByteString> all() {
        return sets.stream().map(set -> set.labels).toList();
    }

    private int add(ByteString labels) {
        Member member = Labels.decode(labels);
        // The set holds its own bytes, so that it pins no larger buffer.
        var set = new LabelSet(
                Labels.encode(member.getTagsList(), member.getMarksList()),
                Labels.encodeTags(member.getTagsList()).toByteArray());
        Malformed.unless(set.labels.equals(labels), "a set of labels is not in order");
        int number = unused.nextSetBit(0);
        if (number < 0) {
            number = sets.size();
            sets.add(set);
            if (number == holders.length) {
                holders = Arrays.copyOf(holders, number * 2);
            }
        } else {
            unused.clear(number);
            sets.set(number, set);
        }
        numbers.put(set.labels, number);
        return number;
    }
}
