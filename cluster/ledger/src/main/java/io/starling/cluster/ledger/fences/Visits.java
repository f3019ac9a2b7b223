package io.starling.cluster.ledger.fences;

import io.starling.api.v1.FenceEvent.Reason;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Which objects of one table are inside which fences. A visit is in two linked lists: its object's, by rising fence, and its
 * fence's. Its own number means nothing outside this copy.
 */
final class Visits {
    static final int NONE = 0;

    // A visit's flags.
    static final int DWELT = 1;
    /** The object may have been inside before this cluster knew it or the fence, so a backup may know better. */
    static final int FOUND_INSIDE = 2;
    /** It has a {@link Departure}. */
    static final int LEAVING = 4;
    /** Its fence has a dwell. So a table that is loaded can set its timers without the catalog. */
    static final int DWELLS = 8;
    /** It did not begin at its place in the order of arrival, since it was judged late, or began anew on another channel. */
    static final int REBEGUN = 16;

    static final int FLAG_BITS = 5;
    private static final int SLOT_BITS = 25;
    private static final int MOST_TOUCHED = 16;

    // The words of a slot.
    private static final int COUNT_AND_FIRST = 0;
    private static final int DOWNTIME = 1;
    private static final int SLOT_WORDS = 2;

    // The words of a visit.
    private static final int FENCE_AND_SLOT = 0;
    private static final int ORDINAL_FLAGS_AND_NEXT = 1;
    private static final int SNAPSHOT = 2;
    private static final int ENTERED = 3;
    private static final int FENCE_LINKS = 4;
    private static final int WORDS = 5;

    /**
     * The first report outside, and since when the object has been away by the timers' clock.
     *
     * @param leftBehind it was the fence that moved, which takes level 7
     */
    record Departure(long since, Sighting sighting, boolean leftBehind) {
        Reason reason() {
            return leftBehind ? Reason.FENCE : Reason.MOVED;
        }
    }

    private Words bySlot = new Words();
    private Words words = new Words();
    private Int2ObjectOpenHashMap<Departure> departures = new Int2ObjectOpenHashMap<>();
    /** Each fence's number of visits, and the first. */
    private final Long2LongOpenHashMap byFence = new Long2LongOpenHashMap();

    private int[] touched = {};
    private int count;
    private int highest;
    private int free = NONE;
    /** Where the last search ended. So searches by rising fence walk an object's list once between them. */
    private int finger = NONE;
    /** The visits that one report ends share theirs. */
    private @Nullable Departure lastDeparture;

    /** As they are now, but for the fences' lists, whose first visits the caller must note. */
    Visits frozen() {
        var copy = new Visits();
        copy.bySlot = bySlot.frozen();
        copy.words = words.frozen();
        copy.departures = departures.clone();
        copy.count = count;
        return copy;
    }

    int count() {
        return count;
    }

    long bytes() {
        return bySlot.bytes() + words.bytes() + 32L * byFence.size() + 96L * departures.size();
    }

    int first(int slot) {
        return (int) bySlot.get(slot * SLOT_WORDS + COUNT_AND_FIRST);
    }

    /** Brings the first visits of these slots into the cache, all at once. The result means nothing. */
    int touch(int[] slots, int slotCount) {
        if (touched.length < slotCount) {
            touched = new int[2 * slotCount];
        }
        for (int i = 0; i < slotCount; i++) {
            touched[i] = first(Math.max(0, slots[i]));
        }
        int sum = 0;
        for (int left = slotCount, depth = 0; left > 0 && depth < MOST_TOUCHED; depth++) {
            int kept = 0;
            for (int i = 0; i < left; i++) {
                touched[kept] = touched[i];
                kept += -touched[kept] >>> 31;
            }
            for (int i = 0; i < kept; i++) {
                sum += slot(touched[i]);
                touched[i] = next(touched[i]);
            }
            left = kept;
        }
        return sum;
    }

    int next(int visit) {
        return (int) word(visit, ORDINAL_FLAGS_AND_NEXT);
    }

    int find(int slot, long fence) {
        int visit = after(slot, before(slot, fence));
        return visit != NONE && fence(visit) == fence ? visit : NONE;
    }

    int countOf(int slot) {
        return high(bySlot.get(slot * SLOT_WORDS + COUNT_AND_FIRST));
    }

    /** Those that have any, in order. */
    long[] fences() {
        long[] fences = byFence.keySet().toLongArray();
        Arrays.sort(fences);
        return fences;
    }

    int countIn(long fence) {
        return high(byFence.get(fence));
    }

    int firstIn(long fence) {
        return (int) byFence.get(fence);
    }

    int nextInFence(int visit) {
        return (int) word(visit, FENCE_LINKS);
    }

    long fence(int visit) {
        return word(visit, FENCE_AND_SLOT) >>> SLOT_BITS;
    }

    int slot(int visit) {
        return (int) word(visit, FENCE_AND_SLOT) & ((1 << SLOT_BITS) - 1);
    }

    /** That of its {@code enter}. */
    long snapshot(int visit) {
        return word(visit, SNAPSHOT);
    }

    /** How many events of that snapshot and table came before. */
    int ordinal(int visit) {
        return high(word(visit, ORDINAL_FLAGS_AND_NEXT)) >>> FLAG_BITS;
    }

    long enteredMillis(int visit) {
        return word(visit, ENTERED);
    }

    /** From when its dwell counts. */
    long began(int visit) {
        return has(visit, REBEGUN) ? enteredMillis(visit) * 1000 : snapshot(visit);
    }

    int flags(int visit) {
        return high(word(visit, ORDINAL_FLAGS_AND_NEXT)) & ((1 << FLAG_BITS) - 1);
    }

    boolean has(int visit, int flag) {
        return (flags(visit) & flag) != 0;
    }

    void setFlags(int visit, int flags) {
        setWord(visit, ORDINAL_FLAGS_AND_NEXT, pair(ordinal(visit) << FLAG_BITS | flags, next(visit)));
    }

    /** The cluster's downtime up to a visitor's last report. What came later does not count towards its expiry. */
    long downMicros(int slot) {
        return bySlot.get(slot * SLOT_WORDS + DOWNTIME);
    }

    void setDownMicros(int slot, long micros) {
        bySlot.set(slot * SLOT_WORDS + DOWNTIME, micros);
    }

    boolean hasDepartures() {
        return !departures.isEmpty();
    }

    @Nullable
    Departure departure(int visit) {
        return has(visit, LEAVING) ? departures.get(visit) : null;
    }

    void setDeparture(int visit, @Nullable Departure departure) {
        if (departure != null) {
            lastDeparture = departure.equals(lastDeparture) ? lastDeparture : departure;
            departures.put(visit, lastDeparture);
            setFlags(visit, flags(visit) | LEAVING);
        } else if (has(visit, LEAVING)) {
            departures.remove(visit);
            setFlags(visit, flags(visit) & ~LEAVING);
        }
    }

    void setArrival(int visit, long snapshot, int ordinal, long enteredMillis, int flags) {
        setWord(visit, ORDINAL_FLAGS_AND_NEXT, pair(ordinal << FLAG_BITS | flags, next(visit)));
        setWord(visit, SNAPSHOT, snapshot);
        setWord(visit, ENTERED, enteredMillis);
    }

    /** The caller then sets its arrival. */
    int add(int slot, long fence) {
        int visit = free == NONE ? ++highest : free;
        free = next(visit);
        int earlier = before(slot, fence);
        setWord(visit, FENCE_AND_SLOT, fence << SLOT_BITS | slot);
        setWord(visit, ORDINAL_FLAGS_AND_NEXT, after(slot, earlier));
        link(slot, earlier, visit, 1);

        int follower = firstIn(fence);
        byFence.put(fence, pair(countIn(fence) + 1, visit));
        setWord(visit, FENCE_LINKS, pair(NONE, follower));
        if (follower != NONE) {
            setWord(follower, FENCE_LINKS, pair(visit, nextInFence(follower)));
        }
        count++;
        return visit;
    }

    void remove(int visit) {
        long fence = fence(visit);
        setDeparture(visit, null);
        link(slot(visit), before(slot(visit), fence), next(visit), -1);

        int leader = high(word(visit, FENCE_LINKS));
        int follower = nextInFence(visit);
        if (leader != NONE) {
            setWord(leader, FENCE_LINKS, pair(high(word(leader, FENCE_LINKS)), follower));
        }
        if (follower != NONE) {
            setWord(follower, FENCE_LINKS, pair(leader, nextInFence(follower)));
        }
        if (leader == NONE && follower == NONE) {
            byFence.remove(fence);
        } else {
            byFence.put(fence, pair(countIn(fence) - 1, leader == NONE ? follower : firstIn(fence)));
        }

        setWord(visit, ORDINAL_FLAGS_AND_NEXT, free);
        free = visit;
        count--;
    }

    /** Gives the memory back if most visits have ended, which gives the others new numbers. */
    Visits compacted(int slots) {
        if (count >= highest / 4 - 100) {
            return this;
        }
        var compact = new Visits();
        for (int slot = 0; slot < slots; slot++) {
            for (int visit = first(slot); visit != NONE; visit = next(visit)) {
                int moved = compact.add(slot, fence(visit));
                compact.setArrival(moved, snapshot(visit), ordinal(visit), enteredMillis(visit), flags(visit));
                compact.setDeparture(moved, departure(visit));
                compact.setDownMicros(slot, downMicros(slot));
            }
        }
        return compact;
    }

    /** The object's last visit of an earlier fence. */
    private int before(int slot, long fence) {
        int earlier = finger != NONE && slot(finger) == slot && fence(finger) < fence ? finger : NONE;
        for (int visit = after(slot, earlier); visit != NONE && fence(visit) < fence; visit = next(visit)) {
            earlier = visit;
        }
        finger = earlier;
        return earlier;
    }

    private int after(int slot, int earlier) {
        return earlier == NONE ? first(slot) : next(earlier);
    }

    private void link(int slot, int earlier, int visit, int added) {
        bySlot.set(
                slot * SLOT_WORDS + COUNT_AND_FIRST,
                pair(countOf(slot) + added, earlier == NONE ? visit : first(slot)));
        if (earlier != NONE) {
            setWord(earlier, ORDINAL_FLAGS_AND_NEXT, pair(high(word(earlier, ORDINAL_FLAGS_AND_NEXT)), visit));
        }
    }

    private long word(int visit, int word) {
        return words.get(visit * WORDS + word);
    }

    private void setWord(int visit, int word, long value) {
        words.set(visit * WORDS + word, value);
    }

    private static long pair(int high, int low) {
        return (long) high << Integer.SIZE | low;
    }

    private static int high(long pair) {
        return (int) (pair >>> Integer.SIZE);
    }
}
