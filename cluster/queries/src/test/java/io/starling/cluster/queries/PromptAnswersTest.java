package io.starling.cluster.queries;

import static io.starling.cluster.queries.Callers.OBJECTS;
import static io.starling.cluster.queries.Callers.nearest;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import io.starling.cluster.wire.Envelope;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A query in a corner of the town wants so many members that it must widen its plan. Cuts come every 10 ms. */
class PromptAnswersTest {
    private static final Query WIDE = nearest(0, 120);

    private final Rig rig = new Rig(1, OBJECTS);
    private final Callers callers = new Callers();
    private final Set<Long> tries = new HashSet<>();
    private final List<String> frames = new ArrayList<>();

    @Test
    void aOneShotQueryWidensWithoutWaitingForAnotherCut() {
        tap(message -> message);

        assertThat(cutsUntilAnswered()).isOne();
        assertThat(tries).hasSizeGreaterThan(1);
    }

    @Test
    void oneWhoseOrdersComeAfterTheHostHasSentItsFrameWaitsForNoOtherEither() {
        rig.cutDelayNanos = millis(3);
        rig.world.runFor(millis(20));
        long before = rig.snapshot;
        rig.world.runUntil(() -> rig.snapshot != before, millis(20));
        rig.world.runFor(millis(4));

        assertThat(cutsUntilAnswered()).isOne();
    }

    @Test
    void hostsOfAnEarlierReleaseAnswerWithTheirNextFrames() {
        tap(message ->
                message.getRegion().hasOrders() ? Installs.rewritten(message, order -> order.prompt = false) : message);

        assertThat(cutsUntilAnswered()).isGreaterThan(1);
    }

    @Test
    void hostsWithoutSpareTimeSendOneFrameForEachSnapshot() {
        tap(message -> {
            Envelope.Builder busy = message.toBuilder();
            if (message.getRegion().hasFrame()) {
                busy.getRegionBuilder().getFrameBuilder().setLoad(0.9f);
            }
            return busy.build();
        });
        new CheckingSubscriber(rig, true).watch("all", Callers.square(0, 0, Town.STEPS), false, 0);
        rig.world.runFor(millis(100));

        assertThat(cutsUntilAnswered()).isGreaterThan(1);
        assertThat(frames).doesNotHaveDuplicates();
    }

    @Test
    void standingQueriesCauseNoFramesBetweenSnapshots() {
        tap(message -> message);
        var subscriber = new CheckingSubscriber(rig, true);

        subscriber.watch("rider", WIDE, false, 0);

        assertThat(rig.world.runUntil(subscriber::allFresh, millis(200))).isTrue();
        assertThat(tries).hasSizeGreaterThan(1);
        assertThat(frames).doesNotHaveDuplicates();
    }

    private int cutsUntilAnswered() {
        Set<Long> snapshots = new HashSet<>(Set.of(rig.snapshot));
        callers.ask(rig, WIDE);
        rig.world.runUntil(
                () -> {
                    snapshots.add(rig.snapshot);
                    return !callers.outcomes.isEmpty();
                },
                millis(200));
        assertThat(callers.outcomes).containsExactly("answered");
        return snapshots.size() - 1;
    }

    private void tap(UnaryOperator<Envelope> change) {
        rig.world.network().tap((from, to, message) -> {
            Installs.in(message).forEach(install -> tries.add(rig.world.nanos()));
            if (message.getRegion().hasFrame()) {
                frames.add(from.node() + " at " + message.getRegion().getFrame().getSnapshot());
            }
            return change.apply(message);
        });
    }
}
