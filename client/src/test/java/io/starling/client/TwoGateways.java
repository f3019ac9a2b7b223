package io.starling.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** Two scripted gateways of one cluster, and the clients that a test connects to them. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class TwoGateways {
    final ScriptedGateway first = new ScriptedGateway();
    final ScriptedGateway second = new ScriptedGateway();
    final List<ScriptedGateway> both = List.of(first, second);
    final ManualTime time = new ManualTime();
    private final List<StarlingClient> clients = new ArrayList<>();

    TwoGateways() {
        both.forEach(gateway -> gateway.status = ScriptedGateway.cluster("c", first.node(), second.node()));
    }

    /** Options for a client on the real clock, whose calls wait as long as a busy machine may need. */
    ClientOptions options(ScriptedGateway... given) {
        return ClientOptions.servers(
                        Arrays.stream(given).map(gateway -> gateway.address).toList())
                .timeout(Duration.ofSeconds(60))
                .retryFor(Duration.ofSeconds(60));
    }

    ClientOptions onManualTime(ClientOptions options) {
        options.time = time;
        return options;
    }

    StarlingClient connect(ClientOptions options) {
        var client = StarlingClient.connect(options);
        clients.add(client);
        return client;
    }

    @AfterEach
    void closeAll() {
        clients.forEach(StarlingClient::close);
        both.forEach(ScriptedGateway::close);
    }
}
