package io.starling.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.server.runtime.TestNode;
import io.starling.server.transport.WireVersions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(TestNode.PATIENCE_SECONDS)
class UpgradeGateTest {
    private static final String SELF = "127.0.0.1:1";

    @Test
    void oneNodeOfAnEarlierReleaseHoldsItBack() throws IOException {
        try (var same = new TestNode("test", TestNode.freeName(), null);
                var earlier = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            new Thread(() -> hangUpAfterPreface(earlier)).start();
            String name = "127.0.0.1:" + earlier.getLocalPort();
            assertThat(obstacle(List.of(SELF), List.of(SELF, same.name, name)))
                    .contains("another release runs on " + name);
        }
    }

    @Test
    void itWaitsForAMajorityOfTheVotersOrElseOfTheSeeds() throws IOException {
        List<String> three = List.of(SELF, TestNode.freeName(), TestNode.freeName());
        assertThat(obstacle(List.of(SELF), three).orElseThrow()).contains("no answer from");
        assertThat(obstacle(three, List.of())).isPresent();
        try (var unused = new TestNode("test", three.get(1), null)) {
            assertThat(obstacle(List.of(SELF), three)).isEmpty();
            assertThat(obstacle(three, List.of())).isEmpty();
        }
    }

    @Test
    void aClusterOfOneNeedsNobody() {
        assertThat(obstacle(List.of(), List.of(SELF))).isEmpty();
    }

    private static Optional<String> obstacle(List<String> seeds, List<String> voters) {
        return new UpgradeGate(SELF, seeds, voters, new WireVersions()).obstacle();
    }

    private static void hangUpAfterPreface(ServerSocket listener) {
        try (Socket caller = listener.accept()) {
            caller.getInputStream().readNBytes(9);
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }
}
