package io.starling.cluster.simulation;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Verify;
import io.starling.api.v1.Answer;
import io.starling.api.v1.Query;
import io.starling.api.v1.WriteRequest;
import io.starling.client.ClientOptions;
import io.starling.client.Queries;
import io.starling.client.StarlingClient;
import io.starling.client.Writes;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.sim.World;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A node refuses another sender's report, and a Java client asks for that car over a slow way back. */
class SlowAnswerTest {
    private static final int WAY_MS = 300;

    private final World world = new World(1);
    private final Cluster cluster = new Cluster(world, 3, 1);

    @Test
    void anAnswerIsStaleIfTheWriteWasLateAtTheNode() {
        assertThat(askAfter(500).getStale()).isTrue();
    }

    @Test
    void orHasTurnedLateOnTheWay() {
        assertThat(askAfter(250).getStale()).isTrue();
    }

    @Test
    void butNotIfTheWriteCouldNotChangeIt() {
        assertThat(askAfter(250, Queries.circle(2, 48, 1000).build()).getStale())
                .isFalse();
    }

    private Answer askAfter(int refusedMs) {
        return askAfter(refusedMs, Queries.nearest(13, 52, 1).build());
    }

    private Answer askAfter(int refusedMs, Query query) {
        world.runFor(millis(15_000));
        StarlingClient client = cluster.connect(ClientOptions::servers);
        world.runFor(millis(1_000));
        Cluster.Gateway gateway = cluster.gateways().get(0);
        WritePort port = gateway.ports.writes();
        var report = WriteRequest.newBuilder().addWrites(Writes.update("car", 1, 13, 52));
        gateway.call(() -> port.write(report.build(), new Arrival(port.nanos(), Arrival.Kind.OVERDUE), reply -> {}));
        world.runFor(millis(refusedMs));

        cluster.names().forEach(node -> world.network().lengthen(node, Cluster.CLIENTS, millis(WAY_MS)));
        CompletableFuture<Answer> answer = client.query(query);
        world.runFor(millis(WAY_MS));
        Verify.verify(!answer.isDone(), "the way is not slow");
        world.runFor(millis(1_000));
        Verify.verify(answer.isDone() && answer.join().getMembersCount() == 0, "no answer came without the car");
        return answer.join();
    }
}
