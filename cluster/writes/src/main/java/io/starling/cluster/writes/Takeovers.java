package io.starling.cluster.writes;

import io.starling.cluster.cuts.Lease;
import io.starling.cluster.cuts.ReadBarrier;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Timer;
import io.starling.cluster.wire.Cut;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Lets a sender forget the writes that it has given up only once a cut has their tickets. Else they could die with this node. */
final class Takeovers {
    private record Waiting(long sinceNanos, Consumer<Boolean> onVerdict) {}

    private final Env env;
    private final ReadBarrier barrier;
    private final Timer deadline;
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();

    Takeovers(Env env) {
        this.env = env;
        barrier = new ReadBarrier(env);
        deadline = new Timer(env, this::answer);
    }

    /** Says whether the cluster has heard of all tickets so far. Any thread may call it. */
    void confirm(Consumer<Boolean> onVerdict) {
        env.execute(() -> {
            waiting.add(new Waiting(env.nanos(), onVerdict));
            answer();
        });
    }

    void onCut(Cut cut) {
        barrier.onCut(cut);
        answer();
    }

    private void answer() {
        while (!waiting.isEmpty()) {
            long sinceNanos = waiting.element().sinceNanos;
            boolean isHeard = barrier.hasPassed(sinceNanos);
            if (!isHeard && env.nanos() - sinceNanos < Lease.TERM_NANOS) {
                barrier.want();
                deadline.setAt(sinceNanos + Lease.TERM_NANOS);
                return;
            }
            waiting.remove().onVerdict.accept(isHeard);
        }
    }
}
