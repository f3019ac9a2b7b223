package io.starling.cluster.cuts;

import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.View;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Whether a gateway may serve. Exactness rests on read barriers; this only decides when to stop waiting for one. */
public final class Lease {
    /** Longer than an election, and short enough that a node that is cut off refuses within a second. */
    public static final long TERM_NANOS = TimeUnit.MILLISECONDS.toNanos(850);

    private volatile long askedNanos;
    private volatile boolean confirmed;
    private volatile String standby = "";
    private volatile String outage = "The node has not joined its cluster yet.";

    public void onView(View view) {
        outage = view.getOutage();
        standby = view.getStandby();
    }

    public void onCut(Cut cut) {
        if (cut.getFloor() != 0) {
            askedNanos = cut.getAskedNanos() - cut.getMajorityAgeNanos();
            confirmed = true;
        }
    }

    /** Whether it is a gateway that clients have had reason to use. May be called from any thread. */
    public boolean hasServed() {
        return confirmed && standby.isEmpty();
    }

    /** Where clients should go, if the cluster does not use this node as a gateway. */
    public Optional<String> standby() {
        String notice = standby;
        return notice.isEmpty() ? Optional.empty() : Optional.of(notice);
    }

    /** Why the gateway must refuse now, or empty if it may serve. May be called from any thread. */
    public Optional<String> refusal(long nowNanos) {
        if (!standby.isEmpty()) {
            return standby();
        }
        String reason = outage;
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
        return Optional.empty();
    }
}
