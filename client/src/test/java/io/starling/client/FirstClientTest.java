package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A process's first client takes no write before it could tell a gateway of that write's wait. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FirstClientTest {
    private final ScriptedGateway gateway = ScriptedGateway.onLoopback();

    FirstClientTest() {
        gateway.status = ScriptedGateway.cluster("c", gateway.node());
    }

    @AfterEach
    void closeGateway() {
        gateway.close();
    }

    @Test
    void itHasReachedAGatewayWhenItIsHandedOut() {
        loadTheCode();
        try (var unused = StarlingClient.connect(asFirst().clusterId("c"))) {
            assertThat(gateway.statusCalls.get()).isPositive();
        }
    }

    @Test
    void itDoesNotWaitForAServerThatFails() {
        gateway.down = true;
        try (var client = StarlingClient.connect(asFirst())) {
            gateway.down = false;
            assertThat(client.status().join().getClusterId()).isEqualTo("c");
        }
    }

    private ClientOptions asFirst() {
        var options = ClientOptions.servers(gateway.address).timeout(Duration.ofMinutes(10));
        options.settings.anyStarted = new AtomicBoolean();
        return options;
    }

    /** On a busy machine, a probe could otherwise run out of time before it is sent. */
    private static void loadTheCode() {
        try (var other = ScriptedGateway.onLoopback()) {
            other.status = ScriptedGateway.cluster("c", other.node());
            try (var client =
                    StarlingClient.connect(ClientOptions.servers(other.address).timeout(Duration.ofMinutes(1)))) {
                client.status().join();
            }
        }
    }
}
