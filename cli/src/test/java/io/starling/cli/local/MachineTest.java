package io.starling.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MachineTest {
    @ParameterizedTest(name = "node {2} of {1} on {0} cores gets {3}")
    @CsvSource({"2,3,0,1", "4,3,0,2", "8,5,4,2", "8,8,0,1", "32,5,0,6", "32,20,8,1", "32,1000,10,4", "32,1000,11,1"})
    void centralNodesKeepALargerShare(int cores, int nodes, int node, int share) {
        Launch launch = new Machine(cores, 128_000).launchOf(node, nodes, "");
        assertThat(launch.environment().get("STARLING_JAVA_OPTS")).contains("-XX:ActiveProcessorCount=" + share + " ");
        assertThat(launch.environment()).containsEntry("STARLING_NODE_SIZE", share > 1 ? "large" : "small");
    }
}
