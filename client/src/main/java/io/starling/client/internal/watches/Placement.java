package io.starling.client.internal.watches;

import io.starling.client.internal.gateways.Front;
import io.starling.client.internal.transport.Link;
import io.starling.client.internal.transport.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * Decides which of a watcher's streams each query is on. A query that moves keeps its result, which stays fresh for far
 * longer than the new gateway takes to go on from it. Queries move only to a stream that is fresh, so trouble of the
 * whole cluster moves nothing.
 */
final class Placement {
    /** A gateway that stops waits 3 s for its streams. Leaving it no faster than this spares the others a rush. */
    private static final int TICKS_TO_LEAVE = 120;

    private static final int LEAST_LEAVING_PER_TICK = 16;
    private static final int BALANCING_PER_TICK = 2;

    /** Moves pause while a stream owes results to more queries than this, and a tenth of those that it has. */
    private static final int MOST_WAITING = 256;

    /** The watcher, as its placement sees it. */
    interface Owner extends Rejects.Owner {
        Object resultLock();

        List<String> wanted();

        int streamsPerGateway();
    }

    final Rejects rejects;

    private final Loop loop;
    private final Owner watcher;
    private final List<WatchStream> streams;
    private final Standings standings;
    private final Queue<KeptQuery> homeless = new ArrayDeque<>();

    Placement(Loop loop, Owner watcher, List<WatchStream> streams, Standings standings) {
        this.loop = loop;
        this.watcher = watcher;
        this.streams = streams;
        this.standings = standings;
        rejects = new Rejects(loop, watcher, this::placeElsewhere);
    }

    void add(KeptQuery query) {
        homeless.add(query);
    }

    List<KeptQuery> homeless() {
        return List.copyOf(homeless);
    }

    void placeHomeless(List<String> wanted, int openQueries, long now) {
        List<WatchStream> targets = homeless.isEmpty() ? List.of() : targets(wanted, now);
        if (targets.isEmpty()) {
            if (homeless.size() > 2 * openQueries) {
                homeless.removeIf(query -> query.shown.closed);
            }
            return;
        }
        // An equal share for each, so that an empty stream does not get all of a lost one's. Other clients have lost
        // theirs too, so even a few are part of a rush.
        boolean rush = homeless.size() > MOST_WAITING || homeless.element().shownVersion != 0;
        // Streams that ended together come back one after another, and the first must leave the others their share.
        int share = streams.stream().allMatch(stream -> stream.isNew(now))
                ? MOST_WAITING + openQueries / Math.max(1, wanted.size() * watcher.streamsPerGateway())
                : Integer.MAX_VALUE;
        for (int turn = 0; !homeless.isEmpty() && !targets.isEmpty(); turn++) {
            WatchStream target = rush ? targets.get(turn % targets.size()) : leastLoaded(targets);
            if (target.queries.size() >= share) {
                targets.remove(target);
            } else if (homeless.element().shown.closed) {
                homeless.remove();
            } else {
                target.register(homeless.remove());
            }
        }
    }

    /** Call once a tick. */
    void balance(List<String> wanted, long now) {
        rejects.tick(wanted, now);
        List<WatchStream> targets = targets(wanted, now);
        targets.removeIf(target -> !target.isWanted(wanted)
                || rejects.full.holds(target.place)
                || !target.isFresh(now)
                || owesResults(target));
        if (targets.isEmpty()) {
            return;
        }
        WatchStream lightest = leastLoaded(targets);
        boolean steady = !standings.probation.holds(lightest.gateway);
        for (WatchStream stream : streams) {
            int load = stream.queries.size();
            if ((stream.isDelivering() || standings.isCatchingUp(stream, now)) && stream.isWanted(wanted)) {
                continue; // Results that are on their way would start again.
            }
            if (!stream.isWanted(wanted) || (steady && standings.lagNanos(stream) >= Link.SILENCE_NANOS)) {
                stream.leavingPerTick = Math.max(stream.leavingPerTick, LEAST_LEAVING_PER_TICK + load / TICKS_TO_LEAVE);
                move(stream, targets, stream.leavingPerTick);
            } else {
                stream.leavingPerTick = 0;
                if (steady && load - load / 5 > lightest.queries.size() + 64) {
                    move(stream, List.of(lightest), BALANCING_PER_TICK);
                }
            }
        }
    }

    /** Whether moves to this watcher should pause. */
    boolean owesResults() {
        return homeless.size() > MOST_WAITING || streams.stream().anyMatch(Placement::owesResults);
    }

    /** About so many queries that lose little by a move, from all streams alike. */
    List<KeptQuery> movable(int most) {
        List<KeptQuery> chosen = new ArrayList<>();
        int all = streams.stream().mapToInt(stream -> stream.queries.size()).sum();
        for (WatchStream stream : streams) {
            int size = stream.queries.size();
            int looks = (int) Math.min(size, Math.ceil((double) most * size / Math.max(1, all)));
            for (int i = 0, from = looks > 0 ? loop.random().nextInt(size) : 0; i < looks; i++) {
                chosen.add(stream.queries.get((from + i) % size));
            }
        }
        chosen.removeIf(query -> !WatchStream.isLight(query));
        return chosen;
    }

    private static boolean owesResults(WatchStream stream) {
        return stream.waiting() > MOST_WAITING + stream.queries.size() / 10;
    }

    private boolean placeElsewhere(KeptQuery query, Set<String> tried) {
        List<WatchStream> targets = targets(watcher.wanted(), loop.now(), tried);
        if (!targets.isEmpty()) {
            leastLoaded(targets).register(query);
        }
        return !targets.isEmpty();
    }

    private List<WatchStream> targets(List<String> wanted, long now) {
        return targets(wanted, now, Set.of());
    }

    /** The streams that should get queries: the best kind that there is. */
    private List<WatchStream> targets(List<String> wanted, long now, Set<String> leftOut) {
        List<WatchStream> best = new ArrayList<>();
        int bestScore = 0;
        for (WatchStream stream : streams) {
            if (!stream.speaks(now) || leftOut.contains(stream.place)) {
                continue;
            }
            int score = (stream.isFresh(now) && standings.lagNanos(stream) < Front.LOST_NANOS ? 4 : 0)
                    + (stream.isWanted(wanted) ? 2 : 0)
                    + (rejects.full.holds(stream.place) ? 0 : 1);
            if (score > bestScore) {
                best.clear();
                bestScore = score;
            }
            if (score == bestScore) {
                best.add(stream);
            }
        }
        List<WatchStream> trusted = standings.probation.trusted(List.copyOf(best), stream -> stream.gateway);
        // A lost stream's queries are too many to spare a gateway that was late, and yet good enough to keep its own.
        best.removeIf(
                stream -> !trusted.contains(stream) && (homeless.size() <= MOST_WAITING || stream.queries.isEmpty()));
        return best;
    }

    private void move(WatchStream from, List<WatchStream> targets, int most) {
        synchronized (watcher.resultLock()) {
            for (int left = Math.min(most, from.queries.size()); left > 0; left--) {
                KeptQuery query = from.queries.get(from.queries.size() - 1);
                from.release(query);
                leastLoaded(targets).register(query);
            }
        }
    }

    private static WatchStream leastLoaded(List<WatchStream> targets) {
        WatchStream least = targets.get(0);
        for (WatchStream target : targets) {
            least = target.queries.size() < least.queries.size() ? target : least;
        }
        return least;
    }
}
