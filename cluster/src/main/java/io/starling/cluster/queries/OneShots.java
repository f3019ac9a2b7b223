package io.starling.cluster.queries;

import com.google.protobuf.ByteString;
import io.starling.api.Bytes;
import io.starling.cluster.env.Env;
import io.starling.cluster.region.PartialEntries;
import io.starling.cluster.wire.Install;
import io.starling.cluster.wire.PartialFrame;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;
import java.util.function.Predicate;

/** Answers one-shot queries as their own hosts' frames arrive, whatever the frontier waits for. */
final class OneShots {
    private static final int MOST_PENDING = 20_000;
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final Env env;
    private final Hosts hosts;
    private final Freshness freshness;
    private final Reach reach;
    private final long mostHeldBytes;
    private final DoubleConsumer seconds;
    private final DoubleConsumer failures;
    private final Set<OneShot> pending = new LinkedHashSet<>();
    private final ArrayDeque<OneShot> awaitingBarrier = new ArrayDeque<>();
    private final Set<OneShot> awaitingMap = new LinkedHashSet<>();
    private final Long2ObjectOpenHashMap<OneShot.Part> parts = new Long2ObjectOpenHashMap<>();
    private long partsMade;
    private long heldBytes;

    OneShots(Env env, Hosts hosts, Freshness freshness, Reach reach, long mostHeldBytes) {
        this.mostHeldBytes = mostHeldBytes;
        this.env = env;
        this.hosts = hosts;
        this.freshness = freshness;
        this.reach = reach;
        seconds = env.meters().histogram("one_shot_seconds", "From a one-shot query's arrival to its answer.");
        failures = env.meters().counter("one_shots_refused_total", "One-shot queries that got no answer.");
    }

    boolean isEmpty() {
        return pending.isEmpty();
    }

    /** Whether a query waits for the next cut: as its barrier, or to be started again. */
    boolean awaitsCut() {
        return !awaitingBarrier.isEmpty() || !awaitingMap.isEmpty();
    }

    void add(OneShot shot) {
        Optional<String> refusal = freshness.lease.refusal(env.nanos());
        if (refusal.isPresent()) {
            fail(shot, refusal.get());
        } else if (pending.size() >= MOST_PENDING || heldBytes > mostHeldBytes) {
            fail(shot, "The node has " + pending.size() + " queries under way, which is its limit. Try again soon.");
        } else {
            pending.add(shot);
            awaitingBarrier.add(shot);
            hold(shot, shot.search.encodedBytes());
        }
    }

    void onBarrier() {
        while (!awaitingBarrier.isEmpty() && freshness.hasBarrierAfter(awaitingBarrier.getFirst().arrivedNanos)) {
            OneShot shot = awaitingBarrier.removeFirst();
            shot.reachMeters = reach.guess(shot.search);
            start(shot);
        }
    }

    /** Starts the queries that wait for a map. Once a cut is enough, and each start may span every host. */
    void restart() {
        List<OneShot> waiting = List.copyOf(awaitingMap);
        awaitingMap.clear();
        waiting.forEach(this::start);
    }

    /** Ends the parts of each query that has one on a broken route. {@link #restart} starts them again. */
    void abandonAll(Predicate<Route> broken) {
        for (OneShot shot : pending) {
            if (shot.parts.stream().anyMatch(part -> broken.test(part.route()))) {
                endParts(shot);
                awaitingMap.add(shot);
            }
        }
    }

    void onFrame(HostLink link, PartialFrame frame) {
        if (link.oneShots.isEmpty()) {
            return;
        }
        PartialEntries.Reader entry = new PartialEntries.Reader(frame.getOneShots());
        while (entry.next()) {
            OneShot.Part part = parts.get(entry.part());
            if (part != null) {
                part.pieces()
                        .add(new OneShot.Piece(
                                frame.getSnapshot(),
                                entry.count(),
                                entry.lastMeters(),
                                entry.complete(),
                                new Bytes(
                                        entry.bytes(),
                                        entry.changeOffset(),
                                        entry.changeOffset() + entry.changeLength())));
                hold(part.shot(), entry.changeLength());
                if (!entry.complete()) {
                    part.shot().advancedNanos = env.nanos();
                }
            }
        }
        for (OneShot shot : List.copyOf(link.oneShots)) {
            long snapshot = shot.commonSnapshot();
            if (snapshot != 0) {
                conclude(shot, snapshot);
            } else if (heldBytes > mostHeldBytes && shot.heldBytes > heldBytes / (2L * pending.size())) {
                fail(shot, "The answers under way exceed " + (mostHeldBytes >> 20) + " MiB. Ask for less at once.");
            }
        }
    }

    void failOverdue() {
        long now = env.nanos();
        Optional<String> refusal = freshness.lease.refusal(now);
        pending.stream()
                .filter(shot -> refusal.isPresent() || now - shot.advancedNanos > PATIENCE_NANOS)
                .toList()
                .forEach(shot -> fail(shot, refusal.orElse("The query's regions did not answer in time. Try again.")));
    }

    private void start(OneShot shot) {
        List<Route> routes = hosts.map().tile(shot.footprint, shot.reachMeters, (int) partsMade);
        if (routes.isEmpty()) {
            awaitingMap.add(shot);
            return;
        }
        long partBytes = routes.size() * QueryMemory.partBytesOf(shot.search);
        if (heldBytes + partBytes > mostHeldBytes) {
            fail(shot, "The queries under way would exceed " + (mostHeldBytes >> 20) + " MiB. Ask for less at once.");
            return;
        }
        hold(shot, partBytes);
        boolean onePart = routes.size() == 1;
        Install.Kind kind = onePart ? Install.Kind.ONCE : Install.Kind.ONE_SHOT;
        shot.parts = new ArrayList<>(routes.size());
        ByteString query = shot.search.encoded();
        for (Route route : routes) {
            long id = PartTable.ID_LIMIT | (partsMade++ & (PartTable.ID_LIMIT - 1));
            OneShot.Part part = new OneShot.Part(shot, id, route, new ArrayList<>(1));
            shot.parts.add(part);
            parts.put(id, part);
            route.link.oneShots.add(shot);
            // With moves, since the places in the answer must be those of its snapshot.
            Install.Builder install = Search.install(query, id, route, onePart, shot.reachMeters);
            route.link.install(install.setMoves(true).setKind(kind).build(), freshness.floor());
        }
    }

    private void conclude(OneShot shot, long snapshot) {
        List<OneShot.Part> results = shot.parts;
        boolean certified = !shot.search.nearest() || certify(shot, snapshot);
        endParts(shot);
        if (!certified) {
            start(shot);
            return;
        }
        finish(shot);
        long now = env.nanos();
        boolean stale = freshness.stale(freshness.ageNanos(snapshot, now), now);
        seconds.accept((now - shot.arrivedNanos) / 1e9);
        shot.reply.done(new AnswerParts(results, shot.search.k(), snapshot, stale));
    }

    /** If it fails, it sets the reach for the next try. */
    private boolean certify(OneShot shot, long snapshot) {
        Search search = shot.search;
        int count = 0;
        double lastMeters = 0;
        double nearestFullPartMeters = Double.POSITIVE_INFINITY;
        for (OneShot.Part part : shot.parts) {
            OneShot.Piece last = Objects.requireNonNull(part.at(snapshot));
            count += last.count();
            lastMeters = Math.max(lastMeters, last.lastMeters());
            if (last.count() == search.k()) {
                nearestFullPartMeters = Math.min(nearestFullPartMeters, last.lastMeters());
            }
        }
        // No less than the k-th distance, which is all that the certificate needs.
        double needed = search.neededMeters(count, Math.min(lastMeters, nearestFullPartMeters));
        if (needed <= shot.reachMeters
                || (shot.parts.size() == 1 && Search.within(shot.parts.get(0).route().box, shot.footprint, needed))) {
            reach.remember(search, needed);
            return true;
        }
        shot.reachMeters = count >= search.k()
                ? Reach.ample(search, needed)
                : Reach.widened(search, shot.reachMeters, ++shot.blindPlans);
        return false;
    }

    private void endParts(OneShot shot) {
        boolean endedByHost = shot.parts.size() == 1 && shot.commonSnapshot() != 0;
        for (OneShot.Part part : shot.parts) {
            parts.remove(part.id());
            part.route().link.oneShots.remove(shot);
            if (!endedByHost && part.route().state != Route.State.CLOSED) {
                part.route().link.drop(part.id());
            }
        }
        shot.parts = List.of();
        shot.partsHeard = 0;
    }

    private void hold(OneShot shot, long bytes) {
        shot.heldBytes += bytes;
        heldBytes += bytes;
    }

    private void finish(OneShot shot) {
        pending.remove(shot);
        heldBytes -= shot.heldBytes;
    }

    private void fail(OneShot shot, String reason) {
        if (pending.contains(shot) && shot.reachMeters < 0) {
            awaitingBarrier.remove(shot);
        }
        awaitingMap.remove(shot);
        endParts(shot);
        finish(shot);
        failures.accept(1);
        shot.reply.unavailable(reason);
    }
}
