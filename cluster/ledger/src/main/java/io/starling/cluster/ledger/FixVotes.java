package io.starling.cluster.ledger;

import io.starling.cluster.ledger.table.FixClocks;
import io.starling.cluster.wire.Step;
import io.starling.model.ClockGap;

/** Adds up the {@link FixClocks} of a node's copies over the last few hundred ticks. */
final class FixVotes {
    private static final double KEPT_PER_TICK = 0.99;
    private static final double LEAST = 0.01;

    private long looks;
    private double sum;

    void tick(ShardCopies copies, Step head) {
        if (Math.abs(head.getClockGapMicros()) <= ClockGap.AGREEING_MICROS) {
            sum = 0;
            return;
        }
        looks++;
        sum *= KEPT_PER_TICK;
        copies.forEach(copy -> sum += FixClocks.votes(copy.table, looks, head.getSnapshot()));
    }

    /** Positive if most senders go by snapshot time. */
    float sum() {
        return Math.abs(sum) < LEAST ? 0 : (float) sum;
    }
}
