package io.starling.cluster.tickets;

import static io.starling.cluster.sim.World.millis;
import static io.starling.cluster.tickets.Senders.report;
import static io.starling.cluster.tickets.Senders.request;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.port.Arrival.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node turns a write away, and exits the moment that it has handed its tickets over. */
class LastWordTest {
    private boolean exited;

    @ParameterizedTest
    @ValueSource(ints = {0, 1000})
    void resultsAreStaleWithoutTheWriteHoweverLittleTimeTheNodeHas(int patienceMs) {
        var senders = new Senders(3);
        turnAwayAndStop(senders, senders.victim, patienceMs);
        senders.run(460);

        assertThat(senders.run(5000)).containsOnly(true);
        assertThat(exited).isTrue();
    }

    @Test
    void aRetryInTimeMakesNothingStale() {
        var senders = new Senders(3);
        turnAwayAndStop(senders, senders.victim, 10_000);
        senders.run(200);
        senders.apply(report("car", 1));

        assertThat(senders.run(1000)).containsOnly(false);
        assertThat(exited).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateRetryEndsTheStaleness(boolean standsBy) {
        var senders = new Senders(standsBy ? 12 : 3);
        String node = standsBy
                ? senders.all.stream().filter(senders::standsBy).findFirst().orElseThrow()
                : senders.victim;
        turnAwayAndStop(senders, node, 10_000);
        senders.run(460);
        assertThat(senders.run(1500)).containsOnly(true);
        senders.apply(report("car", 1));
        senders.run(400);

        assertThat(exited).isTrue();
        assertThat(senders.run(1000)).containsOnly(false);
    }

    @Test
    void aNodeThatNoLeaderHearsDoesNotWait() {
        var senders = new Senders(3);
        senders.world.network().isolate(List.of(senders.victim));
        turnAwayAndStop(senders, senders.victim, 10_000);
        senders.run(1000);

        assertThat(exited).isTrue();
    }

    private void turnAwayAndStop(Senders senders, String node, int patienceMs) {
        senders.send(node, Kind.OVERDUE, 0, request(report("car", 1)));
        senders.nodes.ports(node).writes().tickets().handOver(millis(patienceMs), () -> {
            exited = true;
            senders.world.after(0, senders.world.node(node)::crash);
        });
    }
}
