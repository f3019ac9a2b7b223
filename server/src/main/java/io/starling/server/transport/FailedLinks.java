package io.starling.server.transport;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The nodes to which a connection has lately failed or could not be made. Any thread may use it. */
final class FailedLinks {
    /** Longer than a connection that never works takes to fail again. */
    private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final Map<String, Long> failedNanos = new ConcurrentHashMap<>();

    void add(String node) {
        failedNanos.put(node, System.nanoTime());
    }

    List<String> nodes() {
        if (failedNanos.isEmpty()) {
            return List.of();
        }
        failedNanos.values().removeIf(nanos -> System.nanoTime() - nanos > MEMORY_NANOS);
        return failedNanos.keySet().stream().sorted().toList();
    }
}
