package io.starling.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.port.AdminPort;
import io.starling.cluster.port.Reply;
import io.starling.server.api.guard.Caller;
import io.starling.server.api.guard.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PublicPortsTest {
    private static final String OF_THE_NODE = "jvm_memory_used_bytes";

    private static final class Agent implements AdminPort {
        boolean onlyDefault;

        @Override
        public boolean hasOnlyDefault() {
            return onlyDefault;
        }

        @Override
        public void status(Reply<ClusterStatus> reply) {}

        @Override
        public void drain(DrainRequest request, Reply<ClusterStatus> reply) {}

        @Override
        public Duty duty() {
            return Duty.SERVING;
        }
    }

    @Test
    void aReaderSeesTheWholeNodeOnlyWhileThatKnowsOfThereBeingNoOtherSpace(@TempDir Path folder) throws IOException {
        var any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        var config = new NodeConfig(
                "test",
                new NodeSettings("a", List.of("a"), "a:1", "a", "", 1, EnumSet.allOf(NodeSettings.Role.class)),
                folder,
                new NodeConfig.Listeners(any, Optional.empty(), Optional.of(any)),
                new NodeConfig.Security(Optional.empty(), Optional.empty(), List.of(), false),
                1);
        var agent = new Agent();
        Function<Caller, String> shown = new PublicPorts(config, null).shownMetrics(agent, Optional.empty());
        var reader = new Caller(Set.of(Role.READ), "");

        assertThat(shown.apply(reader)).doesNotContain(OF_THE_NODE);
        assertThat(shown.apply(new Caller(Set.of(Role.MONITOR), ""))).contains(OF_THE_NODE);
        agent.onlyDefault = true;
        assertThat(shown.apply(reader)).contains(OF_THE_NODE);
    }
}
