package io.starling.index;

import java.util.Arrays;

/** Buckets whose lists are still to be read, each for one move or track. Reading many together overlaps their misses. */
final class Probes {
    /** For each probe a bucket, and once fetched, its list. */
    private long[] lists = {};

    private int[] subjects = {};
    private int size;

    /** Keeps the compiler from dropping reads whose only purpose is to fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private int touched;

    int size() {
        return size;
    }

    /** Adds a probe if {@code wanted} is 1 and none if it is 0, without a branch to mispredict. */
    void add(int bucket, int subject, int wanted) {
        if (size == lists.length) {
            lists = Arrays.copyOf(lists, 2 * size + 2);
            subjects = Arrays.copyOf(subjects, lists.length);
        }
        lists[size] = bucket;
        subjects[size] = subject;
        size += wanted;
    }

    /** Brings the lists that are not empty into the cache, and returns their number. They can be read until the next add. */
    int fetch(QueryCells cells) {
        for (int i = 0; i < size; i++) {
            lists[i] = cells.list((int) lists[i]);
        }
        int count = 0;
        for (int i = 0; i < size; i++) {
            long list = lists[i];
            lists[count] = list;
            subjects[count] = subjects[i];
            count += (int) (-list >>> 63);
        }
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += cells.touch(lists[i]);
        }
        touched = sum;
        size = 0;
        return count;
    }

    long list(int probe) {
        return lists[probe];
    }

    int subject(int probe) {
        return subjects[probe];
    }
}
