package io.starling.cluster.queries.hosts;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.Env;
import io.starling.cluster.timeline.Timeline;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collection;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which hosts to avoid. A host is judged only against its twins, which are asked how far they are only while it
 * is in doubt. So nothing is avoided while all are late together, or while the gateway itself is cut off.
 */
final class Failover {
    private static final Logger LOG = LoggerFactory.getLogger(Failover.class);

    /** How long a host must be well to get its parts back. It doubles with each relapse. */
    private static final long LEAST_PROBATION_NANOS = MILLISECONDS.toNanos(1000);

    private static final long MOST_PROBATION_NANOS = 32 * LEAST_PROBATION_NANOS;

    /** One host's past. */
    static final class Conduct {
        boolean avoided;

        /** It was outrun at the last look. That may have come before its frames were read, so it takes two. */
        private boolean suspected;

        private long probationNanos;
        private long recoveredNanos;

        boolean isTrusted(long nowNanos) {
            return !avoided && (probationNanos == 0 || nowNanos - recoveredNanos >= probationNanos);
        }
    }

    private final DoubleConsumer failovers;
    private final LongArrayList lateNanos = new LongArrayList();
    private final Timeline timeline;
    private long clusterLateNanos;
    private long reviewedNanos;
    private long outageNanos;

    Failover(Env env, Timeline timeline) {
        this.timeline = timeline;
        reviewedNanos = env.nanos();
        outageNanos = reviewedNanos;
        failovers = env.meters().counter("host_failovers_total", "Times that a gateway moved off a region host.");
    }

    /** Whether the whole cluster is late, or has not been well again for as long as it was. */
    boolean isClusterLate() {
        return clusterLateNanos > 0;
    }

    /** Returns whether any host has begun or ceased to be avoided. */
    boolean review(Collection<HostLink> links, RegionMap map, long nowNanos) {
        long spanNanos = Math.min(nowNanos - reviewedNanos, timeline.graceNanos());
        reviewedNanos = nowNanos;
        clusterLateNanos += timeline.lacksWrites(nowNanos) ? spanNanos : -spanNanos;
        clusterLateNanos = Math.max(0, Math.min(HostDelay.MEMORY_NANOS, clusterLateNanos));
        outageNanos = timeline.lease.refusal(nowNanos).isPresent() ? nowNanos : outageNanos;
        links.forEach(link -> link.delay.onReview(link.conduct.isTrusted(nowNanos), nowNanos - outageNanos, nowNanos));
        int most = Math.max(2, sortLateness(links) / 2 + 1);
        long usualLateNanos = Math.max(clusterLateNanos, sharedBy(most));
        long besidesOneNanos = sharedBy(most + 1);
        long silenceNanos = Math.max(clusterLateNanos, secondLongestSilenceNanos(links));
        links.forEach(link -> link.delay.onUsual(usualLateNanos, besidesOneNanos, silenceNanos));
        boolean changed = false;
        for (HostLink link : links) {
            Conduct conduct = link.conduct;
            boolean inDoubt = conduct.avoided
                    || (link.delay.isLagging() && link.delay.overdueNanos(nowNanos) > link.delay.graceNanos());
            HostLink twin = inDoubt ? quickestTwin(link, map, nowNanos) : null;
            boolean suspected = conduct.suspected;
            conduct.suspected = twin != null && twin.delay.outruns(link.delay, nowNanos);
            if (conduct.avoided) {
                link.ask();
                if (twin == null || link.delay.lateNanos(nowNanos) <= twin.delay.lateNanos(nowNanos)) {
                    conduct.avoided = false;
                    conduct.recoveredNanos = nowNanos;
                    changed = true;
                }
            } else if (suspected && conduct.suspected) {
                avoid(link, nowNanos);
                changed = true;
            }
        }
        return changed;
    }

    private static long secondLongestSilenceNanos(Collection<HostLink> links) {
        long longest = 0;
        long second = 0;
        for (HostLink link : links) {
            second = Math.max(second, Math.min(longest, link.delay.recentSilenceNanos()));
            longest = Math.max(longest, link.delay.recentSilenceNanos());
        }
        return second;
    }

    /** Returns how many hosts are in use. */
    private int sortLateness(Collection<HostLink> links) {
        lateNanos.clear();
        int used = 0;
        for (HostLink link : links) {
            used += link.delay.recentLateNanos() < 0 ? 0 : 1;
            if (link.delay.recentLateNanos() > 0) {
                lateNanos.add(link.delay.recentLateNanos());
            }
        }
        lateNanos.unstableSort(null);
        return used;
    }

    /** What so many hosts have lately been late by. */
    private long sharedBy(int hosts) {
        return lateNanos.size() < hosts ? 0 : lateNanos.getLong(lateNanos.size() - hosts);
    }

    private void avoid(HostLink link, long nowNanos) {
        Conduct conduct = link.conduct;
        if (conduct.isTrusted(nowNanos)) {
            String fault = link.delay.isMute(1, nowNanos) ? "does not answer" : "is behind";
            LOG.info("Moving queries off {}, which {}", link, fault);
            failovers.accept(1);
            boolean relapse =
                    conduct.probationNanos != 0 && nowNanos - conduct.recoveredNanos < 2 * MOST_PROBATION_NANOS;
            conduct.probationNanos =
                    relapse ? Math.min(MOST_PROBATION_NANOS, 2 * conduct.probationNanos) : LEAST_PROBATION_NANOS;
        }
        conduct.avoided = true;
    }

    /** Asks them too. */
    private static @Nullable HostLink quickestTwin(HostLink link, RegionMap map, long nowNanos) {
        HostLink quickest = null;
        for (Route route : link.routes) {
            for (Route twin : map.standIns(route.box)) {
                if (!twin.link.equals(link)) {
                    // A twin's own twins are not asked in turn, or the doubt would keep itself alive.
                    if (link.isWanted(nowNanos)) {
                        twin.link.compare();
                    }
                    if (quickest == null
                            || twin.link.delay.doubtNanos(nowNanos) < quickest.delay.doubtNanos(nowNanos)) {
                        quickest = twin.link;
                    }
                }
            }
        }
        return quickest;
    }
}
