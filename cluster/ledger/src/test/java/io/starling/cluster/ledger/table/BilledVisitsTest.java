package io.starling.cluster.ledger.table;

import static io.starling.api.v1.FenceEvent.Kind.CROSS;
import static io.starling.api.v1.FenceEvent.Kind.ENTER;
import static io.starling.api.v1.FenceEvent.Kind.LEAVE;
import static io.starling.cluster.ledger.table.TestTable.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Circle;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.FenceOp;
import io.starling.cluster.ledger.fences.Arrival;
import io.starling.cluster.ledger.fences.TableFences;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The events that tolls and waiting times are billed by. */
class BilledVisitsTest {
    private final FencedTable table = new FencedTable();
    private final Fence.Builder gate = Fence.newBuilder()
            .setName("gate")
            .setVersion(1)
            .setChannel("tolls")
            .setCircle(Circle.newBuilder().setLon(1).setLat(1).setMeters(100));

    @Test
    void aCarCrossesAGateInALongTunnel() {
        put(gate.setCross(true));
        report(1000, "seq:1 lon:0.99 lat:1 ttl_seconds:30");

        assertThat(report(40 * SECOND, "seq:2 lon:1.01 lat:1 ttl_seconds:30"))
                .extracting(FenceEvent::getKind)
                .containsExactly(CROSS);
    }

    @Test
    void aFixThatExpiredOnItsWayStillPaysTheToll() {
        put(gate.setCross(true));
        report(1000, "seq:1 lon:0.99 lat:1 ttl_seconds:30");

        assertThat(report(40 * SECOND, "seq:2 lon:1.01 lat:1 ttl_seconds:30 fix_time:" + table.rows.snapshot / 1000))
                .extracting(FenceEvent::getKind)
                .containsExactly(CROSS);
    }

    @Test
    void aLineCutsTheEdgeOfALargeCircle() {
        put(gate.setCross(true)
                .setCircle(Circle.newBuilder().setLon(10).setLat(60).setMeters(200_000)));
        report(1000, "seq:1 lon:6.4071214 lat:59.9190152");

        assertThat(report(1000, "seq:2 lon:6.399135 lat:60.0990184"))
                .extracting(FenceEvent::getKind)
                .containsExactly(CROSS);
    }

    @Test
    void aDelayedLeaveHasTheTimeAtWhichTheCarDroveOut() {
        put(gate.setLeaveAfterSeconds(60));
        report(1000, "seq:1 lon:1 lat:1");
        report(10 * SECOND, "seq:2 lon:2 lat:2");
        long droveOutMillis = table.rows.snapshot / 1000;

        report(30 * SECOND, "seq:3 op:REMOVE");
        table.take(table.after(60 * SECOND).build(), List.of(), List.of());

        assertThat(table.events)
                .filteredOn(event -> event.getKind() == LEAVE)
                .extracting(FenceEvent::getTime)
                .containsExactly(droveOutMillis);
    }

    @Test
    void eachChannelGetsWholeVisitsAndTheQueueKeepsItsOrder() {
        put(gate.setDwellSeconds(60));
        report(1000, "seq:1 lon:2 lat:2");
        table.take(table.after(1000).build(), List.of(), List.of(TestTable.parse("id:'van' seq:1 lon:1 lat:1")));
        report(1000, "seq:2 lon:1 lat:1");
        pass(50 * SECOND);

        put(gate.setVersion(2).setChannel("trial"));

        TableFences fences = table.rows.table.fences;
        assertThat(fences.arrivals(Objects.requireNonNull(fences.named("gate"))))
                .map(Arrival::slot)
                .containsExactly(1, 0);
        assertThat(kindsOn("tolls")).containsExactly(ENTER, ENTER, LEAVE, LEAVE);
        table.reload();
        pass(59 * SECOND);
        assertThat(kindsOn("trial")).containsExactly(ENTER, ENTER);
        assertThat(pass(SECOND))
                .map(dwell -> dwell.getTime() - dwell.getEntered())
                .containsExactly(60_000L, 60_000L);
    }

    @ParameterizedTest
    @CsvSource({
        "lon:2 lat:2, true",
        "lon:2 lat:2, false",
        "lon:1 lat:1 ttl_seconds:1, true",
        "lon:1 lat:1 ttl_seconds:1, false"
    })
    void aMemberThatMayYetReturnKeepsItsPlaceThroughAChangeOfChannel(String absence, boolean returns) {
        put(gate.setLeaveAfterSeconds(60));
        report(1000, "seq:1 lon:1 lat:1");
        table.take(table.after(1000).build(), List.of(), List.of(TestTable.parse("id:'van' seq:1 lon:1 lat:1")));
        report(1000, "seq:2 " + absence);
        pass(30 * SECOND);

        put(gate.setVersion(2).setChannel("trial"));
        table.reload();
        if (returns) {
            report(1000, "seq:3 lon:1 lat:1");
        }
        pass(31 * SECOND);

        TableFences fences = table.rows.table.fences;
        assertThat(fences.arrivals(Objects.requireNonNull(fences.named("gate"))))
                .map(Arrival::slot)
                .containsExactlyElementsOf(returns ? List.of(0, 1) : List.of(1));
        assertThat(kindsOn("tolls")).containsExactly(ENTER, ENTER, LEAVE, LEAVE);
        assertThat(kindsOn("trial")).isEqualTo(returns ? List.of(ENTER, ENTER) : List.of(ENTER, ENTER, LEAVE));
    }

    @ParameterizedTest(name = "there were fences during the outage: {0}")
    @CsvSource({"true", "false"})
    void theUpgradeGivesAFixNoCreditForAnOutageBeforeIt(boolean fenced) {
        Fence.Builder far = gate.clone()
                .setName("far")
                .setCircle(gate.getCircle().toBuilder().setLon(5));
        table.take(
                table.after(1000).setLevel(5).build(),
                fenced ? List.of(FenceOp.newBuilder().setPut(far).build()) : List.of(),
                List.of());
        table.take(
                table.after(30 * SECOND).setLevel(5).setDownMicros(30 * SECOND).build(), List.of(), List.of());
        table.take(
                table.after(SECOND).setLevel(5).build(),
                List.of(),
                List.of(TestTable.parse("id:'car' seq:1 lon:1 lat:1 ttl_seconds:40")));
        table.take(table.after(22 * SECOND).setLevel(5).build(), List.of(), List.of());

        put(gate);

        assertThat(pass(17 * SECOND)).isEmpty();
        assertThat(pass(SECOND)).map(FenceEvent::getReason).containsExactly(FenceEvent.Reason.EXPIRED);
    }

    @Test
    void oneExpiredFixEndsNoVisitEarly() {
        put(gate.setLeaveAfterSeconds(10));
        report(1000, "seq:1 lon:1 lat:1");

        report(1000, "seq:2 lon:1 lat:1 ttl_seconds:30 fix_time:" + (table.rows.snapshot / 1000 - 60_000));
        pass(9 * SECOND);

        assertThat(kindsOn("tolls")).containsExactly(ENTER);
        assertThat(pass(SECOND)).hasSize(1);
    }

    @ParameterizedTest(name = "inside before: {0}, fix {1} s into an outage of 20 s")
    @CsvSource({"true, 17, 30", "false, 1, 30", "false, -4, 26", "true, -4, 26"})
    void aFixThatWaitedOutAnOutageLivesForItsTimeOfService(boolean wasInside, long fixSecond, long secondsLeft) {
        put(gate);
        report(1000, "seq:1 ttl_seconds:30 lat:1 lon:" + (wasInside ? 1 : 2));
        pass(5 * SECOND);
        long fixTime = table.rows.snapshot / 1000 + 1000 * fixSecond;
        table.take(table.after(20 * SECOND).setDownMicros(20 * SECOND).build(), List.of(), List.of());
        table.reload();

        report(1000, "seq:2 lon:1 lat:1 ttl_seconds:30 fix_time:" + fixTime);

        assertThat(pass(secondsLeft * SECOND - 1001)).isEmpty();
        assertThat(pass(1)).map(FenceEvent::getReason).containsExactly(FenceEvent.Reason.EXPIRED);
    }

    @ParameterizedTest(name = "an outage of {0} s, a mark after it: {1}, then on the channel {2}")
    @CsvSource({"0, false, tolls", "60, true, tolls", "60, false, tolls", "0, false, trial", "60, false, trial"})
    void aFenceThatGrowsOverALeavingCarKeepsItThoughAnOutageCameBetween(long seconds, boolean marked, String channel) {
        put(gate.setLeaveAfterSeconds(10));
        report(1000, "seq:1 lon:1 lat:1 ttl_seconds:30");
        report(1000, "seq:2 lon:1.002 lat:1 ttl_seconds:30");
        table.take(
                table.after(seconds * SECOND + 1)
                        .setDownMicros(seconds * SECOND)
                        .build(),
                List.of(),
                List.of());

        put(gate.setVersion(2)
                .setChannel(channel)
                .setLeaveAfterSeconds(channel.equals("tolls") ? 10 : 0)
                .setCircle(gate.getCircle().toBuilder().setMeters(500)));
        if (marked) {
            report(1000, "op:MARK mark{add:'washed' key:'1'}");
        }
        pass(15 * SECOND);

        assertThat(kindsOn(channel)).containsExactly(ENTER);
    }

    @Test
    void noVisitEndsBeforeItBegan() {
        report(1000, "seq:1 lon:1 lat:1");
        put(gate);

        assertThat(report(1000, "seq:2 lon:2 lat:2 fix_time:" + (table.rows.snapshot / 1000 - 3000)))
                .map(leave -> leave.getTime() - leave.getEntered())
                .containsExactly(0L);
    }

    @Test
    void aCarLeavesOneZoneAndPassesTheGateBeforeItEntersTheNext() {
        put(gate.clone().setName("next").setCircle(gate.getCircle().toBuilder().setLon(1.01)));
        put(gate.clone().setName("first").setCircle(gate.getCircle().toBuilder().setLon(0.99)));
        put(gate.setCross(true));
        report(1000, "seq:1 lon:0.99 lat:1");

        assertThat(report(1000, "seq:2 lon:1.01 lat:1"))
                .map(FenceEvent::getKind)
                .containsExactly(LEAVE, CROSS, ENTER);
    }

    private List<FenceEvent.Kind> kindsOn(String channel) {
        return IntStream.range(0, table.events.size())
                .filter(i -> table.channels.get(i).equals(channel))
                .mapToObj(i -> table.events.get(i).getKind())
                .toList();
    }

    private List<FenceEvent> pass(long micros) {
        return table.take(table.after(micros).build(), List.of(), List.of());
    }

    private void put(Fence.Builder fence) {
        table.take(
                table.after(1000).build(),
                List.of(FenceOp.newBuilder().setPut(fence).build()),
                List.of());
    }

    private List<FenceEvent> report(long afterMicros, String write) {
        return table.take(table.after(afterMicros).build(), List.of(), List.of(TestTable.parse("id:'car' " + write)));
    }
}
