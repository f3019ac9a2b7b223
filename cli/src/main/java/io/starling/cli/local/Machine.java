package io.starling.cli.local;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.Objects;

/** Divides this machine among local nodes. Left alone, each JVM would size itself as if it had all of it. */
record Machine(int cores, long memoryMb) {
    /** What an idle node needs. */
    private static final long NODE_MB = 64;

    private static final int MOST_NODES_PER_CORE = 40;
    private static final int CROWDED_NODES_PER_CORE = 4;
    private static final long LEAST_HEAP_MB = 768;

    static Machine current() {
        var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        return new Machine(Runtime.getRuntime().availableProcessors(), system.getTotalMemorySize() >> 20);
    }

    void requireRoomFor(int nodes) {
        long most = Math.min(memoryMb / NODE_MB, (long) cores * MOST_NODES_PER_CORE);
        if (nodes > most) {
            throw new IllegalArgumentException("This machine has " + cores + " cores and " + memoryMb
                    + " MB, which is room for " + most + " nodes, not " + nodes + ". A node needs " + NODE_MB
                    + " MB, and a core carries " + MOST_NODES_PER_CORE + ".");
        }
    }

    /** Gateways carry all the clients' traffic however many nodes there are, so they keep a larger share. */
    int coresOf(int node, int nodes) {
        int least = node < Layout.MOST_GATEWAYS ? Math.min(4, cores / Layout.MOST_GATEWAYS) : 1;
        return Math.max(1, Math.max(least, cores / nodes));
    }

    /** The variables by which the launcher picks a node's JVM flags. The user's own flags come last, and so win. */
    Map<String, String> environmentOf(int node, int nodes, String jvmFlag) {
        int share = coresOf(node, nodes);
        long heapMb =
                Math.max(LEAST_HEAP_MB, memoryMb / 2 / (node < Layout.MOST_GATEWAYS ? Math.min(nodes, 16) : nodes));
        // The optimizing compiler's work is the same in every JVM, and in a crowd it costs more than it saves.
        boolean crowded = node >= Layout.MOST_GATEWAYS && nodes > CROWDED_NODES_PER_CORE * cores;
        String compiler = crowded ? "-XX:TieredStopAtLevel=1" : "";
        String own = Objects.requireNonNullElse(System.getenv("STARLING_JAVA_OPTS"), "");
        return Map.of(
                "STARLING_NODE_SIZE",
                share > 1 ? "large" : "small",
                "STARLING_JAVA_OPTS",
                String.join(" ", "-XX:ActiveProcessorCount=" + share, "-Xmx" + heapMb + "m", compiler, jvmFlag, own));
    }
}
