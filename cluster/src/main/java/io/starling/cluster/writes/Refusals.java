package io.starling.cluster.writes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Writes;
import io.starling.model.Limits;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Knows whether this gateway keeps refusing live writes, which makes all results stale. One burst of refusals does not:
 * its sender has tried again, here or elsewhere, before its writes are late. Any thread may call it.
 */
final class Refusals {
    private static final long BURST_NANOS = MILLISECONDS.toNanos(250);
    static final long QUIET_NANOS = MILLISECONDS.toNanos(300);
    /** A sender that seldom writes and is refused each time also counts. */
    private static final long FORGET_NANOS = MILLISECONDS.toNanos(2_000);

    /** Such a sender's pause, and the time that its next try may take to fail. */
    private static final long RETRIED_NANOS = FORGET_NANOS + GatewayLog.PATIENCE_NANOS;

    /** Clients and balancers leave an unready node within two seconds, and a slow failover has ended by then too. */
    private static final long STAYING_NANOS = MILLISECONDS.toNanos(10_000);

    /**
     * A balancer spreads one sender's tries over many nodes that stand by, so each is late only this seldom. It is under the
     * minute without callers after which such a node may refuse a first write.
     */
    private static final long SPREAD_NANOS = MILLISECONDS.toNanos(45_000);

    /** So many requests in time show that such a node's late ones were a hiccup. */
    private static final int LEAST_IN_TIME = 3;

    /** A late write that is no older was a first one, for which no time had been left yet. That is no fault. */
    private static final long ALLOWED_NANOS = MILLISECONDS.toNanos(Limits.STANDBY_WAIT_MS);

    /** Two may be chance. */
    private static final int LEAST_DELAYED_BURSTS = 3;

    private boolean any;
    private long firstNanos;
    private long lastNanos;
    private boolean appliedSince;

    /** By the node that passed the writes on, since each may refuse its first ones with no fault. */
    private final Map<Integer, Delays> delays = new HashMap<>();

    private final LateSenders senders = new LateSenders();

    /** The last try of a sender who is always late, or whose request is too large for the links. */
    private OptionalLong alwaysLateNanos = OptionalLong.empty();

    /** When a request last failed that had been let in. */
    private OptionalLong failedNanos = OptionalLong.empty();

    private boolean appliedSinceFailure;

    /** @param inTime how many of that node's requests have not been late since the last that was */
    private record Delays(int bursts, long lastNanos, int inTime) {
        boolean isForgotten(long nowNanos) {
            return nowNanos - lastNanos > (inTime < LEAST_IN_TIME ? SPREAD_NANOS : FORGET_NANOS);
        }

        boolean keepComing(long nowNanos) {
            return bursts >= LEAST_DELAYED_BURSTS && nowNanos - lastNanos <= FORGET_NANOS;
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
    synchronized void onDelayed(Writes request, Arrival arrival, long nowNanos) {
        int passer = arrival.passer();
        delays.values().removeIf(old -> old.isForgotten(nowNanos));
        Delays before = delays.get(passer);
        int bursts = before == null ? 1 : before.bursts + (nowNanos - before.lastNanos > QUIET_NANOS ? 1 : 0);
        delays.put(passer, new Delays(bursts, nowNanos, 0));
        if (nowNanos - arrival.earliestNanos() > ALLOWED_NANOS
                && senders.onLate(passer, request, nowNanos) >= LEAST_DELAYED_BURSTS) {
            alwaysLateNanos = OptionalLong.of(nowNanos);
        }
    }

    /**
     * Follows the failure of a request that was let in. If it was too large for the links, its retry is long on its way, and
     * small ones that apply say nothing of it. That is assumed of a large one at once, and of one that got stuck
     * at a second failure, if others applied between the two.
     */
    synchronized void onFailed(PackedRequest request, long nowNanos) {
        long apartNanos = nowNanos - failedNanos.orElse(nowNanos);
        boolean again = appliedSinceFailure && apartNanos > QUIET_NANOS && apartNanos <= RETRIED_NANOS;
        boolean goesOn = alwaysLateNanos.isPresent() && nowNanos - alwaysLateNanos.getAsLong() <= RETRIED_NANOS;
        if (request.isLarge() || (again && request.wasStuck) || goesOn) {
            alwaysLateNanos = OptionalLong.of(nowNanos);
        }
        appliedSinceFailure = false;
        failedNanos = OptionalLong.of(nowNanos);
    }

    void onPassedInTime(Writes request, int passer) {
        senders.onInTime(passer, request);
        countInTime(passer);
    }

    private synchronized void countInTime(int passer) {
        delays.computeIfPresent(
                passer, (same, old) -> new Delays(old.bursts, old.lastNanos, Math.min(LEAST_IN_TIME, old.inTime + 1)));
    }

    synchronized void onApplied() {
        appliedSince = true;
        appliedSinceFailure = true;
    }

    /** Their cause has gone. */
    synchronized void end() {
        any = false;
        delays.clear();
        alwaysLateNanos = OptionalLong.empty();
        failedNanos = OptionalLong.empty();
    }

    synchronized boolean keepComing(long nowNanos) {
        return (!isOver(nowNanos) && lastNanos - firstNanos > BURST_NANOS)
                || (alwaysLateNanos.isPresent() && nowNanos - alwaysLateNanos.getAsLong() <= FORGET_NANOS)
                || delays.values().stream().anyMatch(of -> of.keepComing(nowNanos));
    }

    /** Whether they have kept coming for so long that their sender evidently does not go elsewhere. */
    synchronized boolean senderStays(long nowNanos) {
        return !isOver(nowNanos) && lastNanos - firstNanos > STAYING_NANOS;
    }

    private boolean isOver(long nowNanos) {
        return !any || nowNanos - lastNanos > (appliedSince ? QUIET_NANOS : FORGET_NANOS);
    }
}
