package io.starling.cluster.ledger.table;

import static io.starling.cluster.ledger.table.TestTable.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Circle;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.FenceOp;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
                .containsExactly(FenceEvent.Kind.CROSS);
    }

    @Test
    void aFixThatExpiredOnItsWayStillPaysTheToll() {
        put(gate.setCross(true));
        report(1000, "seq:1 lon:0.99 lat:1 ttl_seconds:30");

        assertThat(report(40 * SECOND, "seq:2 lon:1.01 lat:1 ttl_seconds:30 fix_time:" + table.rows.snapshot / 1000))
                .extracting(FenceEvent::getKind)
                .containsExactly(FenceEvent.Kind.CROSS);
    }

    @Test
    void aLineCutsTheEdgeOfALargeCircle() {
        put(gate.setCross(true)
                .setCircle(Circle.newBuilder().setLon(10).setLat(60).setMeters(200_000)));
        report(1000, "seq:1 lon:6.4071214 lat:59.9190152");

        assertThat(report(1000, "seq:2 lon:6.399135 lat:60.0990184"))
                .extracting(FenceEvent::getKind)
                .containsExactly(FenceEvent.Kind.CROSS);
    }

    @Test
    @ExpectedToFail(
            value = "wrong-25: a removal during the wait of a delayed leave gives that leave a later time",
            withExceptions = AssertionError.class)
    void aDelayedLeaveHasTheTimeAtWhichTheCarDroveOut() {
        put(gate.setLeaveAfterSeconds(60));
        report(1000, "seq:1 lon:1 lat:1");
        report(10 * SECOND, "seq:2 lon:2 lat:2");
        long droveOutMillis = table.rows.snapshot / 1000;

        report(30 * SECOND, "seq:3 op:REMOVE");
        table.take(table.after(60 * SECOND).build(), List.of(), List.of());

        assertThat(table.events)
                .filteredOn(event -> event.getKind() == FenceEvent.Kind.LEAVE)
                .extracting(FenceEvent::getTime)
                .containsExactly(droveOutMillis);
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
