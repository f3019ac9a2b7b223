package io.starling.cluster.writes;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.cluster.node.WholeNodes;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.sim.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EndedLogTest {
    private static final List<String> ALL = List.of("a", "b", "c");

    private final WholeNodes nodes = new WholeNodes();
    private final World world = nodes.world;
    private long seq;

    @Test
    void aLiveWriteIsAnsweredWhenAnOlderLoadBehindItEndsTheLog() {
        ALL.forEach(name -> nodes.start(name, ALL));
        world.runFor(millis(10_000));
        world.network().tap((from, to, message) -> message.getCuts().hasHoldings() ? null : message);
        // These fill a log, so the next two writes wait for its successor, where the live one goes first.
        for (int i = 0; i < 100; i++) {
            send(Arrival.Kind.LIVE);
            world.runFor(millis(15));
        }
        List<Outcome> load = send(Arrival.Kind.BULK);
        world.runFor(millis(1_450));
        List<Outcome> live = send(Arrival.Kind.LIVE);
        world.runFor(millis(1_000));
        assertThat(live).isEmpty();

        world.runUntil(() -> !load.isEmpty(), millis(1_000));
        world.runFor(millis(50));

        assertThat(load).containsExactly(Outcome.UNKNOWN);
        assertThat(live).containsExactly(Outcome.UNKNOWN);
    }

    private List<Outcome> send(Arrival.Kind kind) {
        List<Outcome> outcomes = new ArrayList<>();
        nodes.send("a", ++seq, kind, outcomes::add);
        return outcomes;
    }
}
