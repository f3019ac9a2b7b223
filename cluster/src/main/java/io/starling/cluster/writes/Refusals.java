package io.starling.cluster.writes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.Map;

/**
 * Knows whether this gateway keeps refusing live writes, which makes all results stale. One burst of refusals does not:
 * its sender has tried again, here or elsewhere, before its writes are late. Any thread may call it.
 */
final class Refusals {
    private static final long BURST_NANOS = MILLISECONDS.toNanos(250);
    private static final long QUIET_NANOS = MILLISECONDS.toNanos(300);
    /** A sender that seldom writes and is refused each time also counts. */
    private static final long FORGET_NANOS = MILLISECONDS.toNanos(2_000);

    /** Clients and balancers leave an unready node within two seconds, and a slow failover has ended by then too. */
    private static final long STAYING_NANOS = MILLISECONDS.toNanos(10_000);

    /** Two may be chance. */
    private static final int LEAST_DELAYED_BURSTS = 3;

    private boolean any;
    private long firstNanos;
    private long lastNanos;
    private boolean appliedSince;

    /** By the node that passed the writes on, since each may refuse its first ones with no fault. */
    private final Map<Integer, Delays> delays = new HashMap<>();

    private record Delays(int bursts, long lastNanos) {
        boolean isForgotten(long nowNanos) {
            return nowNanos - lastNanos > FORGET_NANOS;
        }
    }

    synchronized void onRefused(long nowNanos) {
        firstNanos = isOver(nowNanos) ? nowNanos : firstNanos;
        lastNanos = nowNanos;
        any = true;
        appliedSince = false;
    }

    /**
     * Follows the refusal of writes that were late at a node that stands by. Their sender tries seldom, since its link is
     * slow, and other senders' applied writes say nothing of that link.
     */
    synchronized void onDelayed(int passer, long nowNanos) {
        delays.values().removeIf(old -> old.isForgotten(nowNanos));
        Delays before = delays.get(passer);
        int bursts = before == null ? 1 : before.bursts + (nowNanos - before.lastNanos > QUIET_NANOS ? 1 : 0);
        delays.put(passer, new Delays(bursts, nowNanos));
    }

    synchronized void onApplied() {
        appliedSince = true;
    }

    /** Their cause has gone. */
    synchronized void end() {
        any = false;
        delays.clear();
    }

    synchronized boolean keepComing(long nowNanos) {
        return (!isOver(nowNanos) && lastNanos - firstNanos > BURST_NANOS)
                || delays.values().stream()
                        .anyMatch(of -> of.bursts >= LEAST_DELAYED_BURSTS && !of.isForgotten(nowNanos));
    }

    /** Whether they have kept coming for so long that their sender evidently does not go elsewhere. */
    synchronized boolean senderStays(long nowNanos) {
        return !isOver(nowNanos) && lastNanos - firstNanos > STAYING_NANOS;
    }

    private boolean isOver(long nowNanos) {
        return !any || nowNanos - lastNanos > (appliedSince ? QUIET_NANOS : FORGET_NANOS);
    }
}
