package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.env.Address;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What outages and wrong clocks do to the ages of reports and the lives of claims. */
class WrongClocksTest {
    private static final List<String> ALL = List.of("a", "b", "c");
    private static final long SECOND = 1_000_000;

    private final WholeNodes nodes = new WholeNodes();
    private final World world = nodes.world;
    private long seq;

    enum Outage {
        STOP,
        STOP_WITH_CLOCKS_AHEAD,
        STOP_WITH_CLOCKS_BEHIND,
        PAUSE,
        LOST_MAJORITY,
        STALLED_LEDGERS,
        STALLED_GATEWAYS
    }

    @BeforeEach
    void start() {
        ALL.forEach(name -> nodes.start(name, ALL));
        world.runFor(millis(10_000));
    }

    @ParameterizedTest
    @ValueSource(longs = {3600, 20, -3600, 20 * 365 * 86_400})
    void agesAreRightOnceTheClocksOfARestartAreCorrected(long aheadSeconds) {
        restart(aheadSeconds);
        jumpClocks(-aheadSeconds);
        world.runFor(millis(1000));

        assertAgesAreRight(0, 7, 45);
        if (aheadSeconds > 0) {
            assertThat(status().getProblemsList())
                    .anyMatch(problem -> problem.contains("s ahead of the voters' clocks"));
            assertThat(status().getClockGapMicros()).isCloseTo(aheadSeconds * SECOND, within(SECOND));
        } else {
            assertThat(status().getClockGapMicros()).isZero();
        }

        long fixTime = car().getObject().getFixTime();
        onAll(SimNode::powerLoss);
        start();
        assertThat(car().getObject().getFixTime()).as("after a replay").isEqualTo(fixTime);
        assertAgesAreRight(0, 45);
    }

    @ParameterizedTest
    @ValueSource(longs = {3600, -3600})
    void clocksThatJumpToAWrongTimeHideNoReport(long aheadSeconds) {
        jumpClocks(aheadSeconds);
        world.runFor(millis(1000));

        assertAgesAreRight(0, 45);
        assertThat(status().getClockGapMicros()).isCloseTo(-aheadSeconds * SECOND, within(SECOND));
    }

    @ParameterizedTest
    @ValueSource(longs = {3600, -3600})
    void clocksThatAreWrongForAWhileChangeNoAge(long aheadSeconds) {
        world.runFor(millis(60_000));
        jumpClocks(aheadSeconds);
        world.runFor(millis(20_000));
        SimNode leader = world.node(status().getLeader());
        leader.pause();
        world.runFor(millis(3000));
        leader.resume();
        world.runFor(millis(20_000));

        assertAgesAreRight(0, 45);
        jumpClocks(-aheadSeconds);
        world.runFor(millis(1000));
        assertThat(status().getClockGapMicros()).isZero();
    }

    @Test
    void clocksThatStayWrongAndUncontradictedAreFollowedAndTheStatusSaysSo() {
        jumpClocks(3600);
        world.runFor(millis(40_000));

        long trueMicros = SimNode.EPOCH_MICROS + world.nanos() / 1000;
        ClusterStatus status = status();
        assertThat(status.getSnapshot() - trueMicros).isBetween(SECOND / 4, 4 * SECOND);
        assertThat(status.getSnapshot() - status.getClockGapMicros())
                .isCloseTo(trueMicros + 3600 * SECOND, within(SECOND));
        assertThat(status.getProblemsList()).anyMatch(problem -> problem.contains("behind the voters' clocks"));
    }

    @ParameterizedTest
    @ValueSource(longs = {3600, -3600, 30})
    void clocksThatStayWrongChangeNoAgeWhileFixTimesContradictThem(long aheadSeconds) {
        jumpClocks(aheadSeconds);

        for (int report = 0; report < 20; report++) {
            world.runFor(millis(5_000));
            assertAgesAreRight(1);
        }
    }

    @Test
    void clocksThatAgreeWithTheFixTimesAreFollowed() {
        runAhead(12);

        for (int report = 0; report < 50; report++) {
            assertAgesAreRight(8);
            world.runFor(millis(2_000));
        }

        assertThat(status().getClockGapMicros()).isLessThan(8 * SECOND);
    }

    @ParameterizedTest
    @CsvSource({"0,3600", "0,-3600", "0,-20", "60,0", "60,3600"})
    void aStopWithoutARebootOfMostMachinesCountsRightWhateverTheClocksDo(long gapSeconds, long jumpSeconds) {
        onAll(SimNode::showUptime);
        onAll(SimNode::powerLoss);
        runAhead(gapSeconds);
        world.runFor(millis(60_000));
        var report = Write.newBuilder().setId("parked").setSeq(1).setLon(13).setLat(52);
        assertThat(nodes.write("a", report.build())).isEqualTo(Outcome.APPLIED);
        world.node("c").powerLoss();

        restart(jumpSeconds);

        GetReply parked = get("parked");
        assertThat(parked.getSnapshot() - parked.getObject().getReported()).isBetween(36 * SECOND, 39 * SECOND);
    }

    @Test
    void clocksThatStayWhereTheyJumpedAreFollowedInTheEnd() {
        jumpClocks(11);
        world.runFor(millis(230_000));

        assertThat(status().getClockGapMicros()).isZero();
    }

    @Test
    void aStopCountsTowardsAgesWhileSnapshotsAreAhead() {
        runAhead(3600);

        assertThat(ageAfterRestart(0)).isBetween(37 * SECOND, 39 * SECOND);
        assertAgesAreRight(0, 45);
    }

    @Test
    void clocksThatAreNearlyPutRightDuringAStopExpireNothing() {
        jumpClocks(-86_400);
        world.runFor(millis(1000));

        assertThat(ageAfterRestart(86_400 - 100)).isLessThan(39 * SECOND);
    }

    @Test
    void anExportNamesTheGap() {
        runAhead(3600);

        ExportPart part = nodes.ask(nodes.ports("a").writes().export()::next).orElseThrow();

        assertThat(part.getClockGapMicros()).isCloseTo(3600 * SECOND, within(SECOND));
    }

    @ParameterizedTest
    @EnumSource
    void aClaimHasTheRestOfItsTimeAfterAnOutage(Outage outage) {
        assertThat(nodes.place("a", 1)).isEqualTo(Outcome.APPLIED);
        assertThat(claim("ride-1")).isEqualTo(Outcome.APPLIED);
        world.runFor(millis(25_000));

        suffer(outage);

        assertThat(claim("ride-2")).isEqualTo(Outcome.CONFLICT);
        GetReply car = car();
        assertThat(car.getObject().getMarkExpiresOrThrow("claimed") - car.getSnapshot())
                .isCloseTo(5 * SECOND, within(SECOND));
        world.runFor(millis(6000));
        assertThat(claim("ride-3")).isEqualTo(Outcome.APPLIED);
    }

    @ParameterizedTest
    @CsvSource({"950,1", "900,5", "850,20", "850,80", "600,2", "400,1", "400,5", "400,50", "260,1", "150,1", "150,5"})
    void aClaimOutlivesShortStallsThatKeepItsHolderFromRenewing(long stalledMillis, long runningMillis) {
        assertThat(nodes.place("a", 1)).isEqualTo(Outcome.APPLIED);
        var mark = Mark.newBuilder().addAdd("claimed").setHolder("ride-1");
        var write = Write.newBuilder().setOp(Write.Op.MARK).setId("car").setTtlSeconds(4);
        assertThat(nodes.write("a", write.setMark(mark.clone().setKey("1")).build()))
                .isEqualTo(Outcome.APPLIED);
        var renewal = WriteRequest.newBuilder()
                .addWrites(write.setMark(mark.setRenew(true)))
                .build();
        var writes = nodes.ports("a").writes();

        for (long end = world.nanos() + millis(12_000); world.nanos() < end; ) {
            onAll(SimNode::pause);
            var arrival = new Arrival(writes.nanos(), Arrival.Kind.LIVE);
            world.runFor(millis(stalledMillis));
            onAll(SimNode::resume);
            writes.write(renewal, arrival, reply -> {});
            world.runFor(millis(runningMillis));
        }

        awaitWrites();
        assertThat(claim("ride-2")).isEqualTo(Outcome.CONFLICT);
        world.runFor(millis(6000));
        assertThat(claim("ride-3")).isEqualTo(Outcome.APPLIED);
    }

    private void suffer(Outage outage) {
        long nanos = millis(37_000);
        switch (outage) {
            case STOP -> restart(0);
            case STOP_WITH_CLOCKS_AHEAD -> restart(3600);
            case STOP_WITH_CLOCKS_BEHIND -> restart(-3600);
            case PAUSE -> {
                onAll(SimNode::pause);
                world.runFor(nanos);
                onAll(SimNode::resume);
            }
            case LOST_MAJORITY -> {
                ALL.forEach(name -> world.network().isolate(List.of(name)));
                world.runFor(nanos);
                world.network().heal();
            }
            case STALLED_LEDGERS, STALLED_GATEWAYS -> {
                onAll(node -> node.stall(outage == Outage.STALLED_LEDGERS ? Address.LEDGER : Address.WRITES, nanos));
                world.runFor(nanos);
            }
        }
        awaitWrites();
    }

    private void restart(long aheadSeconds) {
        onAll(SimNode::crash);
        world.runFor(millis(37_000));
        jumpClocks(aheadSeconds);
        ALL.forEach(name -> nodes.start(name, ALL));
        awaitWrites();
    }

    private long ageAfterRestart(long aheadSeconds) {
        var report = Write.newBuilder().setId("parked").setSeq(1).setLon(13).setLat(52);
        assertThat(nodes.write("a", report.build())).isEqualTo(Outcome.APPLIED);
        restart(aheadSeconds);
        GetReply parked = get("parked");
        return parked.getSnapshot() - parked.getObject().getReported();
    }

    private void runAhead(long seconds) {
        restart(seconds);
        jumpClocks(-seconds);
        world.runFor(millis(1000));
    }

    private void awaitWrites() {
        for (int tries = 0; nodes.place("a", 10 + ++seq) != Outcome.APPLIED; tries++) {
            assertThat(tries).isLessThan(300);
            world.runFor(millis(100));
        }
    }

    private void assertAgesAreRight(long... ageSeconds) {
        for (long age : ageSeconds) {
            long trueMillis = SimNode.EPOCH_MICROS / 1000 + world.nanos() / 1_000_000;
            var report = Write.newBuilder()
                    .setId("car")
                    .setSeq(10 + ++seq)
                    .setLon(13)
                    .setLat(52);
            report.setTtlSeconds(60).setFixTime(trueMillis - 1000 * age);
            assertThat(nodes.write("a", report.build())).isEqualTo(Outcome.APPLIED);

            GetReply car = car();
            assertThat(car.hasObject()).isTrue();
            long taken = car.getObject().hasFixTime()
                    ? car.getObject().getFixTime() * 1000
                    : car.getObject().getReported();
            assertThat(car.getSnapshot() - taken).isCloseTo(age * SECOND, within(SECOND / 4));
        }
    }

    private Outcome claim(String holder) {
        var mark = Mark.newBuilder().addAdd("claimed").setHolder(holder).setKey(holder);
        return nodes.write(
                "a",
                Write.newBuilder()
                        .setOp(Write.Op.MARK)
                        .setId("car")
                        .setMark(mark)
                        .setTtlSeconds(30)
                        .build());
    }

    private GetReply car() {
        return get("car");
    }

    private GetReply get(String id) {
        return nodes.<GetReply>ask(reply -> nodes.ports("a").writes().get(id, reply))
                .orElseThrow();
    }

    private ClusterStatus status() {
        return nodes.status("a").orElseThrow();
    }

    private void jumpClocks(long seconds) {
        onAll(node -> node.jumpClock(seconds * SECOND));
    }

    private void onAll(Consumer<SimNode> action) {
        ALL.stream().map(world::node).forEach(action);
    }
}
