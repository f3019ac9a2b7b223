package io.starling.cluster.tickets;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Circle;
import io.starling.api.v1.Query;
import io.starling.api.v1.Space;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.SpacePort;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.port.Writes;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class UnknownSpaceTest {
    @Test
    void aWriteThatANodeLosesWithoutKnowingItsSpaceCountsOnlyUntilItsRetry() {
        var senders = new Senders(10);
        SpacePort spaces = senders.nodes.ports(senders.bystander).spaces();
        var space = Space.newBuilder().setName("vans").build();
        assertThat(senders.nodes.<Space>ask(reply -> spaces.put(space, reply, reply::unavailable)))
                .isPresent();
        Ports vans = spaces.find("vans").orElseThrow();
        Query near = Query.newBuilder()
                .setCircle(Circle.newBuilder().setLon(13).setLat(52).setMeters(9))
                .build();
        BooleanSupplier stale = () -> senders.nodes
                .<Answers>ask(reply -> vans.queries().query(near, reply))
                .orElseThrow()
                .decoded()
                .getStale();
        String standby =
                senders.all.stream().filter(senders::standsBy).findFirst().orElseThrow();
        WritePort port = senders.nodes.ports(standby).writes();
        WriteRequest request = Senders.request(Senders.report("van", 1)).build();

        port.tickets().open("vans", port.nanos()).fail(Writes.of(request));
        senders.run(480);
        assertThat(stale.getAsBoolean()).isTrue();
        senders.run(1000);
        assertThat(stale.getAsBoolean()).isTrue();
        vans.writes().write(request, reply -> {});
        senders.run(500);

        assertThat(stale.getAsBoolean()).isFalse();
    }
}
