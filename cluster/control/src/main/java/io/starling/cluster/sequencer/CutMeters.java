package io.starling.cluster.sequencer;

import io.starling.cluster.cuts.Stage;
import io.starling.cluster.env.Env;
import java.util.function.DoubleConsumer;
import java.util.function.LongConsumer;

/** Where the time goes from the start of a round to its cut. */
final class CutMeters {
    private final DoubleConsumer syncSeconds;
    private final DoubleConsumer commitSeconds;
    private final LongConsumer committed;

    CutMeters(Env env) {
        syncSeconds = env.meters()
                .histogram("stage_sync_seconds", "The time from a round's start until its batches are on disk.");
        commitSeconds = env.meters().histogram("cut_commit_seconds", "The time that Raft takes to commit a cut.");
        committed = Stage.COMMITTED.meter(env);
    }

    void onProposed(long sinceRoundNanos) {
        syncSeconds.accept(sinceRoundNanos / 1e9);
    }

    void onCommitted(long snapshot, long sinceProposalNanos) {
        commitSeconds.accept(sinceProposalNanos / 1e9);
        committed.accept(snapshot);
    }
}
