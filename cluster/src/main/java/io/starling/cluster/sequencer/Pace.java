package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;

/** How often to cut: slower in a cluster with many or busy hosts, and slower again while they do not keep up. */
final class Pace {
    /** While nothing waits for a cut, and nobody subscribes. */
    static final long UNWATCHED_NANOS = MILLISECONDS.toNanos(100);

    /** While nothing waits for a cut, but subscribers must learn that their results are fresh. */
    private static final long WATCHED_NANOS = MILLISECONDS.toNanos(50);

    private static final long QUICKEST_NANOS = MILLISECONDS.toNanos(10);

    /** A relay's messages for each cut grow with the root of the hosts. Past this many, the cuts slow down in step. */
    private static final double HOSTS_AT_QUICKEST = 96;

    private static final double MOST_SLOWDOWN = 4;

    /** It takes several cuts to prove a result fresh, so late hosts do not slow them beyond this. */
    private static final long SLOWEST_NANOS = MILLISECONDS.toNanos(45);

    /** Each cut has a fixed cost, so busy hosts are done sooner with fewer and larger ones. */
    private static final double MOST_STRETCH = 0.5;

    /** Cuts that reach no host are cheap, and it takes three of them to prove a result fresh. */
    private static final long BETWEEN_FEEDS_NANOS = MILLISECONDS.toNanos(25);

    private final long feedNanos;
    private double slowdown = 1;
    private long nanos = QUICKEST_NANOS;

    /** Takes the time between the hosts' feeds, or 0 if they are fed at every cut. */
    Pace(long feedNanos) {
        this.feedNanos = feedNanos;
    }

    long nanos() {
        return feedNanos == 0 ? nanos : BETWEEN_FEEDS_NANOS;
    }

    /** The time between cuts while no write or query waits for one. */
    long idleNanos(boolean watched) {
        return Math.max(nanos(), watched ? WATCHED_NANOS : UNWATCHED_NANOS);
    }

    /** Where hosts are not fed at every cut, it is their feeds that slow down. */
    long feedNanos() {
        return feedNanos * (long) slowdown;
    }

    void review(List<Presence.Host> hosts) {
        long late = hosts.stream()
                .filter(host -> host.lagNanos() > 2 * (feedNanos == 0 ? nanos : feedNanos()))
                .count();

        slowdown = 2 * late > hosts.size() ? Math.min(MOST_SLOWDOWN, slowdown * 1.2) : Math.max(1, slowdown * 0.9);
        double busy = hosts.stream()
                .mapToDouble(host -> host.report().getBusy())
                .average()
                .orElse(0);
        double forSize = Math.sqrt(Math.max(1, hosts.size() / HOSTS_AT_QUICKEST));
        double slowed = Math.max(forSize, Math.min(slowdown * forSize, (double) SLOWEST_NANOS / QUICKEST_NANOS));
        nanos = (long) (QUICKEST_NANOS * Math.max(slowed, 1 + Math.min(MOST_STRETCH, busy)));
    }
}
