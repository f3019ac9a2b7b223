package io.starling.index.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Hands out small numbers from 0 up, and uses again those that come back. */
public final class Numbers {
    private final IntArrayList free = new IntArrayList(0);
    private int limit;

    public int take() {
        return free.isEmpty() ? limit++ : free.popInt();
    }

    public void giveBack(int number) {
        free.add(number);
    }

    /** Every number in use is below this. */
    public int limit() {
        return limit;
    }

    public int inUse() {
        return limit - free.size();
    }
}
