package io.starling.client.internal.watches;

import io.grpc.Status;
import io.starling.client.StarlingException;
import io.starling.client.internal.gateways.Probation;
import io.starling.client.internal.transport.Loop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * The queries that some gateway had no room for. Each tries the others, also those behind a balancer. If none takes it,
 * one that was running waits for room, as stale, and a new one fails. A replaced one waits only after a failover.
 * Any query waits while its map is on its way to one of them.
 */
final class Rejects {
    private static final long PAUSE_NANOS = 250 * Loop.MILLI;

    /** How long a query waits for the gateways that it has not tried, which may be down. */
    private static final long ROUND_NANOS = 3_000 * Loop.MILLI;

    /** The time between two further connections through a balancer. */
    private static final long SEARCH_NANOS = 500 * Loop.MILLI;

    /** The cluster may count a lost stream's queries for this long. */
    private static final long LINGER_NANOS = 60_000 * Loop.MILLI;

    /** The watcher, as the queries without room see it. */
    interface Owner {
        void fail(KeptQuery query, StarlingException error);

        boolean mayUseBalancer();

        void searchBeyond(Set<String> full);
    }

    private record Round(Set<String> tried, Set<String> fetching, String error, long startNanos) {}

    private record Waiting(KeptQuery query, long untilNanos) {}

    /** The {@link WatchStream#place places} that were full of late. */
    final Probation full;

    private final Loop loop;
    private final Owner watcher;
    private final BiPredicate<KeptQuery, Set<String>> placer;
    private final Map<KeptQuery, Round> rounds = new HashMap<>();
    private final Queue<Waiting> waiting = new ArrayDeque<>();
    private long nextSearchNanos;
    private long countedTwiceUntilNanos = Long.MIN_VALUE;

    /** The placer registers a query at a place other than these, and says whether there was one. */
    Rejects(Loop loop, Owner watcher, BiPredicate<KeptQuery, Set<String>> placer) {
        this.loop = loop;
        this.watcher = watcher;
        this.placer = placer;
        full = new Probation(loop);
    }

    /** The query is registered nowhere now. */
    void add(KeptQuery query, String place, String error, boolean soon) {
        long now = loop.now();
        full.impose(place);
        Round round = rounds.computeIfAbsent(query, first -> new Round(new HashSet<>(), new HashSet<>(), error, now));
        round.tried.add(place);
        if (soon) {
            round.fetching.add(place);
        }
        if (!placer.test(query, round.tried)) {
            waiting.add(new Waiting(query, now + PAUSE_NANOS));
        }
    }

    void onStreamLost() {
        countedTwiceUntilNanos = loop.now() + LINGER_NANOS;
    }

    /** What has ended one stream must not wait to end the next. */
    void onStreamTooLarge() {
        countedTwiceUntilNanos = Long.MIN_VALUE;
    }

    /** The query was served or closed. */
    void forget(KeptQuery query) {
        if (!rounds.isEmpty()) {
            rounds.remove(query);
        }
    }

    List<KeptQuery> waiting() {
        return waiting.stream().map(Waiting::query).toList();
    }

    void tick(List<String> wanted, long now) {
        while (!waiting.isEmpty() && waiting.element().untilNanos <= now) {
            KeptQuery query = waiting.remove().query;
            Round round = rounds.get(query);
            boolean running = query.shownVersion == query.askedVersion
                    || (query.shownVersion > 0 && now < countedTwiceUntilNanos);
            if (round != null && !running && round.fetching.isEmpty() && isOver(round, wanted, now)) {
                watcher.fail(query, new StarlingException(Status.Code.RESOURCE_EXHAUSTED, round.error));
            }
            if (query.shown.closed || placer.test(query, round == null ? Set.of() : round.tried)) {
                continue;
            }
            if (round != null && now >= nextSearchNanos) {
                nextSearchNanos = now + SEARCH_NANOS;
                watcher.searchBeyond(round.tried);
            }
            if (round != null && now - round.startNanos >= ROUND_NANOS) {
                rounds.remove(query);
            }
            waiting.add(new Waiting(query, now + PAUSE_NANOS));
        }
    }

    private boolean isOver(Round round, List<String> wanted, long now) {
        return now - round.startNanos >= ROUND_NANOS || (round.tried.containsAll(wanted) && !watcher.mayUseBalancer());
    }
}
