package io.starling.cluster.queries;

import io.starling.cluster.env.Env;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Carries callers' requests to the gateway's thread, in order. A query can do nothing before the next cut, so while
 * the gateway has asked for one it is not woken: that would cost more than most queries do.
 */
final class Door {
    private final Env env;
    private final Queue<Runnable> requests = new ConcurrentLinkedQueue<>();
    private volatile boolean dueSoon;

    Door(Env env) {
        this.env = env;
    }

    /** May be called from any thread. The callers bound what they bring. */
    void post(Runnable request) {
        requests.add(request);
        if (!dueSoon) {
            env.execute(() -> {});
        }
    }

    /** @param nextSoon whether the gateway is sure to call again within a tick */
    void admit(boolean nextSoon) {
        dueSoon = nextSoon;
        for (Runnable request = requests.poll(); request != null; request = requests.poll()) {
            request.run();
        }
    }
}
