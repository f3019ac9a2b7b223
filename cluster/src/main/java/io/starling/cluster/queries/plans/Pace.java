package io.starling.cluster.queries.plans;

import io.starling.cluster.region.PartialEntries;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Asks for the first results of one audience's areas no faster than it can take them. Nobody knows an area's size
 * beforehand, so each request is charged a guess, and the charge is put right when the piece comes. The hosts gather
 * only what is asked for, so nothing piles up in the gateway.
 */
public final class Pace {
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
    private int usualBytes = 64 << 10;

    public Pace(long nowNanos) {
        creditNanos = nowNanos;
    }

    void start(Plan plan) {
        starting.add(plan);
    }

    void keepOn(Plan plan) {
        if (!plan.queuedForPace) {
            plan.queuedForPace = true;
            continuing.add(plan);
        }
    }

    /** Takes each entry of a part that is not yet whole. */
    void onEntry(Part part, PartialEntries.Reader entry) {
        int bytes = entry.size();
        if (part.begunAt == 0 && part.expectedBytes > 0) {
            usualBytes += (bytes - usualBytes) / 8;
        }
        part.plan.pieceBytes =
                Math.max(part.plan.pieceBytes, entry.kind() == PartialEntries.Kind.WHOLE ? bytes : FULL_PIECE_BYTES);
        creditBytes += part.expectedBytes - bytes;
        part.expectedBytes = 0;
    }

    /** Makes the requests of one cut. Returns whether more will be needed. */
    boolean serve(long bytesPerSecond, long nowNanos, Placer placer) {
        double earnedBytes = bytesPerSecond * ((nowNanos - creditNanos) / 1e9);
        creditNanos = nowNanos;
        creditBytes = (long) Math.min(Math.min(0, creditBytes) + earnedBytes, bytesPerSecond * LONGEST_SAVING_SECONDS);
        // With any credit, each queue gets one request, however large.
        boolean owed = creditBytes > 0 && !continuing.isEmpty();
        for (boolean first = creditBytes > 0; !starting.isEmpty() && (first || creditBytes >= usualBytes); ) {
            first &= !startFirstParts(starting.remove(), placer);
        }
        continuing.removeIf(plan -> {
            plan.queuedForPace = plan.state == Plan.State.STARTING || plan.state == Plan.State.GATHERING;
            return !plan.queuedForPace;
        });
        for (Plan plan : continuing) {
            owed &= !requestMore(plan, owed, placer);
        }
        return !starting.isEmpty() || !continuing.isEmpty();
    }

    /** Pieces that are still on their way may come with these, so there must be credit for them too. */
    private boolean requestMore(Plan plan, boolean owed, Placer placer) {
        long awaitedBytes = 0;
        for (Part part : plan.parts) {
            awaitedBytes += part.expectedBytes == 0 ? 0 : guessFor(part);
        }
        boolean requested = false;
        for (Part part : plan.parts) {
            boolean affordable =
                    (owed && !requested && awaitedBytes == 0) || creditBytes >= awaitedBytes + guessFor(part);
            if (affordable && (part.state == Part.State.UNSENT || part.state == Part.State.AWAITING_PULL)) {
                request(part, guessFor(part), placer);
                requested = true;
            }
        }
        return requested;
    }

    private static int guessFor(Part part) {
        return part.plan.pieceBytes > 0 ? part.plan.pieceBytes : FULL_PIECE_BYTES;
    }

    private boolean startFirstParts(Plan plan, Placer placer) {
        int started = 0;
        for (Part part : plan.isPlaced() ? plan.parts : Plan.NO_PARTS) {
            if (part.state == Part.State.UNSENT && started > 0 && plan.parts.length > BORDER_PARTS) {
                keepOn(plan);
            } else if (part.state == Part.State.UNSENT) {
                request(part, Math.max(1, usualBytes), placer);
                started++;
            }
        }
        return started > 0;
    }

    private void request(Part part, int bytes, Placer placer) {
        part.expectedBytes = bytes;
        creditBytes -= bytes;
        if (part.state == Part.State.UNSENT) {
            placer.send(part);
        } else {
            part.state = Part.State.BEGUN;
            part.route.link.pull(part.id);
        }
    }
}
