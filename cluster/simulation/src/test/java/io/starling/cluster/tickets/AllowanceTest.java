package io.starling.cluster.tickets;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.NodeStatus;
import io.starling.cluster.port.Arrival.Kind;
import io.starling.cluster.port.Intake;
import io.starling.cluster.port.WritePort;
import io.starling.model.Limits;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway vouches for its sockets later while a node that stands by is linked to it. */
class AllowanceTest {
    private static final long ALLOWANCE_NANOS = millis(Limits.STANDBY_WAIT_MS);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itIsUnlistedOnlyIfItsSocketsReallyWaitSoLong(boolean reallyWait) {
        var senders = new Senders(5);
        WritePort port = senders.nodes.ports(senders.victim).writes();
        port.attach(new Intake() {
            @Override
            public long handedNanos() {
                return port.nanos() - ALLOWANCE_NANOS;
            }

            @Override
            public long allowanceNanos() {
                return reallyWait ? 0 : ALLOWANCE_NANOS;
            }
        });
        var seq = new AtomicLong();

        senders.run(
                2000,
                () -> senders.all.forEach(node -> senders.send(
                        node, Kind.LIVE, 0, Senders.request(Senders.report(node, seq.incrementAndGet())))));

        assertThat(senders.nodes.status(senders.leader).orElseThrow().getNodesList())
                .filteredOn(NodeStatus::getStandby)
                .extracting(NodeStatus::getName)
                .isEqualTo(reallyWait ? List.of(senders.victim) : List.of());
    }
}
