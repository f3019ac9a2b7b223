package io.starling.index.queries;

import io.starling.index.labels.Condition;
import io.starling.index.objects.TagLists;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * The nearest queries that need a tag which no object of the region has. They have no grid and no cover, and cost
 * nothing until that tag comes. A query for one object's own tag is such a one in all regions but one.
 */
final class Sleepers {
    private static final int NONE = 0;

    private final TagLists tags;

    /** By tag: its first sleeper's number plus 1. */
    private int[] firsts = {};

    // By query: the same for the next and the previous. The first has its tag's complement as the previous.
    private int[] nexts = {};
    private int[] previous = {};

    Sleepers(TagLists tags) {
        this.tags = tags;
    }

    /** Returns false, and leaves the query awake, if it may have a match. */
    boolean add(NearestQuery query) {
        remove(query.number);
        for (int condition : query.filter.required) {
            if (Condition.isHaving(condition) && tags.count(Condition.tag(condition)) == 0) {
                link(query.number, Condition.tag(condition));
                return true;
            }
        }
        return false;
    }

    /** The query need not be one. */
    void remove(int number) {
        if (number >= previous.length || previous[number] == NONE) {
            return;
        }
        int before = previous[number];
        int next = nexts[number];
        if (before < 0) {
            firsts[~before] = next;
        } else {
            nexts[before - 1] = next;
        }
        if (next != NONE) {
            previous[next - 1] = before;
        }
        previous[number] = NONE;
    }

    /** Removes those whose tag has come since the last settle, and gives their numbers. */
    void wake(IntConsumer woken) {
        for (int i = 0; i < tags.arrivals.size(); i++) {
            int tag = tags.arrivals.getInt(i);
            while (tag < firsts.length && firsts[tag] != NONE && tags.count(tag) > 0) {
                int number = firsts[tag] - 1;
                remove(number);
                woken.accept(number);
            }
        }
    }

    private void link(int number, int tag) {
        if (tag >= firsts.length) {
            firsts = Arrays.copyOf(firsts, tag + tag / 2 + 4);
        }
        if (number >= previous.length) {
            previous = Arrays.copyOf(previous, number + number / 2 + 4);
            nexts = Arrays.copyOf(nexts, previous.length);
        }
        if (firsts[tag] != NONE) {
            previous[firsts[tag] - 1] = number + 1;
        }
        nexts[number] = firsts[tag];
        previous[number] = ~tag;
        firsts[tag] = number + 1;
    }
}
