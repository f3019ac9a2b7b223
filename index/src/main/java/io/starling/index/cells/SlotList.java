package io.starling.index.cells;

import java.util.Arrays;

/**
 * The objects of one leaf in a bare array, grouped by speed class: the moving and then the still. Those that leave have
 * mostly moved, so they are found early. The leaf knows their number.
 */
final class SlotList {
    static final int START = 1;
    static final int[] EMPTY = {START};

    private static final int MOVING_END = 0;

    private SlotList() {}

    /** Makes a list of objects that are {@link #marked}. */
    static int[] of(int[] objects, int from, int to, int room) {
        if (from == to) {
            return EMPTY;
        }
        int[] list = new int[START + room];
        list[MOVING_END] = START;
        for (int i = from; i < to; i++) {
            add(list, i - from, objects[i]);
        }
        return list;
    }

    /** Returns an object's slot, with the sign bit set if it is moving. */
    static int marked(int slot, int moving) {
        return slot | moving << 31;
    }

    static int slot(int marked) {
        return marked & Integer.MAX_VALUE;
    }

    /** Returns one of the objects, marked. */
    static int get(int[] list, int index) {
        return list[START + index] | ((START + index - list[MOVING_END]) & Integer.MIN_VALUE);
    }

    static boolean isFull(int[] list, int count) {
        return START + count >= list.length;
    }

    static int[] longer(int[] list, int count) {
        return Arrays.copyOf(list, START + count + count / 2 + 4);
    }

    /** There is room. */
    static void add(int[] list, int count, int marked) {
        int end = START + count;
        int at = end + ((list[MOVING_END] - end) & marked >> 31);
        list[end] = list[at];
        list[at] = slot(marked);
        list[MOVING_END] += marked >>> 31;
    }

    static void remove(int[] list, int count, int marked) {
        int last = START + count - 1;
        int movingEnd = list[MOVING_END];
        int at = movingEnd + ((START - movingEnd) & marked >> 31);
        while (list[at] != slot(marked)) {
            at++;
        }
        int lastOfClass = last + ((movingEnd - 1 - last) & marked >> 31);
        list[at] = list[lastOfClass];
        list[lastOfClass] = list[last];
        list[MOVING_END] = movingEnd - (marked >>> 31);
    }
}
