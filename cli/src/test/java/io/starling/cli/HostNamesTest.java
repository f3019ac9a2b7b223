package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostNamesTest {
    private static final String HOSTS_FILE = "jdk.net.hosts.file";

    /** Runs a command, and as that exits, looks a name up before and after it has moved. */
    static final class Probe {
        public static void main(String[] args) {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                lookUpAt("127.0.0.2");
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1100));
                lookUpAt("127.0.0.3");
            }));
            Main.main(args);
        }

        private static void lookUpAt(String address) {
            try {
                Files.writeString(Path.of(System.getProperty(HOSTS_FILE)), address + " moved.test\n");
                System.out.println(InetAddress.getAllByName("moved.test")[0].getHostAddress());
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }
    }

    @Test
    void anyCommandFollowsANameToItsNewAddressAfterASecond(@TempDir Path folder) throws Exception {
        Process probe = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-D" + HOSTS_FILE + "=" + Files.createFile(folder.resolve("hosts")),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Probe.class.getName(),
                        "node",
                        "--help")
                .redirectErrorStream(true)
                .start();

        assertThat(new String(probe.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .endsWith("127.0.0.2\n127.0.0.3\n");
    }
}
