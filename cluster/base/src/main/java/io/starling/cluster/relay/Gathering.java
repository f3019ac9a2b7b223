package io.starling.cluster.relay;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Timer;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;

/**
 * Says when the parcels that a relay has gathered in one direction leave. The first sender to reach a new snapshot opens a
 * round, which ends once the others have too.
 *
 * <p>It waits only for those that were on time in the last round. Among a hundred senders some are always late, or have
 * nothing more to say, and the rest would else look late to their receivers.
 */
final class Gathering {
    /** A round's first late senders wait this long for each other, and the rest for the next round. So lateness makes few more messages. */
    private static final long LEAST_WAIT_NANOS = MILLISECONDS.toNanos(4);

    private static final long MOST_WAIT_NANOS = MILLISECONDS.toNanos(50);

    final Bundles bundles;

    private final Env env;
    private final double patienceShare;
    private final Timer patience;
    /** The snapshots of the senders that are waited for. */
    private final Object2LongMap<Address> punctual = new Object2LongOpenHashMap<>();

    private long newest;
    private long target;
    private int missing;
    private boolean open;
    private long waitNanos = LEAST_WAIT_NANOS;
    private long deadlineNanos;
    private long lingerNanos = LEAST_WAIT_NANOS;

    /** Takes for what share of the time between snapshots a sender may hold the others' parcels. */
    Gathering(Env env, double patienceShare) {
        this.env = env;
        this.patienceShare = patienceShare;
        bundles = new Bundles(env);
        patience = new Timer(env, this::send);
    }

    void onReached(Address sender, long snapshot) {
        newest = Math.max(newest, snapshot);
        if (!open && newest > target) {
            begin();
        }
        if (snapshot >= target && (open || env.nanos() - deadlineNanos < 0)) {
            long before = punctual.put(sender, Math.max(snapshot, punctual.getLong(sender)));
            missing -= before != 0 && before < target ? 1 : 0;
        }
        if (!open) {
            patience.setBy(env.nanos() + lingerNanos);
        }
    }

    /** Ends a turn. Parcels that belong to no round leave with the next, which spares their receivers a wake-up. */
    void review() {
        while (open && missing == 0) {
            send();
        }
        if (!open && !bundles.isEmpty()) {
            patience.setBy(env.nanos() + Math.min(MOST_WAIT_NANOS, 2 * waitNanos));
        }
    }

    private void begin() {
        long shareNanos = MICROSECONDS.toNanos((long) (patienceShare * (double) (newest - target)));
        waitNanos = Math.max(LEAST_WAIT_NANOS, Math.min(MOST_WAIT_NANOS, shareNanos));
        deadlineNanos = env.nanos() + waitNanos;
        patience.setAt(deadlineNanos);
        open = true;
        lingerNanos = LEAST_WAIT_NANOS;
        target = newest;
        missing = 0;
        for (long reached : punctual.values()) {
            missing += reached < target ? 1 : 0;
        }
    }

    private void send() {
        patience.cancel();
        bundles.send();
        lingerNanos = open ? lingerNanos : Math.min(MOST_WAIT_NANOS, 2 * waitNanos);
        open = false;
        if (missing > 0) {
            punctual.values().removeIf((long reached) -> reached < target);
            missing = 0;
        }
        if (newest > target) {
            begin();
        }
    }
}
