package io.starling.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What the operating system says that this process uses. */
final class ProcessUsage {
    private static final Pattern RESIDENT = Pattern.compile("VmRSS:\\s*(\\d+) kB");
    private static final long REREAD_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    private long readNanos = System.nanoTime() - REREAD_NANOS;
    private long residentBytes;

    long cpuMicros() {
        return TimeUnit.NANOSECONDS.toMicros(system.getProcessCpuTime());
    }

    /** Up to three seconds old, and 0 on a system other than Linux. */
    synchronized long residentBytes() {
        if (System.nanoTime() - readNanos >= REREAD_NANOS) {
            readNanos = System.nanoTime();
            residentBytes = readResidentBytes();
        }
        return residentBytes;
    }

    private static long readResidentBytes() {
        try {
            Matcher line =
                    RESIDENT.matcher(Files.readString(Path.of("/proc/self/status"), StandardCharsets.ISO_8859_1));
            return line.find() ? Long.parseLong(line.group(1)) * 1024 : 0;
        } catch (IOException e) {
            return 0;
        }
    }
}
