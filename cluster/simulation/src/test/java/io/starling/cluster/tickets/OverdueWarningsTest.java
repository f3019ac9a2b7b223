package io.starling.cluster.tickets;

import static io.starling.cluster.tickets.Senders.report;
import static io.starling.cluster.tickets.Senders.request;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Progress;
import io.starling.api.v1.WatchFrame;
import io.starling.cluster.env.Address;
import io.starling.cluster.port.Arrival.Kind;
import io.starling.cluster.port.Encodings;
import io.starling.cluster.port.QueryPort;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway has stalled with a write, and results have moved on without it. The test reads a stream of another gateway. */
class OverdueWarningsTest implements QueryPort.Subscriber {
    private static final int STALL_MS = 380;

    private final Senders senders = new Senders(3);
    private Progress progress = Progress.getDefaultInstance();
    private long seq;

    @BeforeEach
    void stall() {
        senders.nodes.ports(senders.bystander).queries().open(this);
        run(500);
        senders.world.node(senders.victim).pause();
        run(STALL_MS);
        assertThat(progress.getSnapshot()).isPositive();
        assertThat(progress.getStale()).isFalse();
    }

    @Test
    void resultsTurnStaleInTimeThoughTheLeaderStallsAsTheGatewayWakes() {
        senders.world.node(senders.leader).pause();
        wakeAndRefuse();
        run(480 - STALL_MS);

        assertThat(senders.stale).as("the word of a leader").isFalse();
        assertThat(progress.getStale()).isTrue();
        assertThat(progress.getStaleBefore()).isGreaterThan(senders.timeline.newest());

        senders.run(2000, () -> senders.apply(report("car", 1)));
        assertThat(progress.getStale()).isFalse();
    }

    @Test
    void aGatewayThatGetsCutsLeavesTheVerdictToTheLeader() {
        senders.call(senders.bystander, request(report("car", 1)));
        senders.world.network().hold(senders.leader, senders.victim);
        senders.world.network().hold(senders.bystander, senders.victim);
        wakeAndRefuse();
        run(200);
        Herald.warnGateways(senders.world.node(senders.victim).env(Address.AGENT));
        run(800);

        assertThat(progress.getStale()).isFalse();
        // A cut that told of the write shows here for a second. A mark that the gateway itself had set would stay.
        run(100);
        assertThat(progress.getStaleBefore()).isZero();
    }

    @Override
    public void frame(ByteString bytes) {
        WatchFrame frame = Encodings.parse(WatchFrame.parser(), bytes);
        progress = frame.hasProgress() ? frame.getProgress() : progress;
    }

    @Override
    public long backlogBytes() {
        return 0;
    }

    @Override
    public void ended(String reason) {
        throw new AssertionError(reason);
    }

    private void wakeAndRefuse() {
        senders.world.node(senders.victim).resume();
        senders.send(senders.victim, Kind.DELAYED, STALL_MS, request(report("car", 1)));
    }

    private void run(int ms) {
        senders.run(ms, () -> senders.apply(report("bus", ++seq)));
    }
}
