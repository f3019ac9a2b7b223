package io.starling.cluster.ledger.table;

import io.starling.cluster.rows.Malformed;
import io.starling.cluster.wire.ImagePage;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The {@link Trail} of each slot's {@link UsedVersions}. A fleet that never skips a seq needs one bit an object, and any other
 * 16 bytes. A fleet that counts by the clock changes one with each report, so unlike in a {@link SlotColumn} the chunks are large,
 * and their heads stay in the cache.
 */
final class Trails {
    private static final int CHUNK_SLOTS = 8 * Pages.PAGE_SLOTS;
    private static final long[] NO_HALVES = {};

    /** Each has the low and the high half of its slots, up to the last page that needs them. */
    private long[][] chunks = {};

    /** For each chunk, how many of its slots have halves other than 0. A frozen copy has no use for it. */
    private int[] filled = {};

    /** The chunks that no frozen copy shares, and that may therefore change in place. */
    private final BitSet own = new BitSet(0);

    /** The slots whose trail is {@link UsedVersions#NOTHING_EARLIER}. It counts only while their halves are 0. */
    private BitSet bare = new BitSet(0);

    private long bytes;

    /** Fills the trail with the slot's, and returns it. */
    Trail get(int slot, Trail into) {
        long[] chunk = chunkOf(slot);
        int at = at(slot);
        return at < chunk.length && chunk[at] != 0
                ? into.set(chunk[at], chunk[at + 1])
                : into.set(bare.get(slot) ? UsedVersions.NOTHING_EARLIER : 0, 0);
    }

    /** One whose low half is 0 has no number. */
    void set(int slot, long low, long high) {
        if (low != 0 && (low != UsedVersions.NOTHING_EARLIER || high != 0)) {
            put(slot, low, high);
            return;
        }
        bare.set(slot, low != 0);
        long[] chunk = chunkOf(slot);
        if (at(slot) < chunk.length && chunk[at(slot)] != 0) {
            put(slot, 0, 0);
            if (filled[slot / CHUNK_SLOTS] == 0) {
                replace(slot / CHUNK_SLOTS, NO_HALVES);
            }
        }
    }

    /** Fetches these slots' trails into the cache. */
    int touch(int[] slots, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            long[] chunk = chunkOf(slots[i]);
            sum += at(slots[i]) < chunk.length ? chunk[at(slots[i])] : 0;
        }
        return (int) sum;
    }

    long bytes() {
        return bytes;
    }

    /** The trails as they are now. The two share each chunk until it next changes. */
    Trails frozen() {
        var copy = new Trails();
        copy.chunks = chunks.clone();
        copy.bare = (BitSet) bare.clone();
        own.clear();
        return copy;
    }

    void save(int page, ImagePage.Builder into) {
        int from = page * Pages.PAGE_SLOTS;
        var trail = new Trail();
        int to = from + Pages.PAGE_SLOTS;
        while (to > from && get(to - 1, trail).low == 0) {
            to--;
        }
        for (int slot = from; slot < to; slot++) {
            into.addTrails(get(slot, trail).low).addTrails(trail.high);
        }
    }

    void load(int page, ImagePage saved) {
        int count = saved.getTrailsCount();
        Malformed.unless(count % 2 == 0 && count <= 2 * Pages.PAGE_SLOTS, "the trails do not match their page");
        for (int half = 0; half < count; half += 2) {
            set(page * Pages.PAGE_SLOTS + half / 2, saved.getTrails(half), saved.getTrails(half + 1));
        }
    }

    private void put(int slot, long low, long high) {
        int number = slot / CHUNK_SLOTS;
        long[] chunk = chunkOf(slot);
        if (at(slot) >= chunk.length || !own.get(number)) {
            int throughItsPage = at(slot | (Pages.PAGE_SLOTS - 1)) + 2;
            chunk = Arrays.copyOf(chunk, Math.max(chunk.length, throughItsPage));
            replace(number, chunk);
        }
        if ((low == 0) != (chunk[at(slot)] == 0)) {
            filled[number] += low == 0 ? -1 : 1;
        }
        chunk[at(slot)] = low;
        chunk[at(slot) + 1] = high;
    }

    private void replace(int number, long[] chunk) {
        if (number >= chunks.length) {
            int known = chunks.length;
            chunks = Arrays.copyOf(chunks, number + 1);
            filled = Arrays.copyOf(filled, number + 1);
            Arrays.fill(chunks, known, chunks.length, NO_HALVES);
        }
        bytes += (long) Long.BYTES * (chunk.length - chunks[number].length);
        chunks[number] = chunk;
        own.set(number);
    }

    private long[] chunkOf(int slot) {
        return slot / CHUNK_SLOTS < chunks.length ? chunks[slot / CHUNK_SLOTS] : NO_HALVES;
    }

    private static int at(int slot) {
        return slot % CHUNK_SLOTS * 2;
    }
}
