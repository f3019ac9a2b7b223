package io.starling.client.internal.watches;

import io.starling.api.v1.Query;
import io.starling.client.StandingQuery;
import io.starling.client.WatchListener;
import io.starling.client.WatchMetrics;
import io.starling.client.internal.gateways.Directory;
import io.starling.client.internal.transport.Loop;
import io.starling.client.internal.transport.Settings;
import java.lang.System.Logger.Level;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A client's watchers, each with a thread and streams of its own. Unless their number is fixed, it grows with the queries. One that
 * nears full all the same passes some to another, which has the cluster start them again. The last passes all its own back once the
 * others have long had room. Any thread may call.
 */
public final class Watchers implements Watcher.Team {
    /** So many ordinary ones take about a quarter of a thread. */
    private static final int QUERIES_PER_THREAD = 64_000;

    /** Reading sockets is not timed, and adds a fifth. The rest is room for a burst, or for a core that is withheld. */
    private static final double FULL = 0.55;

    /** One that is less busy takes queries from one that is full. */
    private static final double HAS_ROOM = 0.45;

    /** Two that differ by less are even. */
    private static final double EVEN = 0.15;

    /** The last retires when the others would be less busy than this with its work, and that has lasted. */
    private static final double IDLE = 0.3;

    private static final long IDLE_NANOS = 30_000 * Loop.MILLI;

    /** Listeners that take turns and so much of the time cannot be helped by more threads. */
    private static final double LISTENERS_FULL = 0.75;

    private static final long WARN_EVERY_NANOS = 60_000 * Loop.MILLI;

    private final Function<String, Loop> loops;
    private final Loop clock;
    private final Directory directory;
    private final Settings settings;
    private final Supplier<Freshness> newFreshness;
    private final @Nullable Lock turns;
    private final AtomicInteger streamIds = new AtomicInteger();
    private final Map<String, KeptQuery> byName = new ConcurrentHashMap<>();
    private final List<Watcher> all = new CopyOnWriteArrayList<>();

    /** The first of all. The others have retired. */
    private volatile List<Watcher> active;

    private volatile int most;

    // Guarded by this.
    private long neededNanos;
    private long warnedNanos = -WARN_EVERY_NANOS;
    private boolean closed;

    /** @param loops makes a loop with a name */
    public Watchers(
            Function<String, Loop> loops,
            Loop clock,
            Directory directory,
            Settings settings,
            LongSupplier ownFloor,
            LongSupplier voidPingAgeNanos) {
        this.loops = loops;
        this.clock = clock;
        this.directory = directory;
        this.settings = settings;
        newFreshness = () -> new Freshness(ownFloor, voidPingAgeNanos);
        turns = settings.concurrentListeners ? null : new ReentrantLock();
        most = settings.mostWatchThreads;
        do {
            add();
        } while (all.size() < settings.watchThreads);
        active = List.copyOf(all);
    }

    public StandingQuery watch(String name, Query query, boolean moves, WatchListener listener) {
        Watcher watcher = choose(name);
        var standing = new KeptQuery(watcher, name, query, moves, listener);
        KeptQuery replaced = byName.put(name, standing);
        if (replaced != null) {
            replaced.close();
        }
        watcher.watch(standing, query);
        return standing;
    }

    public List<WatchMetrics> metrics() {
        return all.stream()
                .filter(watcher -> active.contains(watcher) || watcher.queryCount() > 0)
                .map(watcher -> watcher.standing().metrics())
                .toList();
    }

    public void close() {
        synchronized (this) {
            closed = true;
        }
        all.forEach(Watcher::refuseMore);
        byName.values().forEach(KeptQuery::close);
        all.forEach(Watcher::shutDown);
    }

    @Override
    public int nextStreamId() {
        return streamIds.getAndIncrement();
    }

    @Override
    public void forget(KeptQuery query) {
        byName.remove(query.name(), query);
    }

    @Override
    public int plannedQueries(Watcher watcher) {
        List<Watcher> now = active;
        if (!now.contains(watcher)) {
            return watcher.queryCount() == 0 ? RETIRED : watcher.queryCount();
        }
        return Math.max(watcher.queryCount(), settings.watchThreads == 0 ? byName.size() / now.size() : 0);
    }

    @Override
    public synchronized Watcher.@Nullable Relief review(Watcher watcher, boolean isRelieved) {
        double inListeners = all.stream()
                .mapToDouble(each -> each.standing().metrics().inListeners())
                .sum();
        boolean listenersAreLimit = turns != null && inListeners > LISTENERS_FULL;
        double load = watcher.standing().load();
        if (listenersAreLimit && load > 0 && clock.now() - warnedNanos >= WARN_EVERY_NANOS && isLate(watcher)) {
            warnedNanos = clock.now();
            Loop.LOG.log(
                    Level.WARNING,
                    "The listeners of standing queries take {0,number,percent} of the time, which makes results late."
                            + " Make them quicker, or set ClientOptions.concurrentListeners",
                    Math.min(1, inListeners));
        }
        if (closed || settings.watchThreads > 0) {
            return null;
        }
        retireIfIdle();
        Watcher taker = active.stream()
                .filter(other -> other != watcher)
                .min(Comparator.comparingDouble(
                        other -> other.standing().metrics().busy()))
                .orElse(null);
        double takerBusy = taker == null ? 1 : taker.standing().metrics().busy();
        if (!active.contains(watcher)) {
            return taker != null && takerBusy < HAS_ROOM ? new Watcher.Relief(taker, watcher.queryCount()) : null;
        }
        if (listenersAreLimit || (load < FULL && !isRelieved)) {
            return null;
        }
        if (taker == null || takerBusy >= HAS_ROOM) {
            return load >= FULL && watcher.queryCount() > 1 ? enlist() : null;
        }
        // Half of what would even them out, since a move shows only in the next window.
        double share = (load - takerBusy) / load / 4;
        return load - takerBusy < EVEN ? null : new Watcher.Relief(taker, 1 + (int) (share * watcher.queryCount()));
    }

    private static boolean isLate(Watcher watcher) {
        return watcher.standing().metrics().streams().stream()
                .anyMatch(stream -> stream.lag().toNanos() > Freshness.NANOS / 2);
    }

    private Watcher choose(String name) {
        List<Watcher> now = active;
        if (settings.watchThreads > 0) {
            return now.get(Math.floorMod(name.hashCode(), now.size()));
        }
        if (byName.size() >= (long) QUERIES_PER_THREAD * now.size() && now.size() < most) {
            enlistUnlessGrown(now);
        }
        Watcher best = now.get(0);
        for (Watcher other : active) {
            best = rank(other) < rank(best) ? other : best;
        }
        return best;
    }

    private synchronized void enlistUnlessGrown(List<Watcher> before) {
        if (!closed && active.size() == before.size()) {
            enlist();
        }
    }

    private static long rank(Watcher watcher) {
        Watcher.Standing standing = watcher.standing();
        int queries = watcher.queryCount();
        // One without a fresh stream, as a new one is, comes before only those that have their fill.
        return (standing.takesQueries() ? queries : Math.max(queries, QUERIES_PER_THREAD - 1))
                + (standing.load() < FULL ? 0 : 1L << Integer.SIZE);
    }

    private Watcher.@Nullable Relief enlist() {
        if (active.size() >= most) {
            return null;
        }
        try {
            Watcher next = active.size() < all.size() ? all.get(active.size()) : add();
            activate(active.size() + 1);
            next.start();
            return new Watcher.Relief(next, 0);
        } catch (RuntimeException failure) {
            most = active.size();
            Loop.LOG.log(Level.WARNING, "No further watch thread can be started", failure);
            return null;
        }
    }

    private void retireIfIdle() {
        double busy =
                all.stream().mapToDouble(watcher -> watcher.standing().load()).sum();
        if (busy >= IDLE * (active.size() - 1) || byName.size() > QUERIES_PER_THREAD / 2L * (active.size() - 1)) {
            neededNanos = clock.now();
        } else if (clock.now() - neededNanos >= IDLE_NANOS) {
            activate(active.size() - 1);
        }
    }

    private void activate(int watchers) {
        active = List.copyOf(all.subList(0, watchers));
        neededNanos = clock.now();
    }

    private Watcher add() {
        Loop loop = loops.apply("watch-" + all.size());
        var watcher = new Watcher(loop, this, directory, settings, new Workload(loop, turns), newFreshness.get());
        all.add(watcher);
        return watcher;
    }
}
