package io.starling.bench.load;

import io.starling.api.v1.Outcome;
import io.starling.bench.measure.Count;
import io.starling.bench.measure.Span;
import io.starling.bench.measure.Wait;
import io.starling.bench.oracle.Fates;
import io.starling.bench.record.Finding;
import io.starling.client.StarlingClient;
import io.starling.client.WriteBuffer;
import io.starling.client.WriteResults;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Hands batches of writes to the client library, and books what becomes of them. */
final class Outcomes {
    /** The client library is given room for this many, so that it never blocks. */
    static final int MOST_UNANSWERED = 6_000_000;

    private static final long GIVE_UP_NANOS = 1_000_000_000;

    private final Stage stage;
    private final AtomicInteger unanswered = new AtomicInteger();
    private double lastAckTime;

    Outcomes(Stage stage) {
        this.stage = stage;
    }

    static long fateOf(WriteResults results, int index) {
        return switch (results.outcome(index)) {
            case APPLIED, DUPLICATE -> results.snapshot(index);
            case UNKNOWN -> Fates.UNKNOWN;
            case CONFLICT -> Fates.NEVER;
            default -> results.wasUnknown(index) ? Fates.UNKNOWN : Fates.NEVER;
        };
    }

    /** Whether a batch must be dropped, because too many writes are unanswered or the bench is itself far behind. */
    boolean mustDrop(double due) {
        return unanswered.get() > MOST_UNANSWERED || stage.clock().nanosSince(due) > GIVE_UP_NANOS;
    }

    void drop(double due, int size) {
        stage.timeline().begin(Wait.ACK, due, size);
        stage.timeline().at(due).count(Count.UNSENT, size);
    }

    /**
     * What a batch is for.
     *
     * @param expected the usual outcomes
     * @param counted where writes with those outcomes are counted
     */
    record Purpose(Set<Outcome> expected, Count counted) {}

    void send(
            StarlingClient client,
            Purpose purpose,
            double due,
            int size,
            Supplier<WriteBuffer> writes,
            Consumer<WriteResults> whenSettled) {
        stage.timeline().begin(Wait.ACK, due, size);
        stage.timeline().record(Wait.GENERATOR_LAG, due, stage.clock().nanosSince(due), size);
        unanswered.addAndGet(size);
        Consumer<WriteResults> callback = results -> {
            long waitedNanos = stage.clock().nanosSince(due);
            stage.library().callBack(() -> {
                book(purpose, due, waitedNanos, results);
                whenSettled.accept(results);
                unanswered.addAndGet(-size);
            });
        };
        stage.library().call(() -> client.write(writes.get(), callback));
    }

    boolean isSettled() {
        return unanswered.get() == 0;
    }

    /** Books the time since the last acknowledgement. */
    synchronized void endAckGap() {
        double now = stage.clock().now();
        stage.timeline()
                .at(stage.bookingTime(lastAckTime, now))
                .count(Count.LONGEST_ACK_GAP_MICROS, stage.stretchMicros(lastAckTime, now));
        lastAckTime = now;
    }

    private void book(Purpose purpose, double due, long waitedNanos, WriteResults results) {
        Span second = stage.timeline().at(due);
        int done = 0;
        int superseded = 0;
        for (int index = 0; index < results.size(); index++) {
            if (purpose.expected.contains(results.outcome(index))) {
                done++;
            } else {
                // A retry finds a report superseded when its first attempt was applied together with the next report.
                superseded += results.outcome(index) == Outcome.SUPERSEDED ? 1 : 0;
                bookOther(results, index, second);
            }
        }
        if (done + superseded > 0) {
            second.count(purpose.counted, done);
            stage.timeline().end(Wait.ACK, due, waitedNanos, done + superseded);
            endAckGap();
        }
    }

    private void bookOther(WriteResults results, int index, Span second) {
        long epoch = stage.city().plan().epoch();
        switch (results.outcome(index)) {
            case REFUSED -> second.count(Count.REFUSED, 1);
            case UNKNOWN -> second.count(Count.UNKNOWN, 1);
            case SUPERSEDED -> {
                second.count(Count.SUPERSEDED, 1);
                if (results.get(index).epoch() > epoch) {
                    reportRival(results.get(index).epoch(), epoch);
                }
            }
            case APPLIED ->
                stage.evidence()
                        .found(
                                Finding.Kind.LOST_WRITE,
                                "A report was applied after it or a later one had been acknowledged: "
                                        + results.get(index));
            default -> stage.evidence().found(Finding.Kind.REJECTED, "A valid write got " + results.get(index));
        }
    }

    private void reportRival(long storedEpoch, long ownEpoch) {
        stage.evidence()
                .found(
                        Finding.Kind.REJECTED,
                        "The cluster holds these ids with epoch %d, above this run's %d. Is another bench running, or did one run on a clock that was ahead?"
                                .formatted(storedEpoch, ownEpoch));
    }
}
