package io.starling.cluster.feed;

import java.util.Arrays;

/** One region's rows in the order of their snapshots, which is the order in which they apply. It reuses its buffers. */
final class RowQueue {
    /** A steady feed needs no more. Those of a backlog are left to the collector. */
    private static final int KEPT_BUFFERS = 4;

    /** Those in use, and after them the spare ones. */
    private Rows[] all = {new Rows()};

    private int size;

    boolean isEmpty() {
        return size == 0;
    }

    boolean hasThrough(long snapshot) {
        return size > 0 && all[0].snapshot <= snapshot;
    }

    Rows first() {
        return all[0];
    }

    /** Where to add the rows of this snapshot. */
    Rows at(long snapshot) {
        int after = size;
        while (after > 0 && all[after - 1].snapshot > snapshot) {
            after--;
        }
        return after > 0 && all[after - 1].snapshot == snapshot ? all[after - 1] : insert(after, snapshot);
    }

    void removeFirst() {
        Rows spent = all[0];
        spent.clear();
        size--;
        if (size > 0) {
            System.arraycopy(all, 1, all, 0, size);
            all[size] = spent;
        } else if (all.length > KEPT_BUFFERS) {
            all = new Rows[] {new Rows()};
        }
    }

    long bytes() {
        long bytes = 0;
        for (int i = 0; i < size; i++) {
            bytes += all[i].unreadBytes();
        }
        return bytes;
    }

    private Rows insert(int index, long snapshot) {
        if (size == all.length) {
            all = Arrays.copyOf(all, size + 1);
            all[size] = new Rows();
        }
        Rows rows = all[size];
        if (index < size) {
            System.arraycopy(all, index, all, index + 1, size - index);
            all[index] = rows;
        }
        size++;
        rows.snapshot = snapshot;
        return rows;
    }
}
