package io.starling.cluster.writes;

import io.starling.cluster.debts.Debts;
import io.starling.cluster.port.Stamp;
import io.starling.cluster.port.Writes;
import java.util.HashMap;
import java.util.Map;

/**
 * Since when each sender holds writes back for want of credit. Pongs wait for those writes. A sender says so as soon as
 * it begins or ends, so the writes count as held, and grow older, until its next word. Any thread may call.
 */
final class HeldWrites {
    private record Hold(long readyNanos, long heardNanos) {}

    private final Credit credit;
    private final Map<Long, Hold> bySender = new HashMap<>();

    HeldWrites(Credit credit) {
        this.credit = credit;
    }

    /** Takes a request that names its sender. */
    synchronized void onWord(Writes request, long sentNanos, long nowNanos) {
        long ageNanos = request.droppedNanos() > 0
                ? request.droppedNanos() + Stamp.LATE_NANOS
                : Math.min(request.holdingNanos(), Stamp.LATE_NANOS);
        if (ageNanos == 0) {
            bySender.remove(request.sender());
        } else {
            bySender.put(request.sender(), new Hold(sentNanos - ageNanos, nowNanos));
        }
    }

    /** The age of the oldest write that the cluster keeps waiting at its sender, or 0. */
    synchronized long ageNanos(long nowNanos) {
        bySender.values().removeIf(hold -> nowNanos - hold.heardNanos > Debts.GRACE_NANOS);
        long ageNanos = 0;
        for (Hold hold : bySender.values()) {
            if (credit.wasSlowSince(hold.readyNanos)) {
                ageNanos = Math.max(ageNanos, nowNanos - hold.readyNanos);
            }
        }
        return ageNanos;
    }
}
