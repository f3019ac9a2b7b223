package io.starling.index.queries;

import io.starling.index.matching.Takers;
import io.starling.index.objects.RegionObjects;
import io.starling.index.results.ChangeWriter;
import io.starling.index.results.PartialSink;
import io.starling.index.store.Bits;
import io.starling.index.store.SearchBudget;
import io.starling.model.geo.Effort;
import io.starling.model.geo.Projection;

/** The settle that is going on, as one {@link Desk} sees it: its snapshot, what has changed, the time that is left, and where results go. */
final class Settlement {
    // The prices of work, in nanoseconds. They were fitted to IndexBenchmark.
    static final int HIT_NANOS = 100;
    /** Beyond that, for a query by road. */
    static final int ROAD_HIT_NANOS = 400;

    static final int MEMBER_NANOS = 80;
    static final int BYTES_PER_NANO = 4;
    static final int OBJECT_NANOS = 25;
    static final int CORNER_NANOS = 50;
    static final int SEARCH_NANOS = 2_000;

    /** No query spends much longer than this on its polygons without a look at the budget. */
    static final int STEP_NANOS = 2_000_000;

    /** The most that a member takes besides its set of tags and its list of field names. */
    private static final int MEMBER_BYTES = 320;

    final RegionObjects fleet;
    final QueryTable table;
    /**
     * The slots of whose next change some query must hear, even if the object only leaves a cell or stays where it is. Those
     * are the candidates of nearest queries, the members of areas that report moves, and what {@link Screening} adds. A change takes its slot out, and a
     * query that still cares adds it again.
     */
    final Bits held;

    /** The changes whose object has kept its tags, its marks and its grids, so that its new labels matter only to ranges. */
    final Bits onlyFields;

    final SearchBudget budget = new SearchBudget();
    final Takers takers = new Takers();
    final Ranking ranking;
    final ChangeWriter writer;
    final Screening screening;
    final Survivors survivors = new Survivors(this);
    final Projection projection = new Projection();
    final Effort effort = new Effort();

    // The limits of PartialSink, or less in a small room. A change is copied several times on its way to a caller.
    final int pieceBytes;
    final int changeBytes;
    private final int settleBytes;
    private final long roomBytes;

    long snapshot;

    private long workedNanos;
    private long sentBytes;

    /** How many desks are at work. Each counts its bytes so many times, as though the others sent as much. */
    private int desks = 1;

    private long sentBytesAlone;

    Settlement(RegionObjects fleet, QueryTable table, long roomBytes) {
        this(fleet, table, roomBytes, new Bits(), new Bits());
    }

    private Settlement(RegionObjects fleet, QueryTable table, long roomBytes, Bits held, Bits onlyFields) {
        this.roomBytes = roomBytes;
        this.held = held;
        this.onlyFields = onlyFields;
        pieceBytes = (int) Math.min(PartialSink.PIECE_BYTES, roomBytes / 128);
        changeBytes = (int) Math.min(PartialSink.CHANGE_BYTES, roomBytes / 64);
        settleBytes = (int) Math.min(PartialSink.SETTLE_BYTES, roomBytes / 32);
        this.fleet = fleet;
        this.table = table;
        ranking = new Ranking(table.rows, table.charts, fleet, table::at);
        writer = new ChangeWriter(fleet, ranking);
        screening = new Screening(this, table, fleet);
    }

    Settlement forAnotherDesk() {
        return new Settlement(fleet, table, roomBytes, held, onlyFields);
    }

    /** Whether other desks are at work too. */
    boolean isShared() {
        return desks > 1;
    }

    /** Each desk gets all the time that the region's own has left, which is one of them. */
    void beginSharing(Settlement own, int threads) {
        held.reserve(fleet.table.slots());
        desks = threads;
        snapshot = own.snapshot;
        writer.begin(snapshot);
        survivors.forget();
        budget.set(own.budget.nanosLeft());
        sentBytes = own.sentBytes;
        sentBytesAlone = sentBytes;
    }

    /** The region's own comes first. */
    void endSharing(Settlement own) {
        long bytes = (sentBytes - sentBytesAlone) / desks;
        sentBytes = sentBytesAlone;
        own.sentBytes += bytes;
        own.budget.set(Math.min(own.budget.nanosLeft(), budget.nanosLeft()));
        desks = 1;
    }

    /** Puts the object among those that are {@link #held}. */
    void hold(int slot) {
        if (isShared()) {
            held.addAtomically(slot);
        } else {
            held.add(slot);
        }
    }

    /** The price of all the hits, encoding and tests on polygons so far. Searches are paid from the budget. */
    long workedNanos() {
        return workedNanos + effort.nanos();
    }

    void begin(long next) {
        snapshot = next;
        writer.begin(next);
        survivors.forget();
        sentBytes = 0;
    }

    /** Whether the present change is too long to follow those that this settle has sent. */
    boolean isOverlong(int row) {
        return writer.bytes() > PartialSink.SHORT_BYTES
                && sentBytes + (long) writer.bytes() * subscribers(row) > settleBytes;
    }

    /** How many whole results of this many members one settle may send, and at least one. */
    int resultsThatFit(int members) {
        long resultBytes = (long) Math.min(members, fleet.size()) * (MEMBER_BYTES + 2L * fleet.labels.longestBytes());
        return (int) Math.max(1, settleBytes / Math.max(1, resultBytes));
    }

    /** First results that find it so wait for the next settle. */
    boolean isSpent() {
        return budget.isSpent() || sentBytes > settleBytes;
    }

    /** Returns 1 if the object has new labels that the query may judge otherwise, or else 0. */
    int relabeled(int row, int change) {
        int ignoresValues = (table.rows.flags(row, QueryRows.VALUES) - 1) >>> 31;
        return fleet.log.relabeled(change) & ~(onlyFields.count(change) & ignoresValues);
    }

    void countRoadHits(int hits) {
        workedNanos += (long) ROAD_HIT_NANOS * hits;
    }

    void countHits(int hits) {
        workedNanos += (long) HIT_NANOS * hits;
    }

    /** Says that a query's result is not known, in place of whatever has been written of its change. */
    void sendPutOff(int row, int count) {
        writer.putOff(false);
        send(row, count, 0);
    }

    /** Says that there is no room for a query. */
    void sendRefusal(int row) {
        writer.putOff(true);
        send(row, 0, 0);
    }

    /** Ends the present change, for each of the query's subscribers. */
    void send(int row, int count, double lastMeters) {
        long bytes = (long) writer.bytes() * subscribers(row);
        workedNanos += (long) MEMBER_NANOS * writer.events() + bytes / BYTES_PER_NANO;
        sentBytes += bytes * desks;
        if (table.rows.is(row, QueryRows.VALUES)) {
            writer.include(table.includes(row));
        }
        writer.end(table.rows.tag(row), count, lastMeters);
        for (int subscriber = 1; subscriber < subscribers(row); subscriber++) {
            writer.repeat(table.tag(table.at(row).handle(subscriber)));
        }
    }

    private int subscribers(int row) {
        return table.rows.is(row, QueryRows.SHARED) ? table.at(row).subscribers() : 1;
    }
}
