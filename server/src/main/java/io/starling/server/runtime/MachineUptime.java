package io.starling.server.runtime;

import io.starling.cluster.env.Platform;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;

/** Linux's count of the time since the boot, which includes any time in which the machine slept. */
final class MachineUptime {
    private MachineUptime() {}

    /** Empty on any other system. */
    static Optional<Platform.Uptime> read() {
        try {
            UUID boot = UUID.fromString(firstWord("/proc/sys/kernel/random/boot_id"));
            return Optional.of(
                    new Platform.Uptime(boot, Math.round(1e6 * Double.parseDouble(firstWord("/proc/uptime")))));
        } catch (IOException | IllegalArgumentException e) {
            return Optional.empty();
        }
    }

    private static String firstWord(String file) throws IOException {
        return String.join(" ", Files.readAllLines(Path.of(file))).split(" ", 2)[0];
    }
}
