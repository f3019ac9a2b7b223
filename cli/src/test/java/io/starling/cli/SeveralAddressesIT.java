package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The client's real lookup of a name with two addresses. */
class SeveralAddressesIT extends EndToEnd {
    @Test
    void aCommandGoesRoundASilentFirstAddress() throws Exception {
        starling.run("up --nodes 1 --dir cluster --port " + starling.port);
        Path hosts = Files.writeString(folder.resolve("hosts"), "127.0.0.3 fleet\n127.0.0.1 fleet localhost\n");
        starling.environment.put("STARLING_JAVA_OPTS", "-Djdk.net.hosts.file=" + hosts);

        try (var silent = new ServerSocket(starling.port, 50, InetAddress.getByAddress(new byte[] {127, 0, 0, 3}))) {
            assertThat(starling.run("spaces list --timeout 60 --server fleet:" + silent.getLocalPort()))
                    .contains("default");
        }
    }
}
