package io.starling.cluster.queries;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import io.starling.cluster.bounds.Boxes;
import io.starling.model.geo.Box;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares answers with a full scan while the gateway's shortcuts all run at once: scouts, guards, merges, folds and
 * resumed areas. {@code -Dseed=N} and {@code -Dseeds=N} run other seeds.
 */
class QueryShortcutsTest {
    private static final int OBJECTS = 120;
    private static final int RARE_TAGS = 60;

    private final Callers callers = new Callers();

    static LongStream seeds() {
        long first = Long.getLong("seed", 1);
        return LongStream.range(first, first + Long.getLong("seeds", 12));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void answersStayExactThroughSplitsPausesAndReusedKeys(long seed) {
        Rig rig = seed % 3 == 0 ? new Rig(seed, OBJECTS).withTwins() : new Rig(seed, OBJECTS);
        rig.town.reuseShare = 0.2;
        rig.town.oddKinds = RARE_TAGS;
        rig.changesPerCut = 0;
        for (int key = 0; key < RARE_TAGS; key++) {
            rig.town.report(key, rig.town.place(), rig.town.place(), "odd" + key);
        }
        CheckingSubscriber plain = Callers.watchMany(rig, seed % 2 == 0);
        CheckingSubscriber riders = new CheckingSubscriber(rig, true);
        // The first thirty search in vain from a corner, which opens the scout for tags.
        for (int i = 0; i < 2 * RARE_TAGS; i++) {
            int nearAllBoxes = Town.STEP_E7 * (Town.STEPS / 2 + rig.random.nextInt(-4, 4));
            Query.Builder query = Callers.nearest(i < 30 ? 0 : nearAllBoxes, 1).toBuilder();
            query.getFilterBuilder().addAll(i < 30 ? "absent" + i : rig.town.oddTag());
            riders.watch("rider" + i, query.build(), false, 0);
            rig.world.runFor(millis(i < 30 ? 30 : 1));
        }
        splitFarOff(rig);
        rig.changesPerCut = 4;
        for (int round = 0; round < 10; round++) {
            disturb(rig, plain);
        }

        assertThat(rig.world.runUntil(() -> rig.settled() && plain.allFresh() && riders.allFresh(), millis(10_000)))
                .isTrue();
        assertThat(callers.outcomes).contains("answered");
    }

    private void disturb(Rig rig, CheckingSubscriber subscriber) {
        String host = rig.anyHost();
        switch (rig.random.nextInt(7)) {
            case 0 -> rig.world.node(host).pause();
            case 1 -> rig.world.network().hold(host, Rig.GATEWAY);
            case 2 -> rig.world.network().hold(Rig.LEDGER, host);
            case 3 -> subscriber.backlogBytes = 1 << 30;
            case 4 -> rig.changeMap();
            default -> splitFarOff(rig);
        }
        for (int step = 0; step < 30; step++) {
            rig.town.report(rig.random.nextInt(OBJECTS), farPlace(rig), rig.town.place(), rig.town.oddTag());
            callers.churn(rig, subscriber, 1);
        }
        callers.askAll(rig, List.of(rig.town.randomQuery(), rig.town.randomQuery(), rig.town.randomQuery()));
        rig.world.runFor(millis(100));
        rig.world.node(host).resume();
        rig.world.network().heal();
        subscriber.backlogBytes = 0;
    }

    /** Makes a box that lies beyond every reach in the town. */
    private static void splitFarOff(Rig rig) {
        Box box = rig.firstBox();
        int line = (box.west() < 0 ? -5 : 5) * Town.STEP_E7 * Town.STEPS;
        if (rig.settled() && line > box.west() && line <= box.east()) {
            rig.replace(box, Boxes.below(box, true, line), Boxes.from(box, true, line));
        }
    }

    private static int farPlace(Rig rig) {
        return rig.town.place() + rig.random.nextInt(-1, 2) * 10 * Town.STEP_E7 * Town.STEPS;
    }
}
