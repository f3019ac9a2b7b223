package io.starling.client.internal.writes;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The pages of one buffer that nobody reads any more. Late outcomes keep more pages in use. If those were made anew,
 * each would live just long enough for the collector to copy it, and its pauses would make the outcomes later still.
 */
public final class PagePool {
    /** What a client holds in writes without an outcome, by default. */
    private static final long MOST_BYTES = 64 << 20;

    /** After so many pages were taken and left another, one is given up. */
    private static final int TAKES_PER_SHRINK = 256;

    /** The last one is the likeliest to be in the processor's cache. */
    private final ArrayDeque<WritePage> free = new ArrayDeque<>(0);

    private long bytes;
    private int takesWithSurplus;

    /** Returns an empty page, with the caller as its one reader. A new one has room for so many writes. */
    public WritePage take(int writes) {
        WritePage page = poll();
        if (page == null) {
            return new WritePage(writes, this::give);
        }
        page.sheet.clear();
        page.hold();
        return page;
    }

    private synchronized void give(WritePage page) {
        if (bytes < MOST_BYTES) {
            bytes += page.memoryBytes();
            free.addLast(page);
        }
    }

    private synchronized @Nullable WritePage poll() {
        if (free.size() > 1 && ++takesWithSurplus % TAKES_PER_SHRINK == 0) {
            bytes -= free.removeFirst().memoryBytes();
        }
        WritePage page = free.pollLast();
        bytes -= page == null ? 0 : page.memoryBytes();
        return page;
    }
}
