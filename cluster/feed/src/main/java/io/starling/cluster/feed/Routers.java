package io.starling.cluster.feed;

import io.starling.cluster.env.Env;
import java.util.Arrays;
import java.util.List;

/** A {@link Router} for each thread that may apply changes. They also share the encoding of what they have gathered. */
final class Routers {
    private static final int NANOS_PER_ROW = 60;
    /** Each thread that encodes makes a piece for every region, which costs both ends about as much as these rows do. */
    private static final int LEAST_PIECE_ROWS = 32;

    private final Env env;
    private final Router[] byThread;
    private int targets;

    Routers(Env env) {
        this.env = env;
        byThread = new Router[env.cores()];
        Arrays.setAll(byThread, thread -> new Router(env.room().limitBytes()));
    }

    Router of(int thread) {
        return byThread[thread];
    }

    /** Whether no other shard should be routed until the rows have been sent. Any thread may ask. */
    boolean areFull() {
        double fullness = 0;
        for (Router router : byThread) {
            fullness += router.fullness();
        }
        return fullness >= 1;
    }

    /** Nothing may have been gathered. */
    void onTargets(List<Target> numbered) {
        targets = numbered.size();
        for (Router router : byThread) {
            router.onTargets(numbered);
        }
    }

    /** Comes after routing, and before the subscribers' rows are written. */
    void encode() {
        long rows = 0;
        int used = 0;
        for (int thread = 0; thread < byThread.length; thread++) {
            rows += byThread[thread].rows();
            used = byThread[thread].rows() > 0 ? thread + 1 : used;
        }
        long most = Math.min(used, rows / LEAST_PIECE_ROWS / Math.max(1, targets));
        int threads = most <= 1 ? 1 : (int) Math.min(most, env.threadsFor(NANOS_PER_ROW * rows));
        env.inParallel(threads, threads, (job, thread) -> encode(job, threads));
    }

    /** Encodes the routers whose number leaves this remainder. */
    private void encode(int first, int threads) {
        for (int other = first + threads; other < byThread.length; other += threads) {
            byThread[first].absorb(byThread[other]);
        }
        for (int own = first; own < byThread.length; own += threads) {
            if (threads == 1) {
                byThread[own].sort();
            } else {
                byThread[own].writeAhead();
            }
        }
    }

    void write(Subscription subscriber, Buffer message) {
        for (Router router : byThread) {
            router.write(subscriber, message);
        }
    }

    void clear() {
        for (Router router : byThread) {
            router.clear();
        }
    }
}
