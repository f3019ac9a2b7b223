package io.starling.index.queries;

import io.starling.index.objects.ChangeLog;
import io.starling.index.objects.Fleet;
import io.starling.index.results.ChangeWriter;
import io.starling.index.results.PartialSink;
import io.starling.index.store.Budget;
import io.starling.model.geo.Effort;
import io.starling.model.geo.Projection;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** The settle that is going on: its snapshot, what has changed, the time that is left, and where results go. */
final class Settling {
    // The prices of work, in nanoseconds. They were fitted to IndexBenchmark.
    static final int HIT_NANOS = 100;
    static final int MEMBER_NANOS = 80;
    static final int BYTES_PER_NANO = 4;
    static final int OBJECT_NANOS = 25;
    static final int SEARCH_NANOS = 2_000;

    /** No query spends much longer than this on its polygons without a look at the budget. */
    static final int STEP_NANOS = 2_000_000;

    final Fleet fleet;
    final ChangeLog log;
    final Budget budget = new Budget();
    final ChangeWriter writer;
    final Projection projection = new Projection();
    final Effort effort = new Effort();

    long snapshot;

    private long workedNanos;
    private long sentBytes;

    private final QueryTable table;

    Settling(Fleet fleet, QueryTable table) {
        this.fleet = fleet;
        this.table = table;
        log = new ChangeLog(fleet.table);
        writer = new ChangeWriter(fleet);
    }

    /** The price of all the hits, encoding and tests on polygons so far. Searches are paid from the budget. */
    long workedNanos() {
        return workedNanos + effort.nanos();
    }

    void begin(long next) {
        snapshot = next;
        sentBytes = 0;
    }

    /** Whether the present change is too long to follow those that this settle has sent. */
    boolean isOverlong(StandingQuery query) {
        return writer.bytes() > PartialSink.SHORT_BYTES
                && sentBytes + (long) writer.bytes() * query.subscribers() > PartialSink.SETTLE_BYTES;
    }

    /** First results that find it so wait for the next settle. */
    boolean isSpent() {
        return budget.isSpent() || sentBytes > PartialSink.SETTLE_BYTES;
    }

    void countHit() {
        workedNanos += HIT_NANOS;
    }

    /** Says that a query's result is not known, in place of whatever has been written of its change. */
    void sendPutOff(StandingQuery query, int count) {
        writer.cancel();
        writer.unfinished(false);
        send(query, count, 0);
    }

    /** Ends the present change, for each of the query's subscribers. */
    void send(StandingQuery query, int count, double lastMeters) {
        workedNanos +=
                (long) MEMBER_NANOS * writer.events() + (long) writer.bytes() * query.subscribers() / BYTES_PER_NANO;
        sentBytes += (long) writer.bytes() * query.subscribers();
        writer.end(query.tag, count, lastMeters);
        IntArrayList followers = query.followers;
        for (int i = 0; followers != null && i < followers.size(); i++) {
            writer.repeat(table.tag(followers.getInt(i)));
        }
    }
}
