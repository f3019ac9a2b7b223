package io.starling.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;

/**
 * Decides which of a watcher's streams each query is on. A query that moves is registered at the new gateway before the
 * old one lets go. Queries move only to a stream that is fresh, so trouble of the whole cluster moves nothing.
 */
final class Placement {
    /** A gateway that stops waits 3 s for its streams. Leaving it no faster than this spares the others a rush. */
    private static final int TICKS_TO_LEAVE = 120;

    /** The other streams stay fresh for little longer, since a gateway that is lost holds up the whole cluster. */
    private static final int TICKS_TO_FLEE = 5;
    /** A stream that has been fresh for this long can take more, and one that has been stale as long has too much. */
    private static final long STEADY_NANOS = 1_000 * Loop.MILLI;

    private static final int LEAST_LEAVING_PER_TICK = 16;
    private static final int BALANCING_PER_TICK = 2;

    /** Only so many ticks' queries are looked at, and so under way at once. */
    private static final int TICKS_UNDER_WAY = 16;

    private final List<WatchStream> streams;
    private final Queue<StandingQuery> homeless = new ArrayDeque<>();

    Placement(List<WatchStream> streams) {
        this.streams = streams;
    }

    void add(StandingQuery query) {
        homeless.add(query);
    }

    List<StandingQuery> homeless() {
        return List.copyOf(homeless);
    }

    void placeHomeless(List<String> wanted, int openQueries, long now) {
        List<WatchStream> targets = targets(wanted, now);
        if (targets.isEmpty()) {
            if (homeless.size() > 2 * openQueries) {
                homeless.removeIf(query -> query.closed);
            }
            return;
        }
        while (!homeless.isEmpty()) {
            StandingQuery query = homeless.remove();
            if (!query.closed) {
                rehome(query, targets);
            }
        }
    }

    /** Call once a tick. */
    void balance(List<String> wanted, long now) {
        List<WatchStream> targets = targets(wanted, now);
        if (targets.isEmpty()) {
            return;
        }
        WatchStream lightest = leastLoaded(targets);
        if (!wanted.contains(lightest.gateway) || !lightest.isFresh(now)) {
            return;
        }
        boolean steady = lightest.hasBeenFreshFor(STEADY_NANOS, now);
        for (WatchStream stream : streams) {
            int load = stream.registrations.size();
            if (stream.hasFallenSilent()) {
                moveSome(stream, targets, LEAST_LEAVING_PER_TICK + load / TICKS_TO_FLEE);
            } else if (!wanted.contains(stream.gateway) || (steady && stream.hasBeenStaleFor(STEADY_NANOS, now))) {
                stream.leavingPerTick = Math.max(stream.leavingPerTick, LEAST_LEAVING_PER_TICK + load / TICKS_TO_LEAVE);
                moveSome(stream, targets, stream.leavingPerTick);
            } else {
                stream.leavingPerTick = 0;
                if (steady && load - load / 5 > lightest.registrations.size() + 64) {
                    moveSome(stream, List.of(lightest), BALANCING_PER_TICK);
                }
            }
        }
    }

    /** The streams that should get queries: the best kind that there is. */
    private List<WatchStream> targets(List<String> wanted, long now) {
        List<WatchStream> best = new ArrayList<>();
        int bestScore = 1;
        for (WatchStream stream : streams) {
            int score = 0;
            if (stream.speaks(now)) {
                score = 1
                        + (stream.isFresh(now) ? 4 : 0)
                        + (wanted.contains(stream.gateway) ? 2 : 0)
                        + (stream.hasBeenFreshFor(STEADY_NANOS, now) ? 1 : 0);
            }
            if (score > bestScore) {
                best.clear();
                bestScore = score;
            }
            if (score == bestScore) {
                best.add(stream);
            }
        }
        return best;
    }

    private static void moveSome(WatchStream from, List<WatchStream> targets, int most) {
        int size = from.registrations.size();
        int moved = 0;
        for (int at = size - 1; at >= Math.max(0, size - TICKS_UNDER_WAY * most) && moved < most; at--) {
            Registration old = from.registrations.get(at);
            StandingQuery query = old.query;
            if (query.home == old) {
                moved++;
                if (query.source() == old) {
                    query.home = leastLoaded(targets).register(query);
                } else {
                    from.release(old);
                    rehome(query, targets);
                }
            }
        }
    }

    /** Finds a home for a query that has lost its own. One that was on its way there goes back to its source. */
    private static void rehome(StandingQuery query, List<WatchStream> targets) {
        Registration source = query.source();
        Registration home = source != null ? source : leastLoaded(targets).register(query);
        home.stream.update(home);
        query.home = home;
    }

    private static WatchStream leastLoaded(List<WatchStream> targets) {
        return Collections.min(targets, Comparator.comparingInt(stream -> stream.registrations.size()));
    }
}
