package io.starling.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Platform;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MachineUptimeTest {
    private static final UUID BOOT = new UUID(1, 2);

    private Path proc;

    @BeforeEach
    void boot(@TempDir Path folder) throws IOException {
        proc = folder;
        Files.writeString(proc.resolve("uptime"), "25.50 90.00\n");
        Files.writeString(
                Files.createDirectories(proc.resolve("sys/kernel/random")).resolve("boot_id"), BOOT + "\n");
        Files.createDirectory(proc.resolve("self"));
    }

    @Test
    void theKernelsOwnCountIsTrustedWithOrWithoutTimeNamespaces() throws IOException {
        assertThat(MachineUptime.read(proc)).contains(new Platform.Uptime(BOOT, 25_500_000));

        shiftBy("         0         0");
        assertThat(MachineUptime.read(proc)).contains(new Platform.Uptime(BOOT, 25_500_000));
    }

    @ParameterizedTest
    @ValueSource(strings = {"     -8640         0", "        10         0", "         0 500000000"})
    void aCountThatATimeNamespaceShiftsIsNot(String offset) throws IOException {
        shiftBy(offset);

        assertThat(MachineUptime.read(proc)).isEmpty();
    }

    @Test
    void norIsOneFromAnotherFileSystem() throws IOException {
        Files.delete(proc.resolve("uptime"));
        Files.createSymbolicLink(proc.resolve("uptime"), Path.of("/proc/uptime"));

        assertThat(MachineUptime.read(proc)).isEmpty();
    }

    private void shiftBy(String offset) throws IOException {
        Files.writeString(
                proc.resolve("self/timens_offsets"), "monotonic           0         0\nboottime   " + offset + "\n");
    }
}
