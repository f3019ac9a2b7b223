package io.starling.cluster.cuts;

import io.starling.cluster.env.Env;
import java.util.Locale;
import java.util.function.DoubleConsumer;
import java.util.function.LongConsumer;

/**
 * The points that a snapshot passes on its way to a subscriber, in order. Each has a histogram of the snapshots' ages
 * there, so the step from one to the next is a stage's time with all its queues. The ages are as good as the clocks.
 */
public enum Stage {
    COMMITTED("when Raft had committed them"),
    APPLIED("when a ledger node had applied them and sent its feeds"),
    FED("when a host had them from all shards"),
    INDEXED("when a host had sent their results"),
    PUBLISHED("when a gateway handed their results to its streams");

    private final String when;

    Stage(String when) {
        this.when = when;
    }

    /** Returns what to call with the newest snapshot that has passed this point. It ignores repeats. */
    public LongConsumer meter(Env env) {
        DoubleConsumer seconds = env.meters()
                .histogram(
                        "stage_" + name().toLowerCase(Locale.ROOT) + "_seconds", "The age of snapshots " + when + ".");
        return new LongConsumer() {
            private long newest;

            @Override
            public void accept(long snapshot) {
                if (snapshot > newest) {
                    newest = snapshot;
                    seconds.accept(Math.max(0, env.wallMicros() - snapshot) / 1e6);
                }
            }
        };
    }
}
