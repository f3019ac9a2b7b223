package io.starling.cluster.tickets;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.env.Env;
import io.starling.cluster.env.Timer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a node out that is too slow to tell of its writes in time. All results wait for its word for as long as a write can reach
 * it, so it closes its port, and then says that nobody need wait. Only the leader can compare it with the others, and so decides.
 */
public final class Doorkeeper {
    private static final Logger LOG = LoggerFactory.getLogger(Doorkeeper.class);

    /** Without a leader the port is needed again, for the status and for a recovery. */
    private static final long ORDER_NANOS = SECONDS.toNanos(4);

    /** A word that has no echo has reached the leader by then, if it ever does. One that takes longer costs the node its membership. */
    private static final long UNECHOED_NANOS = SECONDS.toNanos(4);

    private final Env env;
    private final Voice voice;
    private final Timer lapse;
    private boolean isWanted;

    /** Counts the changes, so that the end of an earlier closing is not taken for that of the present one. */
    private int changes;

    public Doorkeeper(Env env, Voice voice) {
        this.env = env;
        this.voice = voice;
        lapse = new Timer(env, () -> onOrder(false));
    }

    /** Takes what each poll says. */
    public void onOrder(boolean shut) {
        if (shut) {
            lapse.setAt(env.nanos() + ORDER_NANOS);
        }
        if (shut == isWanted || voice.door().isEmpty()) {
            return;
        }
        isWanted = shut;
        int change = ++changes;
        if (shut) {
            LOG.warn("This node is too slow for fresh results, so it closes its port. Check its CPU and its links.");
            voice.door().get().shut(() -> env.execute(() -> voice.setShut(change == changes)));
        } else {
            voice.setShut(false);
            openOnceAwaited(change, env.nanos());
        }
    }

    /** The node may still be slow, and the leader goes by its last word until a later one has arrived. */
    private void openOnceAwaited(int change, long sinceNanos) {
        if (change != changes) {
            return;
        }
        if (voice.heardNanos() - sinceNanos > 0 || env.nanos() - sinceNanos >= UNECHOED_NANOS) {
            LOG.info("This node opens its port again");
            voice.door().orElseThrow().open();
        } else {
            env.schedule(Herald.PERIOD_NANOS, () -> openOnceAwaited(change, sinceNanos));
        }
    }

    /** Whether no further write can reach the node. */
    public boolean isShut() {
        return voice.isShut();
    }
}
