package io.starling.cluster.tickets;

import io.starling.cluster.cuts.Lease;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Freshness;

/**
 * Keeps a node that takes no more writes from exiting too soon. What the leader has not heard would be forgotten, and a failure
 * that it has heard of would make results stale until it lapses, since only this node can find that its retry has applied.
 */
public final class LastWord {
    private final Env env;
    private final Voice voice;
    private final long startNanos;
    private final long patienceNanos;
    private final Runnable then;

    private LastWord(Env env, Voice voice, long patienceNanos, Runnable then) {
        this.env = env;
        this.voice = voice;
        startNanos = env.nanos();
        this.patienceNanos = Math.min(patienceNanos, Freshness.LAPSE_NANOS);
        this.then = then;
    }

    /** As {@link io.starling.cluster.port.Tickets#handOver}. */
    public static void await(Env env, Voice voice, long patienceNanos, Runnable then) {
        env.execute(() -> new LastWord(env, voice, patienceNanos, then).look());
    }

    private void look() {
        if (!isSaid() && !isUnheard()) {
            env.schedule(Sieve.TICK_NANOS, this::look);
        } else if (hasReadAll() && !voice.book.hasAnyOpen()) {
            voice.bequeath(then);
        } else {
            then.run();
        }
    }

    private boolean hasReadAll() {
        return voice.intake().handedNanos() - startNanos >= 0;
    }

    private boolean isSaid() {
        boolean isPatient = env.nanos() - startNanos < patienceNanos;
        if (isPatient && (!hasReadAll() || voice.book.hasAnyThatMayClose())) {
            return false;
        }
        return !voice.book.hasChangedSince(voice.heardNanos());
    }

    /** Without a leader no retry applies either. */
    private boolean isUnheard() {
        return Math.min(env.nanos() - startNanos, env.nanos() - voice.heardNanos()) > Lease.TERM_NANOS;
    }
}
