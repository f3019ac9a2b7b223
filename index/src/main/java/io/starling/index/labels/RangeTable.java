package io.starling.index.labels;

import io.starling.index.store.ByteStrings;
import io.starling.index.store.Numbers;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Keeps each range of a field once, and knows it by its {@link Condition}. A field is known by the number of its name as a tag. */
public final class RangeTable {
    private static final int MIN = 0;
    private static final int MAX = 1;
    private static final int FIELD = 2;
    private static final int USERS = 3;
    private static final int WORDS = 4;

    private record Key(int field, double min, double max) {}

    private final ByteStrings names;
    private final Map<Key, Integer> conditions = new HashMap<>();
    private final Numbers numbers = new Numbers();
    private long[] words = {};

    RangeTable(ByteStrings names) {
        this.names = names;
    }

    /** Adds a user, and returns the condition. Both bounds are inclusive, and may be infinite. */
    public int acquire(int field, double min, double max) {
        int condition = conditions.computeIfAbsent(new Key(field, min, max), this::add);
        retain(condition);
        return condition;
    }

    public int field(int condition) {
        return (int) words[at(condition) + FIELD];
    }

    public double min(int condition) {
        return Double.longBitsToDouble(words[at(condition) + MIN]);
    }

    public double max(int condition) {
        return Double.longBitsToDouble(words[at(condition) + MAX]);
    }

    /** Whether the first is a range that holds wherever the second range does. */
    public boolean encloses(int outer, int inner) {
        return Condition.isRange(outer)
                && field(outer) == field(inner)
                && min(outer) <= min(inner)
                && max(outer) >= max(inner);
    }

    /** NaN lies in none. */
    boolean holds(int condition, double value) {
        return value >= min(condition) && value <= max(condition);
    }

    void retain(int condition) {
        words[at(condition) + USERS]++;
    }

    void release(int condition) {
        if (--words[at(condition) + USERS] == 0) {
            conditions.remove(new Key(field(condition), min(condition), max(condition)));
            names.release(field(condition));
            numbers.giveBack(Condition.range(condition));
        }
    }

    private int add(Key key) {
        int condition = Condition.within(numbers.take());
        int at = at(condition);
        if (at == words.length) {
            words = Arrays.copyOf(words, 2 * at + WORDS);
        }
        words[at + MIN] = Double.doubleToRawLongBits(key.min);
        words[at + MAX] = Double.doubleToRawLongBits(key.max);
        words[at + FIELD] = key.field;
        names.retain(key.field);
        return condition;
    }

    private static int at(int condition) {
        return Condition.range(condition) * WORDS;
    }
}
