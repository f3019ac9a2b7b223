package io.starling.cluster.manager;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.manager.members.Contact;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.HostReport;
import io.starling.cluster.wire.NodeRecord;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * How long a round is. A round wakes every stage on cold caches and costs each host two messages, whatever it carries.
 * So rounds are longer where there are many hosts. Neither load nor lateness changes that.
 */
final class Pace {
    private static final long LEAST_MILLIS = 8;

    /** The cost goes with hosts over length, and the wait with the length. This gives 16 ms for 200 and 47 for 1,000. */
    private static final double MILLIS_FOR_ONE_HOST = 0.47;

    private static final double GROWTH_WITH_HOSTS = 2.0 / 3;

    /** Where hosts share a core, each must have its turn in every round, with time to spare. */
    private static final long MILLIS_PER_HOST_OF_CORE = 3;

    private static final long MOST_MILLIS = 100;
    /** A host that keeps up reports a snapshot that is at most about this old. */
    private static final long USUAL_LAG_MICROS = 150_000;

    /** A host that its queries make late ends the dearest. It holds up writes only before it would lose its feeds. */
    private static final long LAG_FOR_QUERIES_MICROS = 1_500_000;

    private long roundMillis = LEAST_MILLIS;
    private long hostLagMicros;

    /** Whole milliseconds, so that it seldom changes. */
    long roundNanos() {
        return MILLISECONDS.toNanos(roundMillis);
    }

    /** How far most hosts are behind, beyond what is usual. */
    long hostLagMicros() {
        return hostLagMicros;
    }

    static long lateMicros(Contact node, long timeOffsetMicros) {
        return Math.max(0, node.lagMicros(timeOffsetMicros) - USUAL_LAG_MICROS);
    }

    void review(Configuration configuration, Roll roll, long timeOffsetMicros) {
        Map<String, Integer> coresByMachine = new HashMap<>();
        LongStream.Builder lags = LongStream.builder();
        long hosts = 0;
        for (NodeRecord member : configuration.members()) {
            Contact node = roll.of(member).orElse(null);
            if (node != null && member.getHealth() != NodeRecord.Health.SILENT) {
                hosts += Math.min(1, member.getHosts());
                coresByMachine.merge(member.getMachine(), member.getMachineCores(), Math::max);
                HostReport host = node.host();
                if (host != null) {
                    long ownAffair = host.getMostlyQueries() ? LAG_FOR_QUERIES_MICROS : 0;
                    lags.add(Math.max(0, lateMicros(node, timeOffsetMicros) - ownAffair));
                }
            }
        }
        int cores = coresByMachine.values().stream().mapToInt(Integer::intValue).sum();
        long forHosts = Math.round(MILLIS_FOR_ONE_HOST * Math.pow((double) hosts, GROWTH_WITH_HOSTS));
        long forCores = MILLIS_PER_HOST_OF_CORE * Math.max(0, hosts - cores) / Math.max(1, cores);
        roundMillis = Math.min(MOST_MILLIS, Math.max(LEAST_MILLIS + forCores, forHosts));
        long[] sorted = lags.build().toArray();
        Arrays.sort(sorted);
        hostLagMicros = sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
    }
}
