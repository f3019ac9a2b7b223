package io.starling.cluster.manager;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.ForwardingEnv;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.node.WholeNodes;
import io.starling.cluster.state.ClusterState;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Rehearse;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RehearsalTest {
    private static final List<String> ALL = List.of("a", "b", "c");

    @Test
    void eachFollowerOnceGetsAsFarAsACutAndSendsNothing() {
        var nodes = new WholeNodes();
        Map<String, Rehearse> scripts = new HashMap<>();
        nodes.world.network().tap((from, to, message) -> {
            if (message.getLeader().hasRehearse()) {
                assertThat(scripts.put(to.node(), message.getLeader().getRehearse()))
                        .isNull();
            }
            return message;
        });
        ALL.forEach(name -> nodes.start(name, ALL));
        nodes.world.runFor(millis(5000));

        assertThat(scripts)
                .hasSize(2)
                .doesNotContainKey(nodes.status("a").orElseThrow().getLeader());
        scripts.forEach((name, script) -> {
            var settings = new NodeSettings(name, ALL, "", name, "", 1, EnumSet.allOf(NodeSettings.Role.class));
            var env = new ForwardingEnv(nodes.world.node(name).env(Address.MANAGER)) {
                @Override
                public void send(Address to, Envelope message, Traffic traffic) {
                    throw new AssertionError("The rehearsal has sent " + message);
                }
            };
            assertThat(Rehearsal.run(env, settings, script))
                    .isGreaterThan(ClusterState.of(script.getState()).snapshot());
        });
    }
}
