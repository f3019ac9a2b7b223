package io.starling.cluster.queries;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.WatchOp;
import io.starling.cluster.env.Address;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a subscriber would believe by its own clock, if its gateway fell silent after any progress. */
class PongsTest {
    private static final long FRESH_NANOS = millis(500);

    private final Rig rig = new Rig(1, 100);
    private final List<Long> pingedNanos = new ArrayList<>(List.of(Long.MIN_VALUE / 2));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noPongKeepsAResultFreshBeyondADeadReadersWatermark(boolean eager) {
        var subscriber = new CheckingSubscriber(rig, eager);
        pingFor(subscriber, 10);
        assertThat(freshUntil(subscriber)).isGreaterThan(now());

        long diedNanos = now();
        rig.watermarkNanos = now -> diedNanos;
        for (int i = 0; i < 40; i++) {
            pingFor(subscriber, 1);
            assertThat(freshUntil(subscriber)).isLessThanOrEqualTo(Math.max(now(), diedNanos + FRESH_NANOS));
        }
        assertThat(pongedNanos(subscriber)).as("pongs still come").isGreaterThan(diedNanos);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSourceThatLagsSteadilyLeavesResultsFresh(boolean eager) {
        var subscriber = new CheckingSubscriber(rig, eager);
        rig.watermarkNanos = now -> now - millis(400);
        pingFor(subscriber, 20);
        for (int i = 0; i < 20; i++) {
            pingFor(subscriber, 1);
            assertThat(subscriber.progress.getStale()).isFalse();
            assertThat(freshUntil(subscriber)).isGreaterThan(now());
        }
    }

    @Test
    void aFreshFrameTurnsStaleWhenItsOldestMissingWriteIsLate() {
        var subscriber = new CheckingSubscriber(rig);
        pingFor(subscriber, 10);
        assertThat(subscriber.deadlineNanos).isBetween(now() + millis(300), now() + FRESH_NANOS);

        long stalledNanos = now();
        rig.cutsReachGateway = false;
        while (!subscriber.progress.getStale()) {
            assertThat(subscriber.deadlineNanos).isLessThanOrEqualTo(stalledNanos + FRESH_NANOS);
            rig.world.runFor(millis(10));
        }
        assertThat(subscriber.deadlineNanos).isEqualTo(CheckingSubscriber.NO_DEADLINE);
    }

    @Test
    void progressSaysWhetherAnotherGatewayWouldBeStaleToo() {
        var subscriber = new CheckingSubscriber(rig);
        rig.overdue = true;
        rig.world.runFor(millis(200));
        assertThat(subscriber.progress.getEverywhere()).isTrue();

        rig.cutsReachGateway = false;
        rig.world.runFor(millis(600));
        assertThat(subscriber.progress.getStale()).isTrue();
        assertThat(subscriber.progress.getEverywhere()).isFalse();

        rig.cutsReachGateway = true;
        rig.overdue = false;
        rig.watermarkNanos = now -> now - millis(2000);
        rig.world.runFor(millis(200));
        assertThat(subscriber.progress.getEverywhere()).isTrue();
    }

    @Test
    void progressNamesTheSnapshotsThatMayLackAnOverdueWrite() {
        var subscriber = new CheckingSubscriber(rig);
        rig.world.runFor(millis(200));
        long before = subscriber.progress.getSnapshot();
        assertThat(subscriber.progress.getStaleBefore()).isZero();

        rig.overdue = true;
        rig.world.runFor(millis(200));
        rig.overdue = false;
        rig.world.runFor(millis(200));

        assertThat(subscriber.progress.getStaleBefore()).isStrictlyBetween(before, subscriber.progress.getSnapshot());
    }

    private void pingFor(CheckingSubscriber subscriber, int pings) {
        for (int i = 0; i < pings; i++) {
            subscriber.submit(WatchOp.newBuilder().setPing(pingedNanos.size()));
            pingedNanos.add(now());
            rig.world.runFor(millis(25));
        }
    }

    private long freshUntil(CheckingSubscriber subscriber) {
        return pongedNanos(subscriber) + FRESH_NANOS;
    }

    private long pongedNanos(CheckingSubscriber subscriber) {
        return pingedNanos.get((int) subscriber.progress.getPong());
    }

    private long now() {
        return rig.world.node(Rig.GATEWAY).env(Address.QUERIES).nanos();
    }
}
