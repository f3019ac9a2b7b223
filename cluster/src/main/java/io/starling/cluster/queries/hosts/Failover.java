package io.starling.cluster.queries.hosts;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.Env;
import io.starling.cluster.queries.hosts.HostLink.Health;
import java.util.Collection;
import java.util.List;
import java.util.function.DoubleConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides at each cut which hosts to avoid. A host is judged only against its twins, which are asked how far they are
 * only while it is in doubt. So nothing is avoided while all are late together, or while the gateway itself is cut off.
 */
final class Failover {
    private static final Logger LOG = LoggerFactory.getLogger(Failover.class);

    private static final long DOUBT_NANOS = MILLISECONDS.toNanos(50);

    /** A live host answers when it is asked, even while the cuts pause or its feed turns to another ledger copy. */
    private static final long SILENT_NANOS = MILLISECONDS.toNanos(90);

    private static final long ANSWER_NANOS = MILLISECONDS.toNanos(15);

    /** Orders may be lost while frames still come. */
    private static final long DEAF_NANOS = MILLISECONDS.toNanos(200);

    /** A shorter silence may be overload, which is no reason to burden a twin that is saturated too. */
    private static final long GONE_NANOS = MILLISECONDS.toNanos(400);

    /** The first look may have come before the host's frames were read, as after a pause of the gateway. */
    private static final long MUTE_FOR_NANOS = MILLISECONDS.toNanos(15);

    // Together they are well above the time in which a feed turns to another ledger copy.
    private static final long BEHIND_NANOS = MILLISECONDS.toNanos(70);
    private static final long BEHIND_FOR_NANOS = MILLISECONDS.toNanos(110);

    // How long a host must be well to get its parts back. It doubles with each relapse, so that overload cannot slosh.
    private static final long LEAST_PROBATION_NANOS = MILLISECONDS.toNanos(1000);
    private static final long MOST_PROBATION_NANOS = MILLISECONDS.toNanos(32_000);

    /** What one host has seemed to be since when, and its past. */
    static final class Conduct {
        private Health seeming = Health.WELL;
        private long seemingNanos;
        private long probationNanos;
        private long recoveredNanos;
    }

    /** What a review asks of the plans. */
    record Verdicts(boolean worse, boolean better) {}

    private final DoubleConsumer failovers;

    Failover(Env env) {
        failovers = env.meters().counter("host_failovers_total", "Times that a gateway moved off a region host.");
    }

    Verdicts review(Collection<HostLink> links, RegionMap map, long nowNanos) {
        boolean worse = false;
        boolean better = false;
        for (HostLink link : links) {
            Conduct conduct = link.conduct;
            Health seeming = judge(link, map, nowNanos);
            if (seeming != conduct.seeming) {
                conduct.seeming = seeming;
                conduct.seemingNanos = nowNanos;
            }
            int change = seeming.compareTo(link.health);
            if (change > 0
                    && nowNanos - conduct.seemingNanos
                            >= (seeming == Health.SLOW ? BEHIND_FOR_NANOS : MUTE_FOR_NANOS)) {
                avoid(link, seeming, nowNanos);
                worse = true;
            } else if (change < 0 && nowNanos - conduct.seemingNanos >= conduct.probationNanos) {
                LOG.info("{} is now {}", link, seeming == Health.WELL ? "well" : "only slow");
                link.health = seeming;
                conduct.recoveredNanos = nowNanos;
                better = true;
            }
        }
        return new Verdicts(worse, better);
    }

    private void avoid(HostLink link, Health health, long nowNanos) {
        LOG.info("Moving queries off {}, which {}", link, health == Health.SLOW ? "is behind" : "does not answer");
        Conduct conduct = link.conduct;
        if (link.health == Health.WELL) {
            failovers.accept(1);
            boolean relapse = conduct.probationNanos != 0 && nowNanos - conduct.recoveredNanos < MOST_PROBATION_NANOS;
            conduct.probationNanos =
                    relapse ? Math.min(MOST_PROBATION_NANOS, 2 * conduct.probationNanos) : LEAST_PROBATION_NANOS;
        }
        link.health = health;
    }

    private static Health judge(HostLink link, RegionMap map, long nowNanos) {
        if (link.health != Health.WELL) {
            link.ask();
        }
        long silentNanos = link.silentNanos(nowNanos);
        long unansweredNanos = link.unansweredNanos(nowNanos);
        long overdueNanos = link.overdueNanos(nowNanos);
        if (Math.max(Math.max(silentNanos, overdueNanos), unansweredNanos / 2) < DOUBT_NANOS) {
            return Health.WELL;
        }
        long twinLagNanos = leastLagOfTwins(link, map, Math.max(silentNanos, unansweredNanos) > GONE_NANOS, nowNanos);
        boolean mute = (silentNanos > SILENT_NANOS && unansweredNanos > ANSWER_NANOS) || unansweredNanos > DEAF_NANOS;
        if (twinLagNanos == Long.MAX_VALUE) {
            return mute || link.health == Health.SLOW ? link.health : Health.WELL;
        }
        if (mute || (link.health == Health.UNREACHABLE && !link.isAnswering(nowNanos))) {
            return Health.UNREACHABLE;
        }
        return overdueNanos - twinLagNanos > BEHIND_NANOS ? Health.SLOW : Health.WELL;
    }

    /** Asks them too. The greatest value stands for none that answers and could take more. */
    private static long leastLagOfTwins(HostLink link, RegionMap map, boolean gone, long nowNanos) {
        long leastNanos = Long.MAX_VALUE;
        for (Route route : link.routes) {
            Twins twins = map.twinsOf(route.box);
            for (Route twin : twins == null ? List.<Route>of() : twins.routes()) {
                if (!twin.link.equals(link)) {
                    // A twin's own twins are not asked in turn, or the doubt would keep itself alive.
                    if (link.isWanted(nowNanos)) {
                        twin.link.compare();
                    }
                    if (twin.link.isAnswering(nowNanos) && (gone || !twin.link.isSaturated())) {
                        leastNanos = Math.min(leastNanos, twin.link.lagNanos(nowNanos));
                    }
                }
            }
        }
        return leastNanos;
    }
}
