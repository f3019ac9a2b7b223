package io.starling.cluster.manager;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.manager.members.Contact;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * How long the gateways gather writes for each cut. A cut wakes every stage on cold caches and costs each host two
 * messages, so cuts are further apart where there are many writes or many hosts. Lateness never changes it.
 */
final class Pace {
    private static final long LEAST_NANOS = MILLISECONDS.toNanos(4);
    /** Is added in full from {@link #FULL_WRITES_PER_SECOND} on. */
    private static final long LOAD_NANOS = MILLISECONDS.toNanos(10);

    private static final double FULL_WRITES_PER_SECOND = 1_000_000;
    private static final long NANOS_PER_HOST = MICROSECONDS.toNanos(20);
    /** Where hosts share a core, each must have its turn between two cuts, with time to spare. */
    private static final long NANOS_PER_HOST_OF_CORE = MILLISECONDS.toNanos(3);

    private static final long MOST_NANOS = MILLISECONDS.toNanos(100);
    /** A host that keeps up reports a snapshot that is at most about this old. */
    private static final long USUAL_LAG_MICROS = 150_000;

    private long gatherNanos = LEAST_NANOS;
    private long hostLagMicros;

    long gatherNanos() {
        return gatherNanos;
    }

    /** How far most hosts are behind, beyond what is usual. */
    long hostLagMicros() {
        return hostLagMicros;
    }

    static long lateMicros(Contact node, int thread, long timeOffsetMicros) {
        return Math.max(0, node.lagMicros(thread, timeOffsetMicros) - USUAL_LAG_MICROS);
    }

    void review(Configuration configuration, Roll roll, long timeOffsetMicros) {
        Map<String, Integer> coresByMachine = new HashMap<>();
        LongStream.Builder lags = LongStream.builder();
        long hosts = 0;
        double writesPerSecond = 0;
        for (NodeRecord member : configuration.members()) {
            Contact node = roll.of(member).orElse(null);
            if (node != null && member.getHealth() != NodeRecord.Health.SILENT) {
                hosts += member.getHosts();
                coresByMachine.merge(member.getMachine(), member.getMachineCores(), Math::max);
                writesPerSecond += node.beat().getWrites().getPerSecond();
                for (int thread = 0; thread < member.getHosts(); thread++) {
                    lags.add(lateMicros(node, thread, timeOffsetMicros));
                }
            }
        }
        int cores = coresByMachine.values().stream().mapToInt(Integer::intValue).sum();
        long forLoad = LEAST_NANOS + (long) (LOAD_NANOS * Math.min(1, writesPerSecond / FULL_WRITES_PER_SECOND));
        long forHosts = Math.max(
                NANOS_PER_HOST * hosts, NANOS_PER_HOST_OF_CORE * Math.max(0, hosts - cores) / Math.max(1, cores));
        gatherNanos = Math.min(MOST_NANOS, forLoad + forHosts);
        long[] sorted = lags.build().toArray();
        Arrays.sort(sorted);
        hostLagMicros = sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
    }
}
