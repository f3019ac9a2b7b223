package io.starling.cluster.writes;

import io.starling.cluster.debts.Debts;
import io.starling.cluster.debts.Debts.Owed;
import io.starling.cluster.debts.Sieve;
import io.starling.cluster.port.Stamp;
import io.starling.cluster.port.Writes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The writes that a slow cluster holds back, here or at their senders, and those that senders have dropped for that reason.
 * Pongs wait for them, and results are stale once they are late. A sender says so as soon as it begins or ends, so its writes
 * count as held, and grow older, until its next word. Any thread may call.
 */
final class HeldWrites {
    private record Hold(long readyNanos, long heardNanos) {}

    private record Rush(long firstNanos, long lastNanos) {}

    private final Credit credit;
    private final Debts debts;
    private final Sieve sieve;
    private final Map<Long, Hold> bySender = new HashMap<>();

    /** When the leader was last told of each kind of late write, and when any was last seen. */
    private final Map<Owed, Long> toldNanos = new HashMap<>();

    private long lateNanos;
    private @Nullable Rush rush;

    HeldWrites(Credit credit, Debts debts, Sieve sieve) {
        this.credit = credit;
        this.debts = debts;
        this.sieve = sieve;
    }

    /** Takes what any request that results wait for says of its sender. */
    void onRequest(Writes request, long readyNanos, long sentNanos, long nowNanos) {
        if (request.droppedNanos() == 0 && mayBeOutdated(sentNanos, nowNanos)) {
            return;
        }
        long droppedNanos = request.droppedNanos() == 0 ? 0 : request.droppedNanos() + Stamp.LATE_NANOS;
        long holdingNanos = request.sender() != 0 ? request.holdingNanos() : sentNanos - readyNanos;
        long ageNanos = Math.max(droppedNanos, Math.min(holdingNanos, Stamp.LATE_NANOS));
        if (request.sender() != 0 || ageNanos != 0) {
            onWord(request.sender(), ageNanos, sentNanos, nowNanos);
        }
        if (readyNanos != sentNanos && credit.wasSlowSince(readyNanos)) {
            onWaiting(readyNanos, nowNanos);
        }
        if (countsDropped(request, sentNanos)) {
            onLate(Owed.DROPPED, nowNanos);
        }
    }

    /** Whether its sender has dropped writes, and this gateway may have been the cause. */
    boolean countsDropped(Writes request, long sentNanos) {
        return request.droppedNanos() > 0 && credit.wasSlowSince(sentNanos - request.droppedNanos() - Stamp.LATE_NANOS);
    }

    /** Writes that were ready at this time still wait. That is said several times a second. */
    void onWaiting(long readyNanos, long nowNanos) {
        if (nowNanos - readyNanos >= Debts.GRACE_NANOS) {
            onLate(Owed.HELD, nowNanos);
        }
    }

    /**
     * The age of the oldest write that the cluster keeps waiting at its sender, or 0.
     *
     * @param waitedNanos for how long a write has been unanswered here. That may be the start of a stall.
     */
    synchronized long ageNanos(long waitedNanos, long nowNanos) {
        bySender.values().removeIf(hold -> nowNanos - hold.heardNanos > Debts.GRACE_NANOS);
        long ageNanos = 0;
        for (Hold hold : bySender.values()) {
            long mostNanos = Math.max(credit.mostCausedNanos(hold.readyNanos), waitedNanos);
            ageNanos = Math.max(ageNanos, Math.min(mostNanos, nowNanos - hold.readyNanos));
        }
        return ageNanos;
    }

    /** Of all that had reached this machine by then, nothing is nearly late. Only the actor's thread may call it. */
    synchronized void onNoneLate(long handedNanos) {
        if (!toldNanos.isEmpty() && handedNanos - lateNanos > 0 && sieve.isEmpty()) {
            toldNanos.keySet().forEach(debts::withdraw);
            toldNanos.clear();
        }
    }

    /**
     * Requests that have waited out a pause or a partition come in one rush, and their own writes show whether their
     * sender has found another way. Those that keep coming late are on a slow link, and their word counts.
     */
    private synchronized boolean mayBeOutdated(long sentNanos, long nowNanos) {
        if (nowNanos - sentNanos <= Stamp.LATE_NANOS) {
            return false;
        }
        rush = new Rush(
                rush == null || nowNanos - rush.lastNanos > nowNanos - sentNanos ? nowNanos : rush.firstNanos,
                nowNanos);
        return nowNanos - rush.firstNanos < Debts.GRACE_NANOS / 2;
    }

    /** Senders without a name share one entry, which none of them may make younger. */
    private synchronized void onWord(long sender, long ageNanos, long sentNanos, long nowNanos) {
        if (ageNanos == 0) {
            bySender.remove(sender);
        } else if (sender != 0 || ageNanos + nowNanos - sentNanos >= Debts.GRACE_NANOS) {
            bySender.put(sender, new Hold(sentNanos - ageNanos, nowNanos));
        }
    }

    /** A sender's word travels behind its writes, so the next may take as long as the grace. */
    private synchronized void onLate(Owed kind, long nowNanos) {
        lateNanos = nowNanos;
        Long told = toldNanos.get(kind);
        if (told == null || nowNanos - told >= Debts.GRACE_NANOS / 4) {
            toldNanos.put(kind, nowNanos);
            debts.add(List.of(kind), nowNanos, nowNanos + Debts.GRACE_NANOS);
        }
    }
}
