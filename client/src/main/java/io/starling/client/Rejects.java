package io.starling.client;

import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * The queries that some gateway had no room for. Each tries the others. If none takes it, one that was running waits for
 * room, as stale, and a new one fails.
 */
final class Rejects {
    private static final long PAUSE_NANOS = 250 * Loop.MILLI;

    /** How long a query waits for the gateways that it has not tried, which may be down. */
    private static final long ROUND_NANOS = 3_000 * Loop.MILLI;

    /** A new connection disturbs the queries that are served, so the time between two grows up to this. */
    private static final long LONGEST_SEARCH_NANOS = 30_000 * Loop.MILLI;

    private record Round(Set<String> tried, String error, long startNanos) {}

    private record Waiting(StandingQuery query, long untilNanos) {}

    /** The gateways that were full of late. */
    final Probation full;

    private final Watcher watcher;
    private final BiPredicate<StandingQuery, Set<String>> placer;
    private final Map<StandingQuery, Round> rounds = new HashMap<>();
    private final Queue<Waiting> waiting = new ArrayDeque<>();
    private long searchNanos;
    private long nextSearchNanos;

    /** The placer registers a query at a gateway other than these, and says whether there was one. */
    Rejects(Watcher watcher, BiPredicate<StandingQuery, Set<String>> placer) {
        this.watcher = watcher;
        this.placer = placer;
        full = new Probation(watcher.loop);
    }

    /** The query is registered nowhere now. */
    void add(StandingQuery query, String gateway, String error) {
        long now = watcher.loop.now();
        full.impose(gateway);
        Round round = rounds.computeIfAbsent(query, first -> new Round(new HashSet<>(), error, now));
        round.tried.add(gateway);
        if (!placer.test(query, round.tried)) {
            waiting.add(new Waiting(query, now + PAUSE_NANOS));
        }
    }

    /** The query was served or closed. */
    void forget(StandingQuery query) {
        if (!rounds.isEmpty()) {
            rounds.remove(query);
        }
    }

    /** A given address may be a balancer, whose next connection leads to a gateway that has room. */
    private void searchAnew(Round round, long now) {
        if (now >= nextSearchNanos) {
            boolean lasts = now - nextSearchNanos < LONGEST_SEARCH_NANOS;
            searchNanos = lasts ? Math.min(LONGEST_SEARCH_NANOS, searchNanos + PAUSE_NANOS * 4) : 0;
            nextSearchNanos = now + searchNanos;
            watcher.reconnectPinned(round.tried);
        }
    }

    void tick(List<String> wanted, long now) {
        while (!waiting.isEmpty() && waiting.element().untilNanos <= now) {
            StandingQuery query = waiting.remove().query;
            Round round = rounds.get(query);
            if (query.shown.closed || placer.test(query, round == null ? Set.of() : round.tried)) {
                continue;
            }
            boolean running = query.shownVersion == query.askedVersion;
            if (round != null && now - round.startNanos >= ROUND_NANOS && running) {
                rounds.remove(query);
                searchAnew(round, now);
            } else if (round != null
                    && !running
                    && (round.tried.containsAll(wanted) || now - round.startNanos >= ROUND_NANOS)) {
                watcher.fail(query, new StarlingException(Status.Code.RESOURCE_EXHAUSTED, round.error));
                continue;
            }
            waiting.add(new Waiting(query, now + PAUSE_NANOS));
        }
    }
}
