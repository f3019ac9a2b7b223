package io.starling.client.internal.writes;

import java.util.ArrayList;
import java.util.List;

/** The requests that have carried one batch, and then its retries. */
final class Attempts {
    record Attempt(String gateway, long number) {}

    private final List<Attempt> sent = new ArrayList<>(1);
    private boolean lostWrites;
    private long lastDeadlineNanos;

    /** From then on no node takes a copy of those whose outcome is unknown. */
    long doubtedDeadlineNanos = Long.MIN_VALUE;

    /** When the first left. A repeat goes by its mark's. */
    long firstNanos = Long.MAX_VALUE;

    /** How many have found no room. */
    int withoutRoom;

    /** The deadline is the highest number if it has none. */
    void onSent(String gateway, long number, long now, long deadlineNanos) {
        firstNanos = Math.min(firstNanos, now);
        sent.add(new Attempt(gateway, number));
        lastDeadlineNanos = deadlineNanos;
    }

    /** The last one has left some write's outcome unknown. */
    void onUnknown() {
        doubtedDeadlineNanos = Math.max(doubtedDeadlineNanos, lastDeadlineNanos);
    }

    /** Some write has ended without an outcome, so the gateways must go on counting it. */
    void onDropped() {
        lostWrites = true;
    }

    /** Once no write is left to retry: those that a later one has made good. */
    List<Attempt> madeGood() {
        return lostWrites || sent.size() < 2 ? List.of() : sent.subList(0, sent.size() - 1);
    }
}
