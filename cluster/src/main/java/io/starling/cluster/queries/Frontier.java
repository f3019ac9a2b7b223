package io.starling.cluster.queries;

import io.starling.cluster.env.Env;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The snapshot at which a gateway publishes. It moves to the newest one that every awaited host has reported. A host
 * that holds the others up is no longer awaited, and its frames wait in its link until it has caught up.
 */
final class Frontier {
    private static final Logger LOG = LoggerFactory.getLogger(Frontier.class);

    /** Above the time between anchors, so that hosts which skip different snapshots can still meet. */
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(220);

    /**
     * While the cluster sheds load, all queries are stale anyway and the hosts take turns at being last. To mark each
     * one's queries and unmark them again would add work just when there is none to spare.
     */
    private static final long OVERLOADED_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Going on must have promised this much for as long. Beside a host that stands still, that is within the patience. */
    private static final long LEAST_GAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long CAUGHT_UP_MICROS = TimeUnit.MILLISECONDS.toMicros(100);

    /** A backlog is published in strides. A client takes one long step's silence for a death, and moves its queries. */
    private static final long STRIDE_MICROS = TimeUnit.MILLISECONDS.toMicros(100);

    private static final long LOG_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Env env;
    private final Freshness freshness;
    private final DoubleConsumer leftOut;

    /** The hosts with standing parts. One whose last part has ended stays until the next step. */
    private final Set<HostLink> links = new LinkedHashSet<>();

    /** Hosts with a new frame for the present snapshot. */
    private final Set<HostLink> arrived = new LinkedHashSet<>();

    private long snapshot;
    private long loggedNanos;
    private long gainlessNanos;
    private boolean mayMove;
    private boolean unfinished;

    /** The host that held the frontier at the last look. Until it speaks, the others need not be looked at. */
    private @Nullable HostLink slowest;

    Frontier(Env env, Freshness freshness) {
        this.env = env;
        this.freshness = freshness;
        loggedNanos = env.nanos() - LOG_NANOS;
        gainlessNanos = env.nanos();
        leftOut = env.meters().counter("late_hosts_total", "Times that a gateway went on without a late region host.");
    }

    long snapshot() {
        return snapshot;
    }

    /** Whether the last advance stopped short of a snapshot that all hosts hold. */
    boolean unfinished() {
        return unfinished;
    }

    void onFrame(HostLink link) {
        if (link.standingParts == 0 || link.newest() == 0) {
            return;
        }
        links.add(link);
        if (!link.awaited && (link.newest() >= snapshot - CAUGHT_UP_MICROS || !awaitsMost())) {
            link.awaited = true;
        }
        if (link.reported(snapshot) && !link.beginsAfter(snapshot)) {
            arrived.add(link);
        }
        mayMove = true;
    }

    /** Stops waiting for hosts that lack a snapshot which another reported long ago. */
    void leaveOutStragglers() {
        long now = env.nanos();
        gainlessNanos = wouldGain(now) ? gainlessNanos : now;
        if (now - gainlessNanos < LEAST_GAIN_NANOS) {
            return;
        }
        long longAgo = now - (freshness.shedding() ? OVERLOADED_PATIENCE_NANOS : PATIENCE_NANOS);
        long overdue = 0;
        for (HostLink link : links) {
            overdue = Math.max(overdue, link.awaited ? link.queuedBefore(longAgo) : 0);
        }
        if (overdue <= snapshot) {
            return;
        }
        List<HostLink> behind = new ArrayList<>();
        for (HostLink link : links) {
            if (link.awaited && link.newest() < overdue) {
                link.awaited = false;
                behind.add(link);
            }
        }
        // When most queries are on the slow side, late results serve them better than none.
        boolean mostAreBehind = !awaitsMost();
        for (HostLink link : behind) {
            link.awaited = mostAreBehind && link.heardNanos() - longAgo > 0;
            if (!link.awaited) {
                noteLeftOut(link);
            }
        }
        mayMove = true;
    }

    /**
     * Moves on by one stride, or as far as it can.
     *
     * @param newestCut where to go when no host is awaited
     * @param due gets the hosts whose frames up to the frontier are to be applied now
     * @param leftBehind gets the hosts that held the last frontier and do not hold this one
     * @return whether the frontier moved
     */
    boolean advance(long newestCut, List<HostLink> due, List<HostLink> leftBehind) {
        long before = snapshot;
        if (unfinished || slowest == null || !slowest.awaited || (mayMove && slowest.newest() > snapshot)) {
            mayMove = false;
            unfinished = false;
            snapshot = Math.max(snapshot, nextInCommon(newestCut));
        }
        for (HostLink link : snapshot > before ? links : arrived) {
            if (link.standingParts > 0 && link.reported(snapshot) && !link.beginsAfter(snapshot)) {
                due.add(link);
            } else if (link.applied == before && before != 0 && snapshot > before) {
                leftBehind.add(link);
            }
        }
        arrived.clear();
        return snapshot > before;
    }

    /**
     * Whether going on without the late hosts would make the other results fresher. It would not while the cuts pause,
     * or while a lost gateway keeps them from covering new writes. That would only mark queries before their time.
     */
    private boolean wouldGain(long nowNanos) {
        long newest = snapshot;
        for (HostLink link : links) {
            newest = Math.max(newest, link.awaited ? link.newest() : 0);
        }
        long ageNanos = freshness.ageNanos(snapshot, nowNanos);
        long gainNanos = freshness.stale(ageNanos, nowNanos)
                ? TimeUnit.MICROSECONDS.toNanos(newest - snapshot)
                : ageNanos - freshness.ageNanos(newest, nowNanos);
        return gainNanos >= LEAST_GAIN_NANOS;
    }

    private void noteLeftOut(HostLink link) {
        leftOut.accept(1);
        if (env.nanos() - loggedNanos >= LOG_NANOS) {
            loggedNanos = env.nanos();
            LOG.info("Going on without {}, which is late. Its {} queries are stale", link, link.standingParts);
        }
    }

    private long nextInCommon(long newestCut) {
        links.removeIf(link -> link.standingParts == 0);
        slowest = null;
        for (HostLink link : links) {
            if (link.awaited && (slowest == null || link.newest() < slowest.newest())) {
                slowest = link;
            }
        }
        if (slowest == null) {
            return newestCut;
        }
        long chosen = 0;
        for (long candidate = slowest.newest(); candidate > snapshot; candidate = slowest.reportedBefore(candidate)) {
            if (allHold(candidate)) {
                unfinished = chosen != 0;
                chosen = candidate;
                if (snapshot == 0 || chosen - snapshot <= STRIDE_MICROS) {
                    break;
                }
            }
        }
        return chosen;
    }

    private boolean allHold(long candidate) {
        for (HostLink link : links) {
            if (link.awaited && !link.reported(candidate) && !link.beginsAfter(candidate)) {
                return false;
            }
        }
        return true;
    }

    /** Whether at least half of the standing parts are on hosts that are awaited. */
    private boolean awaitsMost() {
        long balance = 0;
        for (HostLink link : links) {
            balance += link.awaited ? link.standingParts : -link.standingParts;
        }
        return balance >= 0;
    }
}
