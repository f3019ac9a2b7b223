package io.starling.index.objects;

import io.starling.index.labels.LabelTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Counts the objects that have each tag, and lists those of the tags that are not common. An object that loses a tag stays
 * in its list until the list is full, so a change of labels only appends.
 */
public final class TagLists {
    /** In place of a list: so many objects have the tag that reading the whole table is about as quick. */
    private static final int[] COMMON = {};

    private static final int COMMON_ONE_IN = 8;
    private static final int LEAST_COMMON = 256;

    /** The tags that have got their first object since the last settle. Some may have lost it again. */
    public final IntArrayList arrivals = new IntArrayList(0);

    private final ObjectTable table;
    private final LabelTable sets;

    // By tag. A list starts with its length. A tag that one object has had all along needs none.
    private int[] counts = {};
    private int[] onlySlots = {};
    private int[] @Nullable [] lists = {};

    /** The old set's tags, during a change. To search it for each new one would stop a host when millions change at once. */
    private boolean[] held = {};

    private int distinct;

    TagLists(ObjectTable table, LabelTable sets) {
        this.table = table;
        this.sets = sets;
    }

    /** An object that has the tag as a mark too counts twice. */
    public int count(int tag) {
        return tag < counts.length ? counts[tag] : 0;
    }

    /** How many tags any object has. */
    public int distinct() {
        return distinct;
    }

    public boolean isListed(int tag) {
        return count(tag) == 0 || lists[tag] != COMMON;
    }

    /** Replaces the contents of {@code slots} with the objects of a listed tag, each once. */
    public void collect(int tag, IntArrayList slots) {
        slots.clear();
        if (count(tag) > 0) {
            int[] list = lists[tag];
            if (list == null) {
                slots.add(onlySlots[tag]);
            } else {
                slots.addElements(0, list, 1, tidy(tag, list));
            }
        }
    }

    /** The record has the new labels already. Either set may be {@link LabelTable#ABSENT}. */
    void onRelabeled(int slot, int oldSet, int newSet) {
        int oldCount = sets.tagCount(oldSet);
        int newCount = sets.tagCount(newSet);
        int first = sets.sharedTags(oldSet, newSet);
        while (first < Math.min(oldCount, newCount)
                && sets.tag(oldSet, oldCount - 1) == sets.tag(newSet, newCount - 1)) {
            oldCount--;
            newCount--;
        }
        // Joining comes first, so that the tags that stay never seem unused.
        for (int i = first; i < oldCount; i++) {
            held[sets.tag(oldSet, i)] = true;
        }
        for (int i = first; i < newCount; i++) {
            int tag = sets.tag(newSet, i);
            if (tag >= held.length || !held[tag]) {
                append(tag, slot);
            }
            counts[tag]++;
        }
        for (int i = first; i < oldCount; i++) {
            int tag = sets.tag(oldSet, i);
            held[tag] = false;
            if (--counts[tag] == 0) {
                lists[tag] = null;
                distinct--;
            }
        }
    }

    private void append(int tag, int slot) {
        if (tag >= counts.length) {
            counts = Arrays.copyOf(counts, tag + tag / 2 + 4);
            onlySlots = Arrays.copyOf(onlySlots, counts.length);
            lists = Arrays.copyOf(lists, counts.length);
            held = Arrays.copyOf(held, counts.length);
        }
        int[] list = lists[tag];
        if (counts[tag] == 0) {
            onlySlots[tag] = slot;
            arrivals.add(tag);
            distinct++;
        } else if (list == null) {
            lists[tag] = new int[] {2, onlySlots[tag], slot, 0};
        } else if (list != COMMON) {
            if (list[0] == list.length - 1) {
                if (counts[tag] > LEAST_COMMON + table.slots() / COMMON_ONE_IN) {
                    lists[tag] = COMMON;
                    return;
                }
                int size = list[0] > 3 * counts[tag] / 2 ? tidy(tag, list) : list[0];
                list = Arrays.copyOf(list, 4 + size + size / 2);
                lists[tag] = list;
            }
            list[++list[0]] = slot;
        }
    }

    /** Leaves only the objects that have the tag now, each once, and returns their number. */
    private int tidy(int tag, int[] list) {
        Arrays.sort(list, 1, 1 + list[0]);
        int size = 0;
        for (int at = 1; at <= list[0]; at++) {
            int slot = list[at];
            if ((size == 0 || list[size] != slot) && sets.has(table.labels(slot), tag)) {
                list[++size] = slot;
            }
        }
        list[0] = size;
        return size;
    }
}
