package io.starling.cluster.queries.streams;

import io.starling.cluster.env.Env;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Carries callers' requests to the gateway's thread, in order. A query can do nothing before the next cut, so while the
 * gateway has asked for one it is not woken: that would cost more than most queries do. The callers bound what they bring.
 */
public final class Mailbox {
    /** Callers may post as fast as it is emptied. */
    private static final int MOST_IN_A_TURN = 4_096;

    private final Env env;
    private final Queue<Runnable> requests = new ConcurrentLinkedQueue<>();
    private volatile boolean dueSoon;

    public Mailbox(Env env) {
        this.env = env;
    }

    /** May be called from any thread. */
    public void post(Runnable request) {
        postQuietly(request);
        if (!dueSoon) {
            env.execute(() -> {});
        }
    }

    /** For a request that can wait until the gateway wakes for another reason. */
    void postQuietly(Runnable request) {
        requests.add(request);
    }

    /** Asks for another turn if it leaves any. */
    public void empty() {
        for (int taken = 0; taken < MOST_IN_A_TURN; taken++) {
            Runnable request = requests.poll();
            if (request == null) {
                return;
            }
            request.run();
        }
        env.execute(() -> {});
    }

    /** Says whether the gateway has asked for a cut, and so is sure to look again soon. */
    public void setDueSoon(boolean soon) {
        boolean unheard = dueSoon && !soon;
        dueSoon = soon;
        if (unheard && !requests.isEmpty()) {
            env.execute(() -> {});
        }
    }
}
