package io.starling.cluster.queries.plans;

import static io.starling.cluster.queries.plans.PartTable.NONE;

import io.starling.cluster.parts.PartialEntries;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Asks for the first results of one audience's areas no faster than it can take them. Nobody knows an area's size
 * beforehand, so each request is charged a guess, and the charge is put right when the piece comes. The hosts gather
 * only what is asked for, so nothing piles up in the gateway.
 */
public final class FirstResultPace {
    /** About the most that a host sends for one request. */
    private static final int FULL_PIECE_BYTES = 600 << 10;

    /** An area on a border starts whole. One with more parts may be large, and shows that with its first. */
    private static final int BORDER_PARTS = 2;

    private static final double LONGEST_SAVING_SECONDS = 0.025;

    private final ArrayDeque<Plan> starting = new ArrayDeque<>(0);

    /** Oldest first, so that large results are finished one after another. */
    private final List<Plan> continuing = new ArrayList<>();

    private long creditBytes;
    private long creditNanos;
    private long requestedBytes;
    private int usualBytes = 64 << 10;

    public FirstResultPace(long nowNanos) {
        creditNanos = nowNanos;
    }

    void start(Plan plan) {
        if (!plan.queuedToStart) {
            plan.queuedToStart = true;
            starting.add(plan);
        }
    }

    /** Forgets the plans that wait no longer, which takes no credit. Returns whether any others do. */
    boolean tidy() {
        starting.removeIf(plan -> {
            plan.queuedToStart = plan.isPlaced();
            return !plan.queuedToStart;
        });
        forgetFinished();
        return isWaiting();
    }

    void keepOn(Plan plan) {
        if (!plan.queuedForPace) {
            plan.queuedForPace = true;
            continuing.add(plan);
        }
    }

    /** Takes each entry of a part that is not yet whole. Returns how much larger it is than was charged. */
    int onEntry(PartTable table, int part, PartialEntries.Reader entry) {
        int bytes = entry.size();
        if (!table.hasBegun(part) && table.expectedBytes(part) > 0) {
            usualBytes += (bytes - usualBytes) / 8;
        }
        Plan plan = table.plan(part);
        plan.pieceBytes =
                Math.max(plan.pieceBytes, entry.kind() == PartialEntries.Kind.WHOLE ? bytes : FULL_PIECE_BYTES);
        int excessBytes = bytes - table.expectedBytes(part);
        creditBytes -= excessBytes;
        table.setExpectedBytes(part, 0);
        return excessBytes;
    }

    /** What all its requests so far were charged. */
    long requestedBytes() {
        return requestedBytes;
    }

    /** The credit after some time, which is saved up only briefly. */
    static long refill(long creditBytes, long bytesPerSecond, long nanos) {
        double earnedBytes = bytesPerSecond * (nanos / 1e9);
        return (long) Math.min(Math.min(0, creditBytes) + earnedBytes, bytesPerSecond * LONGEST_SAVING_SECONDS);
    }

    /** Makes the requests of one cut. Returns whether more will be needed. */
    boolean serve(long bytesPerSecond, long nowNanos, PartTable table, Parts parts) {
        creditBytes = refill(creditBytes, bytesPerSecond, nowNanos - creditNanos);
        creditNanos = nowNanos;
        // With any credit, each queue gets one request, however large.
        boolean owed = creditBytes > 0 && !continuing.isEmpty();
        for (boolean first = creditBytes > 0; !starting.isEmpty() && (first || creditBytes >= usualBytes); ) {
            first &= !startFirstParts(starting.remove(), table, parts);
        }
        forgetFinished();
        for (Plan plan : continuing) {
            owed &= !requestMore(plan, owed, table, parts);
        }
        return isWaiting();
    }

    private boolean isWaiting() {
        return !starting.isEmpty() || !continuing.isEmpty();
    }

    private void forgetFinished() {
        continuing.removeIf(plan -> {
            plan.queuedForPace = plan.isPlaced() && !plan.isLive();
            return !plan.queuedForPace;
        });
    }

    /** Pieces that are still on their way may come with these, so there must be credit for them too. */
    private boolean requestMore(Plan plan, boolean owed, PartTable table, Parts parts) {
        int guessBytes = plan.pieceBytes > 0 ? plan.pieceBytes : FULL_PIECE_BYTES;
        long awaitedBytes = 0;
        for (int part = plan.firstPart; part != NONE; part = table.next(part)) {
            awaitedBytes += table.expectedBytes(part) == 0 ? 0 : guessBytes;
        }
        boolean requested = false;
        for (int part = plan.firstPart; part != NONE; part = table.next(part)) {
            boolean affordable = (owed && !requested && awaitedBytes == 0) || creditBytes >= awaitedBytes + guessBytes;
            PartTable.State state = table.state(part);
            if (affordable && (state == PartTable.State.UNSENT || state == PartTable.State.AWAITING_PULL)) {
                request(part, guessBytes, table, parts);
                requested = true;
            }
        }
        return requested;
    }

    private boolean startFirstParts(Plan plan, PartTable table, Parts parts) {
        plan.queuedToStart = false;
        int started = 0;
        for (int part = plan.isPlaced() ? plan.firstPart : NONE; part != NONE; part = table.next(part)) {
            boolean unsent = table.state(part) == PartTable.State.UNSENT;
            if (unsent && started > 0 && plan.parts > BORDER_PARTS) {
                keepOn(plan);
            } else if (unsent) {
                request(part, Math.max(1, usualBytes), table, parts);
                started++;
            }
        }
        return started > 0;
    }

    private void request(int part, int bytes, PartTable table, Parts parts) {
        table.setExpectedBytes(part, bytes);
        creditBytes -= bytes;
        requestedBytes += bytes;
        if (table.state(part) == PartTable.State.UNSENT) {
            parts.send(part);
        } else {
            parts.pull(part);
        }
    }
}
