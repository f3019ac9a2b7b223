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
    private static final long SILENT_NANOS = MILLISECONDS.toNanos(110);

    private static final long ANSWER_NANOS = MILLISECONDS.toNanos(30);

    /** Orders may be lost while frames still come. */
    private static final long DEAF_NANOS = MILLISECONDS.toNanos(220);

    /** A shorter delay may be overload, which is no reason to burden a twin that is saturated too. */
    private static final long GONE_NANOS = MILLISECONDS.toNanos(400);

    /** The first look may have come before the host's frames were read, as after a pause of the gateway. */
    private static final long MUTE_FOR_NANOS = MILLISECONDS.toNanos(15);

    // Together they are well above the time in which a feed turns to another ledger copy.
    private static final long BEHIND_NANOS = MILLISECONDS.toNanos(70);
    private static final long BEHIND_FOR_NANOS = MILLISECONDS.toNanos(110);

    // How long a host must be well to get its parts back. It doubles with each relapse, so that overload cannot slosh.
    private static final long LEAST_PROBATION_NANOS = MILLISECONDS.toNanos(1000);
    private static final long MOST_PROBATION_NANOS = MILLISECONDS.toNanos(32_000);

    private static final long STUCK_NANOS = MILLISECONDS.toNanos(250);

    /** One host's past. */
    static final class Conduct {
        /** Since when it has seemed worse than its health says, if it does. */
        private long worseNanos;

        private Health seeming = Health.WELL;
        private long probationNanos;

        /** When its probation began or ended. */
        private long recoveredNanos;
    }

    private final DoubleConsumer failovers;

    Failover(Env env) {
        failovers = env.meters().counter("host_failovers_total", "Times that a gateway moved off a region host.");
    }

    /** Returns whether any host's health has changed. */
    boolean review(Collection<HostLink> links, RegionMap map, long nowNanos) {
        int failing = 0;
        for (HostLink link : links) {
            Conduct conduct = link.conduct;
            Health seeming = judge(link, map, nowNanos);
            if (seeming.compareTo(conduct.seeming) > 0 && (seeming != Health.STUCK || !conduct.seeming.isFailing())) {
                conduct.worseNanos = nowNanos;
            }
            conduct.seeming = seeming;
            failing += seeming.isFailing() ? 1 : 0;
        }
        boolean changed = false;
        for (HostLink link : links) {
            // If most hosts are late, the trouble is not theirs, and the few others could not carry their queries.
            if (2 * failing > links.size() && link.silentNanos(nowNanos) < GONE_NANOS) {
                link.conduct.worseNanos = nowNanos;
            }
            Health before = link.health;
            review(link, nowNanos);
            changed |= link.health != before;
        }
        return changed;
    }

    private void review(HostLink link, long nowNanos) {
        Conduct conduct = link.conduct;
        Health seeming = conduct.seeming;
        if (seeming.isFailing() && seeming.compareTo(link.health) > 0) {
            if (nowNanos - conduct.worseNanos >= (seeming == Health.UNREACHABLE ? MUTE_FOR_NANOS : BEHIND_FOR_NANOS)) {
                avoid(link, seeming, nowNanos);
            }
        } else if (link.health.isFailing()) {
            link.health = seeming.isFailing() ? seeming : Health.ON_PROBATION;
            conduct.recoveredNanos = nowNanos;
        } else if (link.health == Health.ON_PROBATION && nowNanos - conduct.recoveredNanos >= conduct.probationNanos) {
            LOG.info("Giving {} its queries back", link);
            link.health = Health.WELL;
            conduct.recoveredNanos = nowNanos;
        }
    }

    private void avoid(HostLink link, Health health, long nowNanos) {
        Conduct conduct = link.conduct;
        if (link.health == Health.WELL) {
            LOG.info(
                    "Moving queries off {}, which {}",
                    link,
                    health == Health.UNREACHABLE ? "does not answer" : "is behind");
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
        long twinLagNanos = leastLagOfTwins(
                link, map, Math.max(overdueNanos, Math.max(silentNanos, unansweredNanos)) > GONE_NANOS, nowNanos);
        // One that was behind when it last spoke may be catching up in one long turn.
        boolean wasOnTime = overdueNanos - silentNanos < DOUBT_NANOS;
        boolean mute = (wasOnTime && silentNanos > SILENT_NANOS && unansweredNanos > ANSWER_NANOS)
                || unansweredNanos > DEAF_NANOS;
        if (link.health == Health.UNREACHABLE ? !link.isAnswering(nowNanos) : mute && twinLagNanos != Long.MAX_VALUE) {
            return Health.UNREACHABLE;
        }
        if (twinLagNanos == Long.MAX_VALUE) {
            return link.health.isFailing() ? Health.SLOW : Health.WELL;
        }
        long behindNanos = overdueNanos - twinLagNanos;
        return behindNanos > STUCK_NANOS ? Health.STUCK : behindNanos > BEHIND_NANOS ? Health.SLOW : Health.WELL;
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
