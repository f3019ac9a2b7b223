package io.starling.bench.load;

import com.sun.management.OperatingSystemMXBean;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.bench.measure.Count;
import io.starling.bench.measure.Span;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;

/** Reads once a second what the servers and this process have spent. */
final class Costs {
    private final Stage stage;
    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    private final Hindrances hindrances = new Hindrances();
    private final Map<String, NodeStatus> nodes = new HashMap<>();
    private long processNanos = system.getProcessCpuTime();
    private long libraryNanos;
    private int newestSecond = -1;
    private double statusTime;
    private volatile ClusterStatus status = ClusterStatus.getDefaultInstance();

    Costs(Stage stage) {
        this.stage = stage;
    }

    /** Books what was spent in the second that has just ended. */
    void book(int second) {
        Span span = stage.timeline().at(second);
        long process = system.getProcessCpuTime();
        long library = stage.library().totalNanos();
        span.count(Count.CLIENT_CPU_MICROS, (process - processNanos) / 1000);
        span.count(Count.LIBRARY_CPU_MICROS, (library - libraryNanos) / 1000);
        hindrances.book(span);
        span.count(Count.CLIENT_MACHINE_BUSY_MICROS, (long) (1e6 * system.getCpuLoad()));
        processNanos = process;
        libraryNanos = library;
        if (stage.part().isFirst()) {
            // If the call fails, the next one books this second's costs too.
            var unused = stage.client().status().thenAccept(now -> onStatus(now, second));
        }
    }

    ClusterStatus newestStatus() {
        return status;
    }

    private synchronized void onStatus(ClusterStatus now, int second) {
        if (second < newestSecond) {
            return;
        }
        newestSecond = second;
        status = now;
        Span span = stage.timeline().at(second);
        double time = stage.clock().now();
        span.count(Count.SERVER_WATCHED_MICROS, nodes.isEmpty() ? 0 : (long) (1e6 * (time - statusTime)));
        statusTime = time;
        span.count(Count.NEW_REGIONS, stage.borders().onStatus(now));
        long residentBytes = 0;
        for (NodeStatus node : now.getNodesList()) {
            residentBytes += node.getResidentBytes();
            NodeStatus before = nodes.get(node.getName());
            if (node.getCpuMicros() == 0 || (before != null && isOlder(node, before))) {
                continue;
            }
            nodes.put(node.getName(), node);
            if (before != null) {
                span.count(Count.SERVER_CPU_MICROS, growth(before.getCpuMicros(), node.getCpuMicros()));
                span.count(Count.SERVER_MESSAGES, growth(before.getMessagesSent(), node.getMessagesSent()));
            }
        }
        span.count(Count.RESIDENT_BYTES, residentBytes);
    }

    /** A new leader may hold an older report than the last one did. After a restart the CPU time is far lower. */
    private static boolean isOlder(NodeStatus node, NodeStatus before) {
        return node.getCpuMicros() < before.getCpuMicros() && node.getCpuMicros() > before.getCpuMicros() / 2;
    }

    /** A counter that fell belongs to a process that has restarted. */
    private static long growth(long before, long now) {
        return now >= before ? now - before : now;
    }
}
