package io.starling.index.objects;

import io.starling.index.labels.LabelSets;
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

    private final ObjectTable table;
    private long[] words = {};
    private int size;

    public ChangeLog(ObjectTable table) {
        this.table = table;
    }

    public int size() {
        return size;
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

    /** Brings the tags of the objects into the cache. */
    public void fetchTags(LabelSets sets) {
        if (sets.areMany()) {
            for (int change = 0; change < size; change++) {
                sets.fetchLater(labels(change));
            }
            sets.fetchTags();
        }
    }

    /** Takes its marks off the records, so that objects may change or another log may be filled. It can still be read. */
    public void close() {
        for (int change = 0; change < size; change++) {
            table.flipLogged(slot(change));
        }
    }

    /** It has been closed. */
    public void clear() {
        if (words.length > KEPT_WORDS && 4 * size * WORDS < words.length) {
            words = new long[KEPT_WORDS];
        }
        size = 0;
    }

    /** Brings the records of objects that are about to be added into the cache. */
    public void fetch(int[] slots, int count) {
        table.fetch(slots, count);
    }

    /** Adds an object as if it had been absent, unless it is here already. */
    public void addAsNew(int slot) {
        addIfNew(Packed.of(slot, LabelSets.ABSENT), 0, 0);
    }

    void addIfNew(long slotAndOldLabels, long oldPlace, long oldMotion) {
        int slot = Packed.high(slotAndOldLabels);
        if (table.isLogged(slot)) {
            return;
        }
        table.flipLogged(slot);
        int at = size++ * WORDS;
        if (at == words.length) {
            words = Arrays.copyOf(words, 2 * size * WORDS);
        }
        boolean isNew = Packed.low(slotAndOldLabels) == LabelSets.ABSENT;
        long[] into = words;
        into[at + SLOT_AND_OLD_LABELS] = slotAndOldLabels;
        into[at + LABELS] = table.labels(slot);
        into[at + PLACE] = table.place(slot);
        into[at + MOTION] = table.motion(slot);
        into[at + OLD_PLACE] = isNew ? into[at + PLACE] : oldPlace;
        into[at + OLD_MOTION] = isNew ? into[at + MOTION] : oldMotion;
    }
}
