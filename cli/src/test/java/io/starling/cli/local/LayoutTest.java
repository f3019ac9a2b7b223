package io.starling.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.server.net.HostPort;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class LayoutTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void aClusterKeepsItsNamesAndStaysWithinItsPortsAsItGrows() {
        for (int first = 1; first <= 4; first++) {
            Layout made = Layout.create(first, 7000);
            for (int nodes = first; nodes <= 20; nodes++) {
                Layout grown = made.withNodes(nodes);
                List<String> addresses = new ArrayList<>(grown.gateways());
                IntStream.range(0, nodes).mapToObj(grown::name).forEach(addresses::add);
                assertThat(grown.seeds()).containsAll(made.seeds()).hasSize(Math.min(3, grown.nodes()));
                assertThat(addresses)
                        .doesNotHaveDuplicates()
                        .allSatisfy(address ->
                                assertThat(HostPort.parse(address).port()).isBetween(7000, 7000 + 4 * grown.nodes()));
            }
        }
    }

    @Test
    void aFolderKeepsItsPortAndItsNodes(@TempDir Path folder) throws IOException {
        Layout.create(5, 7000).write(folder);
        assertThat(LocalCluster.open(folder, null, null).gateways()).hasSize(5).startsWith("127.0.0.1:7000");
        assertThatThrownBy(() -> LocalCluster.open(folder, 5, 8000)).hasMessageContaining("--port 7000");
        assertThatThrownBy(() -> LocalCluster.open(folder, 3, 7000)).hasMessageContaining("has 5 nodes");
    }

    @Test
    void aMachineThatIsTooSmallSaysSo() {
        new Machine(32, 120_000).requireRoomFor(1000);
        assertThatThrownBy(() -> new Machine(8, 16_000).requireRoomFor(1000)).hasMessageContaining("not 1000");
    }
}
