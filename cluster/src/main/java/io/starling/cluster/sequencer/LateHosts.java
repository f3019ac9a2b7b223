package io.starling.cluster.sequencer;

import static io.starling.cluster.region.RegionHost.REPORT_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Stream;

/** Tells when so many region hosts are late that only fewer writes can help. It costs nothing while none is. */
final class LateHosts {
    private static final long BEHIND_NANOS = MILLISECONDS.toNanos(100);
    private static final int BEHIND_FEEDS = 4;

    /** One host in this many may be behind without holding back the writes, since balancing relieves it. */
    private static final int HOSTS_PER_LAGGARD = 16;

    private final ClusterState state;
    private final Roster roster;
    private final Pace pace;
    private final Set<Presence> suspects = new LinkedHashSet<>();

    LateHosts(ClusterState state, Roster roster, Pace pace) {
        this.state = state;
        this.roster = roster;
        this.pace = pace;
    }

    void onReport(Presence node) {
        if (lateOf(node).findAny().isPresent()) {
            suspects.add(node);
        } else {
            suspects.remove(node);
        }
    }

    /** The snapshot that all hosts but a few have reached. It is the newest unless many are late. */
    long indexed(long nowNanos) {
        suspects.removeIf(node -> !state.isMember(node.record.getPeer()));
        if (suspects.isEmpty()) {
            return state.snapshot();
        }
        long laggards = Math.max(0, roster.workingHosts().size() - 1) / HOSTS_PER_LAGGARD;
        return suspects.stream()
                .flatMap(this::lateOf)
                .mapToLong(host -> reachedBy(host, nowNanos))
                .sorted()
                .skip(laggards)
                .findFirst()
                .orElse(state.snapshot());
    }

    /** In a large cluster reports are far apart, and a host is taken to fall no further behind until its next. */
    private long reachedBy(Presence.Host host, long nowNanos) {
        long unreportedNanos = Math.min(
                nowNanos - host.heardNanos() - REPORT_NANOS, roster.patience().extraPeriods() * REPORT_NANOS);
        return Math.min(state.snapshot(), host.report().getSnapshot() + Math.max(0, unreportedNanos) / 1000);
    }

    private Stream<Presence.Host> lateOf(Presence node) {
        return node.hosts.values().stream()
                .filter(host -> host.lagNanos() > BEHIND_NANOS + BEHIND_FEEDS * pace.feedNanos());
    }
}
