package io.starling.index.objects;

import io.starling.index.labels.LabelSets;
import io.starling.index.store.Bits;
import io.starling.index.store.Packed;
import java.util.Arrays;

/**
 * The objects that have changed since some settle, each once, with the state that they had then and have now. Queries
 * read these few dense lines, and not the scattered records.
 */
public final class ChangeLog {
    private static final int SLOT_AND_OLD_LABELS = 0;
    private static final int OLD_PLACE = 1;
    private static final int OLD_MOTION = 2;
    private static final int LABELS = 3;
    private static final int PLACE = 4;
    private static final int MOTION = 5;
    private static final int WORDS = 6;
    private static final int KEPT_WORDS = WORDS << 13;

    private final Bits slots = new Bits();
    private long[] words = {};
    private int size;

    public int size() {
        return size;
    }

    public void fetch() {
        slots.fetch();
    }

    public boolean has(int slot) {
        return slots.has(slot);
    }

    public int slot(int change) {
        return Packed.high(words[change * WORDS + SLOT_AND_OLD_LABELS]);
    }

    /** Returns {@link LabelSets#ABSENT} if the object did not exist. It then counts as having been where it is. */
    public int oldLabels(int change) {
        return Packed.low(words[change * WORDS + SLOT_AND_OLD_LABELS]);
    }

    public long oldPlace(int change) {
        return words[change * WORDS + OLD_PLACE];
    }

    public long oldMotion(int change) {
        return words[change * WORDS + OLD_MOTION];
    }

    /** Returns {@link LabelSets#ABSENT} if the object has been dropped. */
    public int labels(int change) {
        return (int) words[change * WORDS + LABELS];
    }

    public long place(int change) {
        return words[change * WORDS + PLACE];
    }

    public long motion(int change) {
        return words[change * WORDS + MOTION];
    }

    public void clear() {
        for (int change = 0; change < size; change++) {
            slots.remove(slot(change));
        }
        if (words.length > KEPT_WORDS && 4 * size * WORDS < words.length) {
            words = new long[KEPT_WORDS];
        }
        size = 0;
    }

    void addIfNew(long slotAndOldLabels, long oldPlace, long oldMotion) {
        if (slots.add(Packed.high(slotAndOldLabels))) {
            int at = size++ * WORDS;
            if (at == words.length) {
                words = Arrays.copyOf(words, 2 * size * WORDS);
            }
            words[at + SLOT_AND_OLD_LABELS] = slotAndOldLabels;
            words[at + OLD_PLACE] = oldPlace;
            words[at + OLD_MOTION] = oldMotion;
        }
    }

    /** Notes each object's present state. */
    void complete(ObjectTable table) {
        for (int change = 0; change < size; change++) {
            int at = change * WORDS;
            int slot = slot(change);
            words[at + LABELS] = table.labels(slot);
            words[at + PLACE] = table.place(slot);
            words[at + MOTION] = table.motion(slot);
            if (oldLabels(change) == LabelSets.ABSENT) {
                words[at + OLD_PLACE] = words[at + PLACE];
                words[at + OLD_MOTION] = words[at + MOTION];
            }
        }
    }
}
