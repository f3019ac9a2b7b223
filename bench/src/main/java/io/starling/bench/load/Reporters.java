package io.starling.bench.load;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.Tags;
import io.starling.api.v1.Write;
import io.starling.bench.city.Fix;
import io.starling.bench.city.Fleet;
import io.starling.bench.city.Ids;
import io.starling.bench.city.Plan;
import io.starling.bench.measure.Count;
import io.starling.bench.measure.Span;
import io.starling.bench.measure.Wait;
import io.starling.bench.oracle.Fates;
import io.starling.bench.record.Acks;
import io.starling.bench.record.Finding;
import io.starling.client.StarlingClient;
import io.starling.client.WriteResults;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** Sends the fleet's reports when they are due, whether or not earlier ones have been answered. */
final class Reporters {
    /** The client library is given room for this many, so that it never blocks. */
    static final int MOST_UNANSWERED = 4_000_000;

    private static final long GIVE_UP_NANOS = 1_000_000_000;
    private static final List<Tags> TAGS = Fleet.TAG_SETS.stream()
            .map(tags -> Tags.newBuilder().addAllValues(tags).build())
            .toList();

    private final Stage stage;
    private final Fleet fleet;
    private final FreshnessProbes probes;
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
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
        List<Write> batch = new ArrayList<>();
        for (int round = 0; first < fleet.slices(); round++) {
            for (int slice = first;
                    slice < fleet.slices();
                    slice += lanes * stage.part().count()) {
                double due = fleet.dueTime(slice, round);
                if (!stage.clock().await(due)) {
                    return;
                }
                if (fleet.hasJoined(slice, due)) {
                    send(client, slice, round, due, batch);
                }
            }
        }
    }

    boolean isSettled() {
        return unanswered.get() == 0;
    }

    private void send(StarlingClient client, int slice, int round, double due, List<Write> batch) {
        int size = fleet.firstOf(slice + 1) - fleet.firstOf(slice);
        Span second = stage.timeline().at(due);
        second.begin(Wait.ACK, size);
        List<FreshnessProbes.Probe> probed = probes.draw(size, due);
        if (unanswered.get() > MOST_UNANSWERED || stage.clock().nanosSince(due) > GIVE_UP_NANOS) {
            second.count(Count.UNSENT, size);
            second.count(Count.LAST_TROUBLE_MICROS, (long) (due * 1e6));
            probed.forEach(probe -> probe.settle(Fates.NEVER));
            return;
        }
        fill(batch, slice, round, due);
        Acks unknown = Fates.unknown(slice, round, stage.promises().newestSeen());
        stage.evidence().sending(unknown);
        unanswered.addAndGet(size);
        second.count(Count.GENERATOR_LAG_MICROS, stage.clock().nanosSince(due) / 1000);
        long cpuNanos = threads.getCurrentThreadCpuTime();
        client.write(batch, results -> onSettled(unknown, due, results, probed));
        second.count(Count.LIBRARY_CPU_MICROS, (threads.getCurrentThreadCpuTime() - cpuNanos) / 1000);
    }

    /**
     * Tags are left out when they are those of the previous report and that one is known to be applied. So whichever
     * report is the newest, the object has that report's tags.
     */
    private void fill(List<Write> batch, int slice, int round, double due) {
        boolean confirmed = round > 0 && confirmedUntil.get(slice) == round;
        double previousDue = fleet.dueTime(slice, round - 1);
        Write.Builder write = Write.newBuilder()
                .setEpoch(stage.city().plan().epoch())
                .setSeq(round)
                .setTtlSeconds(Plan.TTL_SECONDS);
        Fix fix = new Fix();
        batch.clear();
        int end = fleet.firstOf(slice + 1);
        for (int object = fleet.firstOf(slice); object < end; object++) {
            fleet.report(object, due, fix);
            write.setIdBytes(Ids.of(object))
                    .setLon(fix.lonE7 / 1e7)
                    .setLat(fix.latE7 / 1e7)
                    .setSpeed(fix.speed)
                    .setHeading(fix.heading)
                    .clearTags();
            if (!confirmed || fleet.tagSet(object, previousDue) != fix.tagSet) {
                write.setTags(TAGS.get(fix.tagSet));
            }
            batch.add(write.build());
        }
    }

    private void onSettled(Acks unknown, double due, WriteResults results, List<FreshnessProbes.Probe> probed) {
        long waitedNanos = stage.clock().nanosSince(due);
        Acks acks = Fates.settle(unknown, results.size(), index -> fateOf(results, index));
        probed.forEach(probe -> probe.settle(Fates.of(acks, probe.report)));
        Span second = stage.timeline().at(due);
        int applied = results.size();
        if (Fates.allApplied(acks)) {
            confirmedUntil.accumulateAndGet(acks.getSlice(), acks.getRound() + 1, Math::max);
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
