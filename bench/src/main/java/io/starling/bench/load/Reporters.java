package io.starling.bench.load;

import io.starling.api.v1.Outcome;
import io.starling.bench.city.Fleet;
import io.starling.bench.measure.Count;
import io.starling.bench.measure.Span;
import io.starling.bench.measure.Wait;
import io.starling.bench.oracle.Fates;
import io.starling.bench.record.Acks;
import io.starling.bench.record.Finding;
import io.starling.client.StarlingClient;
import io.starling.client.WriteResults;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Consumer;

/** Sends the fleet's reports when they are due, whether or not earlier ones have been answered. */
final class Reporters {
    /** The client library is given room for this many, so that it never blocks. */
    static final int MOST_UNANSWERED = 4_000_000;

    private static final long GIVE_UP_NANOS = 1_000_000_000;

    /** A batch is derived up to this long before it is due, so that the bench's own work is in no wait. */
    private static final double AHEAD_SECONDS = 0.5;

    private final Stage stage;
    private final Fleet fleet;
    private final FreshnessProbes probes;
    private final AtomicInteger unanswered = new AtomicInteger();

    /** For each slice, the round after the newest that was applied in full. */
    private final AtomicIntegerArray confirmedUntil;

    private double lastAckTime;

    Reporters(Stage stage, FreshnessProbes probes) {
        this.stage = stage;
        this.probes = probes;
        fleet = stage.city().fleet();
        confirmedUntil = new AtomicIntegerArray(fleet.slices());
    }

    /** Plays every n-th of this part's slices, until the clock stops. */
    void run(StarlingClient client, int lane, int lanes) {
        int first = stage.part().index() + lane * stage.part().count();
        SliceReports reports = new SliceReports(stage.city());
        for (int round = 0; first < fleet.slices(); round++) {
            for (int slice = first;
                    slice < fleet.slices();
                    slice += lanes * stage.part().count()) {
                double due = fleet.dueTime(slice, round);
                if (!stage.clock().await(due - AHEAD_SECONDS)) {
                    return;
                }
                if (fleet.hasJoined(slice, due)) {
                    send(client, slice, round, due, reports);
                }
            }
        }
    }

    boolean isSettled() {
        return unanswered.get() == 0;
    }

    private void send(StarlingClient client, int slice, int round, double due, SliceReports reports) {
        int size = fleet.firstOf(slice + 1) - fleet.firstOf(slice);
        boolean givesUp = unanswered.get() > MOST_UNANSWERED || stage.clock().nanosSince(due) > GIVE_UP_NANOS;
        int appliedRound = confirmedUntil.get(slice) - 1;
        if (!givesUp) {
            reports.derive(slice, round, appliedRound);
        }
        boolean follows = !givesUp && round > 0 && appliedRound == round - 1;
        // Only the first part knows the regions, so it counts for all.
        long crossings = follows
                ? stage.borders().crossings(slice, round, reports.fixes)
                        * stage.part().count()
                : 0;
        if (!stage.clock().await(due)) {
            return;
        }
        Span second = stage.timeline().at(due);
        second.begin(Wait.ACK, size);
        List<FreshnessProbes.Probe> probed = probes.draw(size, due);
        if (givesUp) {
            second.count(Count.UNSENT, size);
            second.count(Count.LAST_TROUBLE_MICROS, (long) (due * 1e6));
            probed.forEach(probe -> probe.settle(Fates.NEVER));
            return;
        }
        Acks unknown = Fates.unknown(slice, round, stage.promises().newestSeen());
        stage.evidence().sending(unknown);
        unanswered.addAndGet(size);
        second.count(Count.GENERATOR_LAG_MICROS, stage.clock().nanosSince(due) / 1000);
        Consumer<WriteResults> whenSettled =
                results -> stage.library().callBack(() -> onSettled(unknown, due, results, probed, crossings));
        stage.library().call(() -> client.write(reports.encode(), whenSettled));
    }

    private void onSettled(
            Acks unknown, double due, WriteResults results, List<FreshnessProbes.Probe> probed, long crossings) {
        long waitedNanos = stage.clock().nanosSince(due);
        Acks acks = Fates.settle(unknown, results.size(), index -> fateOf(results, index));
        probed.forEach(probe -> probe.settle(Fates.of(acks, probe.report)));
        Span second = stage.timeline().at(due);
        int applied = results.size();
        if (Fates.allApplied(acks)) {
            confirmedUntil.accumulateAndGet(acks.getSlice(), acks.getRound() + 1, Math::max);
            second.count(Count.CROSSINGS, crossings);
        } else {
            applied = countOutcomes(results, second);
            second.count(Count.LAST_TROUBLE_MICROS, (long) (due * 1e6));
        }
        if (applied > 0) {
            second.count(Count.APPLIED, applied);
            second.end(Wait.ACK, waitedNanos, applied);
            endAckGap();
        }
        stage.promises().onAcks(acks);
        stage.evidence().settled(acks);
        unanswered.addAndGet(-results.size());
    }

    /** Books the time since the last acknowledgement. */
    synchronized void endAckGap() {
        double now = stage.clock().now();
        stage.timeline()
                .at(stage.bookingTime(lastAckTime, now))
                .count(Count.LONGEST_ACK_GAP_MICROS, stage.stretchMicros(lastAckTime, now));
        lastAckTime = now;
    }

    private static long fateOf(WriteResults results, int index) {
        return switch (results.outcome(index)) {
            case APPLIED, DUPLICATE -> results.snapshot(index);
            case UNKNOWN -> Fates.UNKNOWN;
            default -> results.wasUnknown(index) ? Fates.UNKNOWN : Fates.NEVER;
        };
    }

    /** Counts the reports that were not applied, and returns how many were. */
    private int countOutcomes(WriteResults results, Span second) {
        int applied = 0;
        int refused = 0;
        int superseded = 0;
        for (int index = 0; index < results.size(); index++) {
            Outcome outcome = results.outcome(index);
            applied += outcome == Outcome.APPLIED || outcome == Outcome.DUPLICATE ? 1 : 0;
            refused += outcome == Outcome.REFUSED ? 1 : 0;
            superseded += outcome == Outcome.SUPERSEDED ? 1 : 0;
            if (outcome == Outcome.INVALID || outcome == Outcome.CONFLICT) {
                stage.evidence().found(Finding.Kind.REJECTED, "A valid report got " + results.get(index));
            } else if (outcome == Outcome.SUPERSEDED
                    && results.get(index).epoch() > stage.city().plan().epoch()) {
                reportRival(results.get(index).epoch());
            }
        }
        second.count(Count.REFUSED, refused);
        second.count(Count.SUPERSEDED, superseded);
        second.count(Count.UNKNOWN, results.size() - applied - refused - superseded);
        return applied;
    }

    private void reportRival(long storedEpoch) {
        stage.evidence()
                .found(
                        Finding.Kind.REJECTED,
                        "The cluster holds these ids with epoch %d, above this run's %d. Is another bench running, or did one run on a clock that was ahead?"
                                .formatted(storedEpoch, stage.city().plan().epoch()));
    }
}
