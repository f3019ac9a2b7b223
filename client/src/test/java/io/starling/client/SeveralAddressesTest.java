package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.EquivalentAddressGroup;
import io.grpc.NameResolver;
import io.grpc.NameResolverProvider;
import io.grpc.NameResolverRegistry;
import io.grpc.Status;
import io.grpc.StatusOr;
import io.starling.api.v1.Outcome;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One host name has the addresses of two gateways. The first takes connections, but is of no use. */
class SeveralAddressesTest {
    private static final String NAME = "starling.invalid:7000";
    private static final Duration PATIENCE = Duration.ofSeconds(40);

    private final ScriptedGateway first = ScriptedGateway.onLoopback();
    private final ScriptedGateway second = ScriptedGateway.onLoopback();
    private final NameResolverProvider dns = new TwoAddresses();
    private final ClientOptions options =
            ClientOptions.servers(NAME).pinned(true).timeout(PATIENCE).retryFor(PATIENCE);

    @BeforeEach
    void start() {
        first.status = ScriptedGateway.cluster("c", first.node(), second.node());
        second.status = first.status;
        NameResolverRegistry.getDefaultRegistry().register(dns);
    }

    @AfterEach
    void stop() {
        NameResolverRegistry.getDefaultRegistry().deregister(dns);
        first.close();
        second.close();
    }

    @Test
    void aNewClientGoesRoundASilentAddress() {
        first.silent = true;

        try (var client = StarlingClient.connect(options)) {
            assertThat(client.status().join()).isEqualTo(second.status);
            assertThat(write(client, 1)).isEqualTo(Outcome.APPLIED);
        }
    }

    @Test
    void aRunningClientLeavesAnAddressWhoseCallsFail() {
        try (var client = StarlingClient.connect(options)) {
            assertThat(write(client, 1)).isEqualTo(Outcome.APPLIED);

            first.down = true;
            first.onWrite = (request, replies) -> replies.onError(Status.UNAVAILABLE.asException());

            assertThat(write(client, 2)).isEqualTo(Outcome.APPLIED);
        }
    }

    @Test
    void anotherClusterAtOneOfTheAddressesIsNotTakenForASuccessor() {
        second.status = ScriptedGateway.cluster("trial", second.node());
        try (var client = StarlingClient.connect(options)) {
            assertThat(client.status().join().getClusterId()).isEqualTo("c");

            second.onStatus = () -> first.down = false;
            first.down = true;

            assertThat(client.status().join().getClusterId()).isEqualTo("c");
            assertThat(second.statusCalls).hasPositiveValue();
        }
    }

    @Test
    void oneAtAllOfThemIs() {
        try (var client = StarlingClient.connect(options)) {
            assertThat(client.status().join().getClusterId()).isEqualTo("c");

            second.status = ScriptedGateway.cluster("restored", first.node(), second.node());
            first.status = second.status;

            assertThat(client.status().join().getClusterId()).isEqualTo("restored");
        }
    }

    private static Outcome write(StarlingClient client, long seq) {
        return client.write(Writes.update("car", seq, 0, 0).build()).join().outcome();
    }

    private static EquivalentAddressGroup addressOf(ScriptedGateway gateway) {
        int port = ClientOptions.parseAddress(gateway.address).getPort();
        return new EquivalentAddressGroup(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    }

    /** Takes the place of gRPC's own resolver. */
    private final class TwoAddresses extends NameResolverProvider {
        @Override
        protected boolean isAvailable() {
            return true;
        }

        @Override
        protected int priority() {
            return 10;
        }

        @Override
        public String getDefaultScheme() {
            return "dns";
        }

        @Override
        public NameResolver newNameResolver(URI target, NameResolver.Args args) {
            var addresses = Stream.of(first, second)
                    .map(SeveralAddressesTest::addressOf)
                    .toList();
            return new NameResolver() {
                @Override
                public String getServiceAuthority() {
                    return NAME;
                }

                @Override
                public void start(Listener2 listener) {
                    listener.onResult(ResolutionResult.newBuilder()
                            .setAddressesOrError(StatusOr.fromValue(addresses))
                            .build());
                }

                @Override
                public void shutdown() {}
            };
        }
    }
}
