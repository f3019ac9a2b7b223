package io.starling.cluster.queries.plans;

import io.starling.cluster.parts.PartialEntries;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Lets the audiences take turns at their areas' first results. All together get no more than the quickest may have
 * alone, so a caller gains nothing by opening many streams. A newcomer goes first, so a small area waits for no large ones.
 */
final class FirstResults {
    private final PartTable table;
    private final Parts parts;
    private final ObjectLinkedOpenHashSet<Audience> waiting = new ObjectLinkedOpenHashSet<>();

    /** How many of the gateway's actors ask for first results. They share its link, and so its pace. */
    private final AtomicLong askers;

    private boolean asking;
    private long creditBytes;
    private long creditNanos;

    FirstResults(PartTable table, Parts parts, AtomicLong askers, long nowNanos) {
        this.askers = askers;
        this.table = table;
        this.parts = parts;
        creditNanos = nowNanos;
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    /** Its parts are unsent. */
    void start(Plan plan) {
        plan.audience.pace().start(plan);
        if (!waiting.contains(plan.audience.pacer())) {
            waiting.addAndMoveToFirst(plan.audience.pacer());
        }
    }

    void wantPull(int part) {
        Plan plan = table.plan(part);
        table.enter(part, PartTable.State.AWAITING_PULL);
        plan.audience.pace().keepOn(plan);
        waiting.add(plan.audience.pacer());
    }

    /** Takes each entry of an area's part that is not yet whole. A part that resumes is not charged to all. */
    void onEntry(int part, PartialEntries.Reader entry) {
        Plan plan = table.plan(part);
        boolean requested = table.expectedBytes(part) > 0;
        int excessBytes = plan.audience.pace().onEntry(table, part, entry);
        creditBytes -= requested ? excessBytes : 0;
    }

    /** An audience that has closed, or does not read, earns no credit and would keep its ended plans for ever. */
    void tidy() {
        waiting.removeIf(audience -> !audience.pace().tidy());
    }

    /** Asks for as much as is due at this cut. */
    void serve(long nowNanos) {
        if (waiting.isEmpty()) {
            setAsking(false);
            return;
        }
        long bytesPerSecond = 0;
        for (Audience audience : waiting) {
            bytesPerSecond = Math.max(bytesPerSecond, audience.firstBytesPerSecond());
        }
        setAsking(bytesPerSecond > 0);
        creditBytes =
                FirstResultPace.refill(creditBytes, bytesPerSecond / Math.max(1, askers.get()), nowNanos - creditNanos);
        creditNanos = nowNanos;
        for (int turns = waiting.size(); turns > 0 && (creditBytes > 0 || bytesPerSecond == 0); turns--) {
            Audience audience = waiting.removeFirst();
            FirstResultPace pace = audience.pace();
            long before = pace.requestedBytes();
            if (pace.serve(audience.firstBytesPerSecond(), nowNanos, table, parts)) {
                waiting.add(audience);
            }
            creditBytes -= pace.requestedBytes() - before;
        }
    }

    private void setAsking(boolean next) {
        if (next != asking) {
            asking = next;
            askers.addAndGet(next ? 1 : -1);
        }
    }
}
