package io.starling.cluster.ledger.table;

import io.starling.cluster.ledger.rows.Malformed;
import io.starling.cluster.wire.ImagePage;
import java.util.BitSet;
import java.util.stream.IntStream;

/** The {@link Trail} of each slot's {@link UsedVersions}. A fleet that never skips a seq needs one bit an object, and any other 16 bytes. */
final class Trails {
    /** The two halves of a slot lie side by side, so that a report reads one line of memory. */
    private SlotColumn halves = new SlotColumn();

    /** The slots whose trail is {@link UsedVersions#NOTHING_EARLIER}. Their halves are 0. */
    private BitSet bare = new BitSet(0);

    long low(int slot) {
        return bare.get(slot) ? UsedVersions.NOTHING_EARLIER : halves.get(2 * slot);
    }

    long high(int slot) {
        return halves.get(2 * slot + 1);
    }

    void set(int slot, long low, long high) {
        boolean isBare = low == UsedVersions.NOTHING_EARLIER && high == 0;
        if (isBare != bare.get(slot)) {
            bare.flip(slot);
        }
        halves.set(2 * slot, isBare ? 0 : low);
        halves.set(2 * slot + 1, high);
    }

    boolean takesPages() {
        return halves.bytes() > 0;
    }

    /** Fetches these slots' trails into the cache. */
    int touch(int[] slots, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += halves.get(2 * slots[i]);
        }
        return (int) sum;
    }

    long bytes() {
        return halves.bytes();
    }

    Trails frozen() {
        var copy = new Trails();
        copy.halves = halves.frozen();
        copy.bare = (BitSet) bare.clone();
        return copy;
    }

    void save(int page, ImagePage.Builder into) {
        int from = page * Pages.PAGE_SLOTS;
        if (IntStream.range(from, from + Pages.PAGE_SLOTS).anyMatch(slot -> (low(slot) | high(slot)) != 0)) {
            for (int slot = from; slot < from + Pages.PAGE_SLOTS; slot++) {
                into.addTrails(low(slot)).addTrails(high(slot));
            }
        }
    }

    void load(int page, ImagePage saved) {
        int count = saved.getTrailsCount();
        Malformed.unless(count == 0 || count == 2 * Pages.PAGE_SLOTS, "some trails of a page are missing");
        for (int half = 0; half < count; half += 2) {
            set(page * Pages.PAGE_SLOTS + half / 2, saved.getTrails(half), saved.getTrails(half + 1));
        }
    }
}
