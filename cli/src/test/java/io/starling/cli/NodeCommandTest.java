package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.cluster.env.NodeSettings.Role;
import io.starling.server.process.NodeConfig;
import java.net.UnknownHostException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** These tests only read flags. None opens a socket. */
class NodeCommandTest {
    @Test
    void byDefaultANodeIsAloneOnLoopback() throws UnknownHostException {
        NodeConfig config = config("");
        assertThat(config.listeners().nodes().getAddress().isLoopbackAddress()).isTrue();
        assertThat(config.listeners().api()).isEmpty();

        assertThat(config.settings().roles()).containsExactly(Role.values());
    }

    @Test
    void rolesCanBeLimitedOrLeftOut() throws UnknownHostException {
        assertThat(config("--roles ledger,voter").settings().roles()).containsExactly(Role.VOTER, Role.LEDGER);
        assertThat(config("--roles --api 127.0.0.1:7000").settings().roles()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "--name 192.0.2.1:7100 | needs --tls.",
                "--bind 0.0.0.0 | needs --tls.",
                "--api 192.0.2.1:7000 --tls d | needs --tls and --tokens",
                "--api 192.0.2.1:7000 --tokens f | needs --tls and --tokens",
                "--metrics 192.0.2.1:7200 --tls d | needs --tls and --tokens",
                "--name 0.0.0.0:7100 --open | Nobody can call",
                "--name 7100 | is not an address",
                "--seeds 127.0.0.1 | is not an address",
                "--cluster a/b | must have 1 to 64",
                "--hosts 0 | must be from 1"
            })
    void unsafeOrBadFlagsAreRefused(String flags, String complaint) {
        assertThatThrownBy(() -> config(flags)).hasMessageContaining(complaint);
    }

    @ParameterizedTest
    @ValueSource(strings = {"--open", "--tls d --tokens f"})
    void aNodeMayListenBeyondLoopbackWhenSecuredOrOpen(String flags) throws UnknownHostException {
        NodeConfig config = config("--name 192.0.2.1:7100 --api 192.0.2.1:7000 --bind 0.0.0.0 " + flags);
        assertThat(config.listeners().api().orElseThrow().getAddress().isAnyLocalAddress())
                .isTrue();
        assertThat(config.settings().api()).isEqualTo("192.0.2.1:7000");
    }

    @Test
    void takesAClustersId() throws UnknownHostException {
        assertThat(config("").settings().clusterId()).isZero();
        assertThat(config("--cluster-id F00000000000000b").settings().clusterId())
                .isEqualTo(0xf00000000000000bL);
        assertThatThrownBy(() -> config("--cluster-id prod")).hasMessageContaining("is not a cluster's id");
    }

    private static NodeConfig config(String flags) throws UnknownHostException {
        var command = new NodeCommand();
        new CommandLine(command).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(("--dir d " + flags).split(" "));
        return command.config();
    }
}
