package io.starling.cluster.cuts;

import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.View;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Whether a gateway may serve. Exactness rests on read barriers; this only decides when to stop waiting for one. */
public final class Lease {
    /** Longer than an election, and short enough that a node that is cut off refuses within a second. */
    public static final long TERM_NANOS = TimeUnit.MILLISECONDS.toNanos(850);

    /** Longer than a slow election, which must end no stream. */
    private static final long LASTING_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** After so long without a look, a refusal may be another than the last. */
    private static final long UNSEEN_NANOS = TimeUnit.SECONDS.toNanos(1);

    private volatile long askedNanos;
    private volatile boolean confirmed;
    private volatile String standby = "";
    private volatile String outage = "The node has not joined its cluster yet.";
    private volatile String cutOff = "";

    private boolean refusing;
    private long refusingNanos;
    private long lookedNanos;

    public void onView(View view) {
        outage = view.getOutage();
        standby = view.getStandby();
    }

    public void onCut(Cut cut) {
        cutOff = cut.getCutOff();
        if (cut.getFloor() != 0) {
            askedNanos = cut.getAskedNanos() - cut.getMajorityAgeNanos();
            confirmed = true;
        }
    }

    /** Whether it is a gateway that clients have had reason to use. May be called from any thread. */
    public boolean hasServed() {
        return confirmed && standby.isEmpty();
    }

    /** Whether it hears the leader, but does not reach the ledger or is far behind. Any thread may call it. */
    public boolean isCutOff() {
        return !cutOff.isEmpty();
    }

    /**
     * Why callers should be sent elsewhere: the node stands by, or has been refusing for a while. It knows of that only if
     * it is asked several times a second, from any thread.
     */
    public synchronized Optional<String> lastingRefusal(long nowNanos) {
        Optional<String> refusal = refusal(nowNanos);
        if (!refusing || nowNanos - lookedNanos > UNSEEN_NANOS) {
            refusingNanos = nowNanos;
        }
        refusing = refusal.isPresent();
        lookedNanos = nowNanos;
        return standby.isEmpty() && nowNanos - refusingNanos < LASTING_NANOS ? Optional.empty() : refusal;
    }

    /** Why the gateway must refuse now, or empty if it may serve. May be called from any thread. */
    public Optional<String> refusal(long nowNanos) {
        String reason = standby;
        reason = reason.isEmpty() ? outage : reason;
        if (!reason.isEmpty()) {
            return Optional.of(reason);
        }
        if (!confirmed) {
            return Optional.of("The node has not reached a majority of its cluster yet.");
        }
        long silentNanos = nowNanos - askedNanos;
        if (silentNanos > TERM_NANOS) {
            return Optional.of("The node has not reached a majority of its cluster for "
                    + TimeUnit.NANOSECONDS.toMillis(silentNanos) + " ms. Try another node.");
        }
        reason = cutOff;
        return reason.isEmpty() ? Optional.empty() : Optional.of(reason);
    }
}
