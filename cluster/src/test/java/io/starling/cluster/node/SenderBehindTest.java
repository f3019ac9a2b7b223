package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.WriteRequest;
import io.starling.cluster.sim.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sender says that it is behind its queue, while nodes fail. */
class SenderBehindTest {
    private static final List<String> ALL = List.of("a", "b", "c");

    private final WholeNodes nodes = new WholeNodes();
    private final World world = nodes.world;
    private final String leader;
    private final String gateway;
    private final List<Boolean> staleCuts = new ArrayList<>();
    private int unanswered;

    SenderBehindTest() {
        ALL.forEach(name -> nodes.start(name, ALL));
        world.runFor(millis(10_000));
        leader = nodes.status("a").orElseThrow().getLeader();
        gateway = leader.equals("a") ? "b" : "a";
        sayBehind(1000);
        world.network().tap((from, to, message) -> {
            if (message.hasCut() && !to.node().equals(leader)) {
                staleCuts.add(message.getCut().getShedding());
            }
            return message;
        });
    }

    @Test
    void aNewLeaderCallsNothingFreshUntilTheSenderHasCaughtUp() {
        world.node(leader).powerLoss();
        sayBehind(2000);
        assertThat(nodes.status(gateway).orElseThrow().getLeader()).isNotEqualTo(leader);
        assertThat(staleCuts).hasSizeGreaterThan(10).containsOnly(true);
        world.runFor(millis(1000));
        assertThat(staleCuts).endsWith(false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGatewayAnswersOnlyOnceTheLeaderHasTheWord(boolean hearsTheLeader) {
        assertThat(unanswered).isZero();
        ALL.stream().filter(other -> !other.equals(gateway)).forEach(other -> {
            world.network().cut(gateway, other);
            if (!hearsTheLeader) {
                world.network().cut(other, gateway);
            }
        });
        sayBehind(500);
        assertThat(unanswered).isEqualTo(10);
        world.runFor(millis(1100));
        assertThat(unanswered).isZero();
    }

    private void sayBehind(int forMs) {
        for (int ms = 0; ms < forMs; ms += 50) {
            unanswered++;
            nodes.ports(gateway)
                    .writes()
                    .write(WriteRequest.newBuilder().setBehind(true).build(), reply -> unanswered--);
            world.runFor(millis(50));
        }
    }
}
