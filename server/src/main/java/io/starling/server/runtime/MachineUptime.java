package io.starling.server.runtime;

import io.starling.cluster.env.Platform;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;

/**
 * Linux's count of the time since the boot, which includes any time in which the machine slept. A container may count from
 * its own start and still show the machine's boot id, so only the kernel's own, unshifted count will do.
 */
final class MachineUptime {
    private MachineUptime() {}

    /** Empty on any other system, and in such a container. */
    static Optional<Platform.Uptime> read(Path proc) {
        try {
            Path uptime = proc.resolve("uptime");
            if (isEmulated(uptime, proc) || isShifted(proc.resolve("self/timens_offsets"))) {
                return Optional.empty();
            }
            UUID boot = UUID.fromString(firstWord(proc.resolve("sys/kernel/random/boot_id")));
            return Optional.of(new Platform.Uptime(boot, Math.round(1e6 * Double.parseDouble(firstWord(uptime)))));
        } catch (IOException | IllegalArgumentException e) {
            return Optional.empty();
        }
    }

    /** Whether another file system is mounted over the file, as lxcfs is. */
    private static boolean isEmulated(Path file, Path proc) throws IOException {
        return !Files.getAttribute(file, "unix:dev").equals(Files.getAttribute(proc, "unix:dev"));
    }

    /** A kernel without time namespaces lacks the file. */
    private static boolean isShifted(Path offsets) throws IOException {
        return Files.exists(offsets)
                && Files.readAllLines(offsets).stream().noneMatch(line -> line.matches("(boottime|7) +0 +0"));
    }

    private static String firstWord(Path file) throws IOException {
        return String.join(" ", Files.readAllLines(file)).split(" ", 2)[0];
    }
}
