package io.starling.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** Two scripted gateways of one cluster, and the simulated clients that a test connects to them. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class TwoGateways {
    final ScriptedGateway first = ScriptedGateway.inProcess();
    final ScriptedGateway second = ScriptedGateway.inProcess();
    final List<ScriptedGateway> both = List.of(first, second);
    final Simulation time = new Simulation();
    private final List<StarlingClient> clients = new ArrayList<>();

    TwoGateways() {
        both.forEach(gateway -> gateway.status = ScriptedGateway.cluster("c", first.node(), second.node()));
    }

    ClientOptions options(ScriptedGateway... given) {
        return options(Arrays.stream(given).map(gateway -> gateway.address).toList());
    }

    /** gRPC keeps a call's deadline on the real clock, so that one is set out of reach. */
    ClientOptions options(List<String> servers) {
        var options =
                ClientOptions.servers(servers).timeout(Duration.ofHours(1)).executor(Runnable::run);
        options.loops = time;
        return options;
    }

    StarlingClient connect(ClientOptions options) {
        var client = StarlingClient.connect(options);
        clients.add(client);
        return client;
    }

    @AfterEach
    @Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void closeAll() {
        clients.forEach(StarlingClient::close);
        both.forEach(ScriptedGateway::close);
    }
}
