package io.starling.index.objects;

import io.starling.index.labels.LabelFetcher;
import io.starling.index.labels.LabelTable;
import io.starling.index.store.Bits;
import io.starling.index.store.Packed;
import io.starling.index.store.Prefetch;
import io.starling.index.store.Slack;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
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
    private static final int KEPT_RESTATED = 256;

    private final ObjectTable table;
    private long[] words = {};
    private final Bits logged = new Bits();
    private final IntOpenHashSet restated = new IntOpenHashSet(0);
    private final Slack slack = new Slack();
    private int size;

    /** The entries before this have their objects' present state, unless one has changed again. */
    private int current;

    private boolean repeated;

    public ChangeLog(ObjectTable table) {
        this.table = table;
    }

    public int size() {
        return size;
    }

    public int slot(int change) {
        return Packed.high(words[change * WORDS + SLOT_AND_OLD_LABELS]);
    }

    /** Returns {@link LabelTable#ABSENT} if the object did not exist. It then counts as having been where it is. */
    public int oldLabels(int change) {
        return Packed.low(words[change * WORDS + SLOT_AND_OLD_LABELS]);
    }

    public long oldPlace(int change) {
        return words[change * WORDS + OLD_PLACE];
    }

    public long oldMotion(int change) {
        return words[change * WORDS + OLD_MOTION];
    }

    /** Returns {@link LabelTable#ABSENT} if the object has been dropped. */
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
    public void fetchTags(LabelFetcher fetcher) {
        for (int change = 0; change < size; change++) {
            fetcher.add(labels(change));
        }
        fetcher.fetch();
    }

    public boolean has(int slot) {
        return logged.has(slot);
    }

    /** Returns 1 if the object's labels have changed, or else 0. */
    public int relabeled(int change) {
        int difference = oldLabels(change) ^ labels(change);
        return (difference | -difference) >>> 31;
    }

    /** Whether the object's epoch, tags or marks may have changed. */
    public boolean isRestated(int slot) {
        return restated.contains(slot);
    }

    /** It is at least the number of objects that have come, gone, or changed their tags or marks. */
    public int restatedCount() {
        return restated.size();
    }

    void restate(int slot) {
        restated.add(slot);
    }

    /** Gives every entry its object's present state. It comes before the log is read. */
    public void complete() {
        current = repeated ? 0 : current;
        repeated = false;
        readLatest();
    }

    public void clear() {
        for (int change = 0; change < size; change++) {
            logged.remove(slot(change));
        }
        restated.clear();
        restated.trim(KEPT_RESTATED);
        current = 0;
        if (slack.isLasting(size * WORDS, words.length)) {
            words = new long[0];
        }
        size = 0;
    }

    /** Brings its objects' records into the cache. */
    public void fetch() {
        long sum = 0;
        for (int change = 0; change < size; change++) {
            sum += table.place(slot(change)) + table.reported(slot(change));
        }
        Prefetch.keep(sum);
    }

    /** Adds an object as if it had been absent, unless it is here already. */
    public void addAsNew(int slot) {
        addIfNew(Packed.of(slot, LabelTable.ABSENT), 0, 0);
    }

    void addIfNew(long slotAndOldLabels, long oldPlace, long oldMotion) {
        if (!logged.add(Packed.high(slotAndOldLabels))) {
            repeated = true;
            return;
        }
        int at = size++ * WORDS;
        if (at == words.length) {
            words = Arrays.copyOf(words, 2 * size * WORDS);
        }
        words[at + SLOT_AND_OLD_LABELS] = slotAndOldLabels;
        words[at + OLD_PLACE] = oldPlace;
        words[at + OLD_MOTION] = oldMotion;
    }

    /** This many objects are about to be added. */
    void fetchFor(int objects) {
        logged.fetchFor(objects);
    }

    /** Reads the states of the objects that were added lately, while their records are in the cache. */
    void readLatest() {
        long[] into = words;
        for (int at = current * WORDS; at < size * WORDS; at += WORDS) {
            int slot = Packed.high(into[at + SLOT_AND_OLD_LABELS]);
            into[at + LABELS] = table.labels(slot);
            into[at + PLACE] = table.place(slot);
            into[at + MOTION] = table.motion(slot);
            if (Packed.low(into[at + SLOT_AND_OLD_LABELS]) == LabelTable.ABSENT) {
                into[at + OLD_PLACE] = into[at + PLACE];
                into[at + OLD_MOTION] = into[at + MOTION];
            }
        }
        current = size;
    }
}
