package io.starling.bench.load;

import io.starling.api.v1.Mark;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.bench.city.Fix;
import io.starling.bench.city.Fleet;
import io.starling.bench.load.FreshnessProbes.Probe;
import io.starling.bench.measure.Count;
import io.starling.bench.oracle.Fates;
import io.starling.bench.plan.Traits;
import io.starling.bench.record.Marks;
import io.starling.bench.record.Marks.Effect;
import io.starling.bench.record.Sample;
import io.starling.client.Queries;
import io.starling.client.StarlingClient;
import io.starling.client.WriteBuffer;
import io.starling.client.WriteResults;
import io.starling.client.Writes;
import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;

/** Marks and claims objects, as another service would, and releases them some seconds later. */
final class Dispatcher {
    private static final double TICK_SECONDS = 0.01;
    private static final int HOLD_TICKS = 600;
    private static final double CLAIMED_SHARE = 0.75;

    /** Of the claims. A second one is made at the same moment, through another client. */
    private static final double RACED_SHARE = 0.2;

    private static final int TRIES_FOR_A_FREE_ONE = 4;
    private static final double CHECKS_PER_SECOND = 200;

    private static final Outcomes.Purpose MARKS =
            new Outcomes.Purpose(EnumSet.of(Outcome.APPLIED, Outcome.DUPLICATE, Outcome.CONFLICT), Count.OTHER_WRITES);

    private final Stage stage;
    private final Fleet fleet;
    private final Outcomes outcomes;
    private final FreshnessProbes probes;
    private final SplittableRandom random;
    private final Fix fix = new Fix();
    private final WriteBuffer writes = new WriteBuffer();
    private long batches;

    Dispatcher(Stage stage, Outcomes outcomes, FreshnessProbes probes) {
        this.stage = stage;
        this.outcomes = outcomes;
        this.probes = probes;
        fleet = stage.city().fleet();
        random = new SplittableRandom(stage.city().plan().seed() + stage.part().index());
    }

    /** Runs until the clock stops. */
    void run(StarlingClient client, StarlingClient rival) {
        Queue<int[]> held = new ArrayDeque<>();
        double perTick = TICK_SECONDS
                * stage.city().traits().marksPerSecond
                / stage.part().count();
        for (long tick = 1; stage.clock().await(tick * TICK_SECONDS); tick++) {
            double due = tick * TICK_SECONDS;
            int[] taken = new int[(int) (perTick * stage.city().plan().fleetShareAt(due) + random.nextDouble())];
            Marks.Builder own = Marks.newBuilder();
            Marks.Builder rivals = Marks.newBuilder();
            for (int i = 0; i < taken.length; i++) {
                taken[i] = choose(due);
                double lot = random.nextDouble();
                own.addObjects(taken[i]).addEffects(lot < CLAIMED_SHARE ? Effect.CLAIM : Effect.SET);
                if (lot < CLAIMED_SHARE * RACED_SHARE) {
                    rivals.addObjects(taken[i]).addEffects(Effect.CLAIM);
                }
            }
            held.add(taken);
            for (int released : held.size() > HOLD_TICKS ? held.remove() : new int[0]) {
                own.addObjects(released).addEffects(Effect.CLEAR);
            }
            send(client, own, due);
            send(rival, rivals, due);
        }
    }

    private int choose(double time) {
        int tries = 0;
        do {
            fleet.report(random.nextInt(fleet.size()), time, fix);
        } while (!fleet.labels().isFree(fix) && ++tries < TRIES_FOR_A_FREE_ONE);
        return fix.object;
    }

    private void send(StarlingClient client, Marks.Builder marks, double due) {
        int size = marks.getObjectsCount();
        if (size == 0) {
            return;
        }
        if (outcomes.mustDrop(due)) {
            outcomes.drop(due, size);
            return;
        }
        // The even numbers are those of removals.
        marks.setNumber(2 * (batches++ * stage.part().count() + stage.part().index()) + 1)
                .setFloor(stage.promises().newestSeen());
        writes.clear();
        for (int i = 0; i < size; i++) {
            marks.addFates(Fates.UNKNOWN);
            writes.add(
                    writeOf(fleet.ids().text(marks.getObjects(i)), marks.getEffects(i), marks.getNumber() + "-" + i));
        }
        Marks unknown = marks.build();
        stage.evidence().sending(unknown);
        List<Probe> probed = probes.draw(size, due);
        outcomes.send(client, MARKS, due, size, () -> writes, results -> {
            // A conflict too is settled at a snapshot, which results must reach.
            probed.forEach(probe -> probe.settle(results.snapshot(probe.write)));
            onSettled(unknown, results);
        });
    }

    private static Write writeOf(String id, Effect effect, String key) {
        return switch (effect) {
            case CLAIM -> Writes.claim(id, Traits.CLAIMED, Queries.having(Traits.FREE), key);
            case CLEAR -> Writes.release(id, Traits.CLAIMED, key);
            default ->
                Write.newBuilder()
                        .setOp(Write.Op.MARK)
                        .setId(id)
                        .setMark(Mark.newBuilder().addAdd(Traits.CLAIMED).setKey(key))
                        .build();
        };
    }

    private void onSettled(Marks unknown, WriteResults results) {
        Marks.Builder settled = unknown.toBuilder();
        double checkedShare = CHECKS_PER_SECOND / stage.city().traits().marksPerSecond;
        for (int i = 0; i < results.size(); i++) {
            settled.setFates(i, Outcomes.fateOf(results, i));
            if (unknown.getEffects(i) == Effect.CLAIM
                    && MARKS.expected().contains(results.outcome(i))
                    && Math.random() < checkedShare
                    && stage.evidence().wants(results.snapshot(i))) {
                boolean lost = results.outcome(i) == Outcome.CONFLICT;
                stage.evidence()
                        .answered(Sample.newBuilder()
                                .setKind(lost ? Sample.Kind.CLAIM_LOST : Sample.Kind.CLAIM_WON)
                                .setSnapshot(results.snapshot(i))
                                .addObjects(unknown.getObjects(i))
                                .build());
            }
        }
        stage.evidence().settled(settled.build());
    }
}
