package io.starling.cluster.queries.plans;

import io.starling.cluster.parts.PartIds;
import io.starling.cluster.parts.PartialEntries;
import io.starling.cluster.queries.hosts.Route;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The parts, each a row of one cache line, and named by its slot. A plan's parts form a list.
 *
 * <p>The usual entry is of a live plan with one part, and stays certified. All that it needs lies at the start of the
 * row, the part's <em>shortcut</em>, so that it is passed on without a look at the plan.
 */
@SuppressWarnings({"EnumOrdinal", "ReferenceEquality"}) // Storing the same object again is work for the collector.
final class PartTable {
    static final int NONE = -1;

    enum State {
        /** It waits to be installed, perhaps for its audience's pace. */
        UNSENT,
        /** Its piece of a large area is being cut. */
        CUTTING,
        SENT,
        /** The host has sent some of the result. */
        BEGUN,
        /** The host waits to be asked for more of it. */
        AWAITING_PULL
    }

    // The shortcut's columns. The first is the use in the part's id while it is open.
    private static final int SHORTCUT = 0;
    private static final int NUMBER = 1;
    private static final int LEAST_COUNT = 2;
    private static final int MOST_METERS = 3;
    private static final int TRAFFIC = 4;

    // The others. The last takes two columns, and two are spare.
    private static final int USE = 5;
    private static final int NEXT = 6;
    private static final int FLAGS = 7;
    private static final int COUNT = 8;
    private static final int REACH = 9;
    private static final int EXPECTED_BYTES = 10;
    private static final int AREA_BYTES = 11;
    private static final int LAST_METERS = 12;
    private static final int COLUMNS = 16;

    /** A large array starts on a line, so this puts each row on one, after the array's header. */
    private static final int PADDING = 12;

    private static final int STATE_MASK = 7;
    private static final int INSTALLED = 8;
    private static final int WHOLE = 16;
    private static final int DISPLACED = 32;
    private static final int BEGUN = 64;
    private static final int CLOSED = -1;
    private static final State[] STATES = State.values();

    /** An entry costs as much as this many bytes of its change. */
    private static final int BYTES_PER_ENTRY = 100;

    /** Keeps the compiler from dropping the reads that only fill the cache. */
    long fetched;

    private final IntArrayList free = new IntArrayList();
    private final int[] batch = new int[256];
    private @Nullable Plan[] plans = {};
    private @Nullable Route[] routes = {};
    private @Nullable Audience[] audiences = {};
    private int[] rows = {};
    private int slots;

    int slots() {
        return slots;
    }

    int size() {
        return slots - free.size();
    }

    /** Returns an unsent part, which is in no list yet. */
    int add(Plan plan, Route route) {
        int part = free.isEmpty() ? slots++ : free.popInt();
        if (part == plans.length) {
            int capacity = part + part / 2 + 16;
            plans = Arrays.copyOf(plans, capacity);
            routes = Arrays.copyOf(routes, capacity);
            audiences = Arrays.copyOf(audiences, capacity);
            rows = Arrays.copyOf(rows, at(capacity, 0));
        }
        plans[part] = plan;
        routes[part] = route;
        route.parts++;
        plan.unbegunParts++;
        rows[at(part, SHORTCUT)] = CLOSED;
        return part;
    }

    /** Makes it unsent, with an id that no host knows yet. Whatever its host has in the slot stays there. */
    void renew(int part) {
        plan(part).unbegunParts += hasBegun(part) ? 1 : 0;
        enter(part, State.UNSENT);
        rows[at(part, SHORTCUT)] = CLOSED;
        long next = PartIds.next(id(part));
        if (isInstalled(part)) {
            route(part).link.installed.remove(id(part));
            route(part).link.installed.add(next);
        }
        rows[at(part, USE)] = PartIds.use(next);
        rows[at(part, FLAGS)] &= INSTALLED;
        rows[at(part, COUNT)] = 0;
        rows[at(part, EXPECTED_BYTES)] = 0;
        setAreaBytes(part, 0);
    }

    /** It is unsent, and not installed. */
    void reroute(int part, Route route) {
        route(part).parts--;
        routes[part] = route;
        route.parts++;
    }

    /** It is unsent, not installed, and in no list. */
    void remove(int part) {
        route(part).parts--;
        plan(part).unbegunParts--;
        plans[part] = null;
        routes[part] = null;
        audiences[part] = null;
        rows[at(part, TRAFFIC)] = 0;
        free.add(part);
    }

    long id(int part) {
        return PartIds.of(part, rows[at(part, USE)]);
    }

    /** The part with this id, or {@link #NONE} if it has ended or been renewed. */
    int find(long id) {
        int part = PartIds.slot(id);
        return rows[at(part, USE)] == PartIds.use(id) ? part : NONE;
    }

    /** Null if the slot is free. */
    @Nullable
    Route routeAt(int slot) {
        return routes[slot];
    }

    Route route(int part) {
        return Objects.requireNonNull(routes[part]);
    }

    Plan plan(int part) {
        return Objects.requireNonNull(plans[part]);
    }

    int next(int part) {
        return rows[at(part, NEXT)];
    }

    void setNext(int part, int next) {
        rows[at(part, NEXT)] = next;
    }

    State state(int part) {
        return STATES[rows[at(part, FLAGS)] & STATE_MASK];
    }

    void enter(int part, State next) {
        int starts = (next == State.SENT ? 1 : 0) - (state(part) == State.SENT ? 1 : 0);
        if (starts != 0) {
            route(part).link.starting += starts;
        }
        rows[at(part, FLAGS)] = (rows[at(part, FLAGS)] & ~STATE_MASK) | next.ordinal();
    }

    /** Whether its host has something in its slot. That is so until the gateway drops it, even if it has ended there. */
    boolean isInstalled(int part) {
        return has(part, INSTALLED);
    }

    void setInstalled(int part, boolean installed) {
        if (installed == isInstalled(part)) {
            return;
        }
        plan(part).hostsChanged = true;
        set(part, INSTALLED, installed);
        if (installed) {
            route(part).link.installed.add(id(part));
        } else {
            route(part).link.installed.remove(id(part));
        }
    }

    /** Whether it has had an entry. */
    boolean hasBegun(int part) {
        return has(part, BEGUN);
    }

    void begin(int part, long snapshot) {
        Plan plan = plan(part);
        plan.unbegunParts--;
        plan.begunAt = Math.max(plan.begunAt, snapshot);
        set(part, BEGUN, true);
        enter(part, State.BEGUN);
    }

    /** Notes what an entry says of the whole part. A shortcut leaves these as they were. */
    void apply(int part, PartialEntries.Reader entry) {
        set(part, WHOLE, entry.kind() == PartialEntries.Kind.WHOLE);
        rows[at(part, COUNT)] = entry.count();
        putLong(at(part, LAST_METERS), Double.doubleToRawLongBits(entry.measure()));
    }

    boolean isWhole(int part) {
        return has(part, WHOLE);
    }

    int count(int part) {
        return rows[at(part, COUNT)];
    }

    double lastMeters(int part) {
        return Double.longBitsToDouble(getLong(at(part, LAST_METERS)));
    }

    /** While a nearest query's part has fewer than k members, its region has no others within this distance. */
    double reachMeters(int part) {
        return Float.intBitsToFloat(rows[at(part, REACH)]);
    }

    /** It is rounded down. */
    void setReachMeters(int part, double meters) {
        rows[at(part, REACH)] = floatAtMost(meters);
    }

    /** Whether its host measures from where the query used to be. Then it is of use only while it has no members. */
    boolean isDisplaced(int part) {
        return has(part, DISPLACED);
    }

    void displace(int part) {
        set(part, DISPLACED, true);
    }

    /** What the pace was charged for the piece that it owes. */
    int expectedBytes(int part) {
        return rows[at(part, EXPECTED_BYTES)];
    }

    void setExpectedBytes(int part, int bytes) {
        rows[at(part, EXPECTED_BYTES)] = bytes;
    }

    /** Keeps the sum in its plan too. */
    void setAreaBytes(int part, int bytes) {
        if (bytes != rows[at(part, AREA_BYTES)]) {
            plan(part).areaBytes += bytes - rows[at(part, AREA_BYTES)];
            rows[at(part, AREA_BYTES)] = bytes;
        }
    }

    /** Entries of the plan's only part pass while they have this many members, none of them farther than this. */
    void openShortcut(Plan plan, int leastCount, double mostMeters) {
        int part = plan.firstPart;
        if (audiences[part] != plan.audience) {
            audiences[part] = plan.audience;
        }
        rows[at(part, SHORTCUT)] = rows[at(part, USE)];
        rows[at(part, NUMBER)] = plan.number;
        rows[at(part, LEAST_COUNT)] = leastCount;
        rows[at(part, MOST_METERS)] = floatAtMost(mostMeters);
    }

    /** A copy of the plan's list, which stays as it is while that changes. */
    int[] partsOf(Plan plan) {
        return IntStream.iterate(plan.firstPart, part -> part != NONE, this::next)
                .toArray();
    }

    void closeShortcut(int part) {
        rows[at(part, SHORTCUT)] = CLOSED;
    }

    /**
     * Reads what the next entries will need, in loops so short that the cache misses overlap.
     *
     * @return how many entries that was
     */
    int fetch(PartialEntries.Reader ahead) {
        long read = ahead.fetch();
        int count = 0;
        while (count < batch.length && ahead.next()) {
            batch[count++] = PartIds.slot(ahead.part());
        }
        // A store whose place depends on these reads would hold up the reads after it, so there is none.
        for (int i = 0; i < count; i++) {
            read += rows[at(batch[i], SHORTCUT)] + (audiences[batch[i]] == null ? 1L : 0);
        }
        int closed = 0;
        for (int i = 0; i < count; i++) {
            int part = batch[i];
            batch[closed] = part;
            closed += rows[at(part, SHORTCUT)] >>> 31;
        }
        for (int i = 0; i < closed; i++) {
            Plan plan = plans[batch[i]];
            read += plan == null ? 0 : plan.number + plan.floor + plan.chargedBytes + (plan.merge == null ? 0 : 1);
            read += routes[batch[i]] == null ? 1 : 0;
        }
        for (int i = 0; i < closed; i++) {
            Plan plan = plans[batch[i]];
            read += plan == null ? 0 : plan.search.k;
        }
        fetched += read;
        return count;
    }

    /** Returns false if the entry needs thought. So do the part's later ones then, until its shortcut is opened again. */
    boolean pass(long snapshot, PartialEntries.Reader entry) {
        int part = PartIds.slot(entry.part());
        int row = at(part, 0);
        Audience audience = audiences[part];
        if (rows[row + SHORTCUT] != PartIds.use(entry.part()) || audience == null) {
            return false;
        }
        if (entry.kind() != PartialEntries.Kind.WHOLE
                || entry.count() < rows[row + LEAST_COUNT]
                || entry.measure() > Float.intBitsToFloat(rows[row + MOST_METERS])
                || !audience.isReading()) {
            rows[row + SHORTCUT] = CLOSED;
            return false;
        }
        if (entry.changeLength() > 0) {
            addTraffic(part, entry.changeLength(), 1);
            audience.onFarthest(rows[row + NUMBER], entry.count(), entry.measure());
            audience.onChange(rows[row + NUMBER], snapshot, entry.bytes(), entry.changeOffset(), entry.changeLength());
        }
        return true;
    }

    /** Counts the work of handling a change this many times. */
    void addTraffic(int part, int bytes, int times) {
        long sum = rows[at(part, TRAFFIC)] + (long) times * (bytes + BYTES_PER_ENTRY);
        rows[at(part, TRAFFIC)] = (int) Math.min(Integer.MAX_VALUE, sum);
    }

    /** In bytes, with older ones counting for less. */
    int traffic(int slot) {
        return rows[at(slot, TRAFFIC)];
    }

    void halveTraffic(int slot) {
        rows[at(slot, TRAFFIC)] /= 2;
    }

    private static int at(int part, int column) {
        return PADDING + part * COLUMNS + column;
    }

    private static int floatAtMost(double value) {
        float near = (float) value;
        return Float.floatToRawIntBits(near > value ? Math.nextDown(near) : near);
    }

    private boolean has(int part, int flag) {
        return (rows[at(part, FLAGS)] & flag) != 0;
    }

    private void set(int part, int flag, boolean value) {
        rows[at(part, FLAGS)] = (rows[at(part, FLAGS)] & ~flag) | (value ? flag : 0);
    }

    private long getLong(int index) {
        return (long) rows[index] << Integer.SIZE | Integer.toUnsignedLong(rows[index + 1]);
    }

    private void putLong(int index, long value) {
        rows[index] = (int) (value >>> Integer.SIZE);
        rows[index + 1] = (int) value;
    }
}
