package io.starling.cluster.queries;

import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;

/** Chooses the actor for each new stream and each one-shot call. Any thread may use it. */
final class Dealer {
    /** A stream is empty when it opens, so it first counts as this many queries. That halves as its real ones show. */
    private static final double NEW_STREAM_QUERIES = 16_384;

    private static final double HALF_LIFE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** An actor takes 4,000 one-shot queries a second, or this many at once, before the next is woken for any. */
    private static final int FILL_OF_ONE_SHOTS = 32;

    private static final double NANOS_PER_ONE_SHOT = 250_000;

    private final IntUnaryOperator queriesOf;
    private final double[] expected;
    private long expectedNanos;
    private final double[] oneShots;
    private long oneShotsNanos;

    /** @param queriesOf how many standing queries each actor had a moment ago */
    Dealer(int actors, IntUnaryOperator queriesOf, long nowNanos) {
        this.queriesOf = queriesOf;
        expected = new double[actors];
        expectedNanos = nowNanos;
        oneShots = new double[actors];
        oneShotsNanos = nowNanos;
    }

    /** Returns the one that has least. */
    synchronized int forStream(long nowNanos) {
        double left = Math.pow(0.5, Math.max(0, nowNanos - expectedNanos) / HALF_LIFE_NANOS);
        expectedNanos = nowNanos;
        int chosen = 0;
        double least = Double.POSITIVE_INFINITY;
        for (int actor = 0; actor < expected.length; actor++) {
            expected[actor] *= left;
            double queries = queriesOf.applyAsInt(actor) + expected[actor];
            if (queries < least) {
                chosen = actor;
                least = queries;
            }
        }
        expected[chosen] += NEW_STREAM_QUERIES;
        return chosen;
    }

    /** Returns the first that has not had its fill, or else the least full. One actor answers a whole batch. */
    synchronized int forOneShots(int queries, long nowNanos) {
        double drained = Math.max(0, nowNanos - oneShotsNanos) / NANOS_PER_ONE_SHOT;
        oneShotsNanos = nowNanos;
        int chosen = 0;
        for (int actor = 0; actor < oneShots.length; actor++) {
            oneShots[actor] = Math.max(0, oneShots[actor] - drained);
            if (oneShots[chosen] >= FILL_OF_ONE_SHOTS && oneShots[actor] < oneShots[chosen]) {
                chosen = actor;
            }
        }
        // What all have in common decides nothing, and would take as long to drain as a flood has lasted.
        double common = Math.max(0, oneShots[chosen] - FILL_OF_ONE_SHOTS);
        for (int actor = 0; common > 0 && actor < oneShots.length; actor++) {
            oneShots[actor] -= common;
        }
        oneShots[chosen] += queries;
        return chosen;
    }
}
