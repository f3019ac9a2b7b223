package io.starling.client.internal.watches;

import io.grpc.Status;
import io.starling.client.internal.gateways.Allowance;
import io.starling.client.internal.gateways.Front;
import io.starling.client.internal.gateways.Probation;
import io.starling.client.internal.transport.Link;
import io.starling.client.internal.transport.Loop;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Compares a watcher's streams with each other, and gives up one that the others have left behind. */
final class Standings {
    /** Each stream pings in its own turn, and pings wait behind watches. */
    private static final long PONG_LEEWAY_NANOS = 120 * Loop.MILLI;

    /** A stream that still moves may be catching up after a pause, so it may lag by more. */
    private static final long SLOW_NANOS = 180 * Loop.MILLI;

    /** A gateway speaks every 100 ms at least, even while the cuts pause. So leaving it need not wait for an election. */
    private static final long MUTE_NANOS = 130 * Loop.MILLI;

    /** The share of the queries that may flee at once, and that is earned back in a tick. */
    private static final double MOST_FLEEING = 0.4;

    private static final double FLEEING_PER_TICK = 0.0005;

    /** One gateway may have so many times the queries of the average one. */
    private static final double UNEVENNESS = 1.25;

    /** So few cost nothing to move. */
    private static final int FEW_QUERIES = 1_000;

    /** How long a gateway may be silent while the others speak but are not fresh either. */
    private static final long OVERLOADED_SILENCE_NANOS = 2_500 * Loop.MILLI;

    final Probation probation;

    private final BiConsumer<WatchStream, List<KeptQuery>> evacuate;
    private final Loop loop;
    private final List<WatchStream> streams;
    private final Front snapshots;
    private final Front pongs;
    private final Allowance flights = new Allowance();
    /** Streams that were late together catch up one after another. The last get as long for that as the trouble lasted. */
    private long catchingUpNanos;

    private long usualAnsweredNanos = Pings.NEVER;

    /** The last word of the gateway that was lost last. */
    private long lostNanos = Pings.NEVER;

    /** @param evacuate takes these queries off their stream, to be placed anew */
    Standings(Loop loop, List<WatchStream> streams, BiConsumer<WatchStream, List<KeptQuery>> evacuate) {
        this.evacuate = evacuate;
        this.loop = loop;
        this.streams = streams;
        probation = new Probation(loop);
        snapshots = new Front(loop);
        pongs = new Front(loop);
    }

    /** Call once a tick. */
    void review(int queries) {
        long now = loop.now();
        flights.earn(FLEEING_PER_TICK * (queries + FEW_QUERIES));
        snapshots.reach(median(stream -> stream.reached));
        usualAnsweredNanos = median(stream -> stream.pings.answeredNanos());
        pongs.reach(usualAnsweredNanos);
        boolean mostAreLate = 2
                        * streams.stream()
                                .filter(stream -> stream.speaks(now) && (!stream.isFresh(now) || stream.hasLateHosts()))
                                .count()
                > streams.size();
        catchingUpNanos = Math.max(
                0,
                Math.min(
                        OVERLOADED_SILENCE_NANOS,
                        catchingUpNanos + (mostAreLate ? Loop.TICK_NANOS : -Loop.TICK_NANOS)));
        for (WatchStream stream : List.copyOf(streams)) {
            if (!stream.isFresh(now) || lagNanos(stream) >= Front.LATE_NANOS) {
                probation.impose(stream.gateway);
            }
            boolean excused = isCatchingUp(stream, now);
            boolean mute = !excused && isMute(stream, now);
            boolean leftBehind = !stream.queries.isEmpty() && (mute || (!excused && isLeftBehind(stream, now)));
            if (mute && stream.queries.isEmpty() && stream.wasHeard()) {
                onLost(stream, now); // Other clients' queries are about to flee.
            }
            if (leftBehind && stream.isDelivering()) {
                // It lags behind a large result, which would take as long anywhere else.
                List<KeptQuery> light = stream.lightQueries();
                if (mayFlee(light.size(), queries)) {
                    evacuate.accept(stream, light);
                }
            } else if (hasFallenSilent(stream, now) || (leftBehind && mayFlee(stream.queries.size(), queries))) {
                Loop.LOG.log(
                        Level.DEBUG,
                        "Leaving {0} with {1} queries, since it lags by {2} ms",
                        stream.gateway,
                        stream.queries.size(),
                        lagNanos(stream) / Loop.MILLI);

                if (leftBehind) {
                    onLost(stream, now);
                }
                stream.end(Status.DEADLINE_EXCEEDED);
            }
        }
    }

    /**
     * In a cluster that is short of time, any gateway pauses now and then. And those that outlive a lost one are made late by all
     * its clients' queries. To leave them in turn would start those again and again.
     */
    boolean isCatchingUp(WatchStream stream, long now) {
        boolean takesFlight =
                now - lostNanos < Link.SILENCE_NANOS && stream.heardNanos() - lostNanos >= Front.LATE_NANOS;
        return catchingUpNanos > 0
                ? stream.wasHeard() && now - stream.heardNanos() < Link.SILENCE_NANOS
                : takesFlight && stream.speaks(now);
    }

    /** How long ago most streams had what this one lacks. Pongs show a gateway that speaks but does not hear. */
    long lagNanos(WatchStream stream) {
        long lagNanos = Math.max(snapshots.lagNanos(stream.reached), pongLagNanos(stream));
        return Math.min(lagNanos, loop.now() - stream.openedNanos);
    }

    private void onLost(WatchStream stream, long now) {
        lostNanos = Math.max(lostNanos, Math.min(stream.heardNanos(), now - MUTE_NANOS));
    }

    /** A gateway that hears no cuts holds up all pongs until it is sealed. That wait has used up its leeway. */
    private long pongLagNanos(WatchStream stream) {
        long answeredNanos = stream.pings.answeredNanos();
        return Math.min(pongs.lagNanos(answeredNanos), usualAnsweredNanos - answeredNanos - PONG_LEEWAY_NANOS);
    }

    /** One gateway's streams may always go, though with few gateways they have more than the share. */
    private boolean mayFlee(int fleeing, int queries) {
        long places = streams.stream().map(stream -> stream.place).distinct().count();
        double share = places < streams.size() ? Math.max(MOST_FLEEING, UNEVENNESS / places) : MOST_FLEEING;
        return flights.spend(fleeing, Math.max(fleeing, share * queries) + FEW_QUERIES);
    }

    /** The slower the best of the others is, the more the streams differ by chance, and the less a flight can gain. */
    private boolean isLeftBehind(WatchStream stream, long now) {
        if (stream.outOfTouch) {
            return streams.stream().anyMatch(other -> !other.outOfTouch && other.isFresh(now));
        }
        long lagNanos = lagNanos(stream);
        boolean moves = loop.awakeNanos() - stream.reachedAwakeNanos < Front.LOST_NANOS
                && pongLagNanos(stream) < Front.LOST_NANOS;
        // One whose frames keep coming is behind a full link, and a flight would make the other links as full.
        double roundTrips = now - stream.heardNanos() < Front.LATE_NANOS / 2 && stream.isFresh(now) ? 3 : 0.75;
        return lagNanos >= (moves ? SLOW_NANOS : Front.LOST_NANOS)
                && streams.stream()
                        .anyMatch(other -> other != stream
                                && other.isFresh(now)
                                && lagNanos(other) < Front.LATE_NANOS
                                && lagNanos >= (long) (roundTrips * (double) other.pings.roundTripNanos()));
    }

    /** One that was slow to answer before its silence is more likely busy than gone. */
    private boolean isMute(WatchStream stream, long now) {
        return loop.awakeNanosSince(stream.heardNanos()) >= Math.max(MUTE_NANOS, 2 * stream.pings.roundTripNanos())
                && median(other -> other.isFresh(now) ? other.heardNanos() : Pings.NEVER) - stream.heardNanos()
                        >= Front.LATE_NANOS;
    }

    private boolean hasFallenSilent(WatchStream stream, long now) {
        long silentNanos = loop.awakeNanosSince(stream.heardNanos());
        if (silentNanos < Link.SILENCE_NANOS || silentNanos >= Link.PATIENCE_NANOS) {
            return silentNanos >= Link.PATIENCE_NANOS;
        }
        return stream.wasHeard()
                && streams.stream()
                        .anyMatch(other ->
                                other.speaks(now) && (other.isFresh(now) || silentNanos >= OVERLOADED_SILENCE_NANOS));
    }

    /** What most of the gateways that ever spoke have reached on their best stream, or the better one of two. */
    private long median(ToLongFunction<WatchStream> measure) {
        long[] values = streams.stream()
                .filter(Link::wasHeard)
                .collect(Collectors.toMap(stream -> stream.place, measure::applyAsLong, Math::max))
                .values()
                .stream()
                .mapToLong(Long::longValue)
                .sorted()
                .toArray();
        return values.length == 0 ? Pings.NEVER : values[values.length == 2 ? 1 : (values.length - 1) / 2];
    }
}
