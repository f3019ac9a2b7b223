package io.starling.cli.local;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Divides this machine among local nodes. Left alone, each JVM would size itself as if it had all of it. */
record Machine(int cores, long memoryMb) {
    /** What an idle node needs. */
    private static final long NODE_MB = 64;

    private static final int MOST_NODES_PER_CORE = 40;
    private static final int CROWDED_NODES_PER_CORE = 4;
    private static final int LEAST_CROWD = 32;
    private static final int CROWD_LEDGER_NODES = 3;
    private static final int ENOUGH_CENTRAL_CORES = 4;
    private static final long LEAST_HEAP_MB = 768;

    /** It spares a load's first seconds some markings. Idle, it is not touched. */
    private static final long FIRST_HEAP_MB = 640;

    private static final long YOUNG_MB = 128;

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

    /**
     * Shares the machine out. In a crowd, a few nodes have the central roles, and the others only own
     * regions. Each of those hears from every ledger node at each cut, so there are no more than the copies need.
     */
    Launch launchOf(int node, int nodes, String jvmFlag) {
        boolean crowd = nodes > Math.max(LEAST_CROWD, CROWDED_NODES_PER_CORE * cores);
        boolean gateway = node < Layout.MOST_GATEWAYS;
        boolean central = gateway || (crowd && node < Layout.MOST_GATEWAYS + CROWD_LEDGER_NODES);
        int share = coresOf(central, nodes);
        long heapMb = Math.max(LEAST_HEAP_MB, memoryMb / 2 / (central ? Math.min(nodes, 16) : nodes));
        // The optimizing compiler's work is the same in every JVM, and in a crowd it costs more than it saves.
        // The ledger nodes keep it, since each of them takes every write.
        String compiler =
                crowd && (gateway || !central) ? "-XX:TieredStopAtLevel=1 -XX:CompileThresholdScaling=0.25" : "";
        // Most of a crowd is idle, and huge pages would only cost it memory. Only Linux's JVM knows the flag.
        String pages = crowd && !central && "Linux".equals(System.getProperty("os.name"))
                ? "-XX:-UseTransparentHugePages"
                : "";
        String own = Objects.requireNonNullElse(System.getenv("STARLING_JAVA_OPTS"), "");
        String firstHeap = share > 1 && !own.contains("-Xmx") ? " -Xms" + Math.min(FIRST_HEAP_MB, heapMb) + "m" : "";
        // The launcher's small young generation is for a machine of two cores. Here a busy node takes more than its
        // share.
        boolean roomyYoung = share == 2 && cores > 2 && !own.contains("-Xmx");
        String heap =
                "-Xmx" + heapMb + "m" + firstHeap + (roomyYoung ? " -Xmn" + Math.min(YOUNG_MB, heapMb / 3) + "m" : "");
        Map<String, String> environment = Map.of(
                "STARLING_NODE_SIZE",
                share > 1 ? "large" : "small",
                "STARLING_JAVA_OPTS",
                String.join(
                        " ",
                        "-XX:ActiveProcessorCount=" + share,
                        "-Dstarling.machine.cores=" + cores,
                        heap,
                        compiler,
                        pages,
                        jvmFlag,
                        own));
        List<String> options = crowd ? List.of("--roles", central ? "voter,ledger" : "regions") : List.of();
        return new Launch(options, environment);
    }

    /**
     * Central nodes carry all the clients' traffic however many nodes there are, so the gateways divide the cores among
     * themselves. That is rounded up, since with over a core each they get loads that a small node cannot carry.
     */
    private int coresOf(boolean central, int nodes) {
        int gateways = Math.min(nodes, Layout.MOST_GATEWAYS);
        int least = central ? Math.min(ENOUGH_CENTRAL_CORES, (cores + gateways - 1) / gateways) : 1;
        return Math.max(least, cores / nodes);
    }
}
