package io.starling.cluster.ledger.table;

import io.starling.api.rows.FieldSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/** Numbers the distinct lists of field names in a {@link FieldStore}, for as long as objects have them. */
final class NameLists {
    private static final byte[] UNUSED = {};

    /** A tree, since callers choose the names. */
    private final Map<byte[], Integer> numbers = new TreeMap<>(Arrays::compare);

    private final BitSet used = new BitSet(0);
    private byte[][] lists = {};
    private int[] holders = {};
    private long weight;

    /** Each list by its number. A list never changes. */
    byte[][] all() {
        return lists;
    }

    long weight() {
        return weight;
    }

    /** How much the weight would rise if these names got a holder. */
    long weightOfHolding(FieldSet fields) {
        return numbers.containsKey(namesOf(fields)) ? 0 : Growth.weightOfNames(fields.namesLength(), fields.count());
    }

    /** Returns their number. */
    int hold(FieldSet fields) {
        int number = numbers.computeIfAbsent(namesOf(fields), this::add);
        weight += holders[number]++ == 0 ? Growth.weightOfNames(fields.namesLength(), fields.count()) : 0;
        return number;
    }

    /** Takes how many names the list has. */
    void release(int number, int count) {
        if (--holders[number] == 0) {
            weight -= Growth.weightOfNames(lists[number].length, count);
            numbers.remove(lists[number]);
            lists[number] = UNUSED;
            used.clear(number);
        }
    }

    private int add(byte[] names) {
        int number = used.nextClearBit(0);
        used.set(number);
        if (number == lists.length) {
            lists = Arrays.copyOf(lists, 2 * number + 1);
            holders = Arrays.copyOf(holders, lists.length);
        }
        lists[number] = names;
        return number;
    }

    private static byte[] namesOf(FieldSet fields) {
        return Arrays.copyOfRange(fields.names(), fields.namesAt(), fields.namesAt() + fields.namesLength());
    }
}
