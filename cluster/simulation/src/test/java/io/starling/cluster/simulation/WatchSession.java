package io.starling.cluster.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.Members;
import io.starling.api.v1.Center;
import io.starling.api.v1.Member;
import io.starling.api.v1.Progress;
import io.starling.api.v1.Query;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.Result;
import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchFrame;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.WatchRequest;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.sim.World;
import io.starling.cluster.simulation.Cluster.Gateway;
import io.starling.cluster.simulation.Oracle.Shown;
import io.starling.cluster.simulation.Violation.Promise;
import io.starling.model.Centres;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One stream of standing queries, which tells the history what each frame claims. */
final class WatchSession implements QueryPort.Subscriber {
    /** Each result is judged, and the last progress that confirms it, and one in this many of the others. */
    private static final int PROGRESS_SAMPLE = 16;

    /** One version of one standing query. */
    private final class Held {
        final Watch watch;
        final Members members = new Members();
        List<Member> whole = List.of();
        long snapshot;
        int wholeCount;
        Center centre = Center.getDefaultInstance();
        String map = "";
        long judgedSnapshot;
        boolean answered;
        boolean assembling;
        boolean dropped;
        boolean stale;

        /** The newest pong of a progress that spoke for it. */
        long pong;

        Held(Watch watch) {
            this.watch = watch;
            this.snapshot = history.newestSnapshot();
        }

        String name() {
            return "watch " + watch.getName() + " v" + watch.getVersion() + " at " + gateway.machine.name();
        }

        void judge(String how) {
            if (answered && judgedSnapshot != snapshot) {
                judgedSnapshot = snapshot;
                Shown result = shown();
                int count = wholeCount;
                history.answered(oracle -> oracle.checkStanding(how + name(), result, count));
            }
        }

        Shown shown() {
            Query query = RoadInputs.on(watch.getQuery(), map);
            return new Shown(
                    query, snapshot, whole, !watch.getMoves() && !query.hasNearest() && !query.hasIds(), centre);
        }
    }

    private record Ping(long nanos, long acknowledged) {}

    final Gateway gateway;
    boolean slow;

    /** How many progress messages have called some query stale. */
    int staleMarks;

    private final boolean eager;
    private final World world;
    private final History history;
    private final ArrayDeque<Held> unreceipted = new ArrayDeque<>();
    private final Map<Integer, Held> byNumber = new TreeMap<>();
    private final List<Ping> pings = new ArrayList<>();
    private QueryPort.@Nullable Stream stream;
    private Progress progress = Progress.getDefaultInstance();
    private int progressCount;
    private long freshNanos;
    private boolean ended;

    WatchSession(Gateway gateway, World world, History history) {
        this.gateway = gateway;
        this.world = world;
        this.history = history;
        eager = world.random().nextBoolean();
        gateway.call(() -> stream = gateway.in(history.space).queries().open(this));
    }

    void watch(Watch watch) {
        submit(() -> unreceipted.add(new Held(watch)), WatchOp.newBuilder().setWatch(watch));
    }

    void unwatch(String name) {
        submit(
                () -> {
                    byNumber.values()
                            .forEach(
                                    held -> held.dropped |= held.watch.getName().equals(name));
                    unreceipted.forEach(
                            held -> held.dropped |= held.watch.getName().equals(name));
                },
                WatchOp.newBuilder().setUnwatch(name));
    }

    void ping() {
        pings.add(new Ping(world.nanos(), history.newestAcknowledged()));
        submit(() -> {}, WatchOp.newBuilder().setPing(pings.size()));
    }

    private void submit(Runnable onArrival, WatchOp.Builder op) {
        gateway.call(() -> {
            onArrival.run();
            Objects.requireNonNull(stream)
                    .submit(WatchRequest.newBuilder().addOps(op).setEager(eager).build());
        });
    }

    void close() {
        ended = true;
        byNumber.values().forEach(held -> held.judge("unchanged "));
        gateway.call(() -> Objects.requireNonNull(stream).close());
    }

    /** That of the last progress. */
    long snapshot() {
        return progress.getSnapshot();
    }

    boolean broken() {
        return ended || !gateway.alive();
    }

    /** Whether every query has a result that is fresh as of a ping sent after this time. */
    boolean freshSince(long nanos) {
        return !broken()
                && unreceipted.isEmpty()
                && byNumber.values().stream()
                        .allMatch(held -> held.dropped || (!held.stale && isSince(held.pong, nanos)))
                && !progress.getStale()
                && isSince(progress.getPong(), nanos);
    }

    private boolean isSince(long pong, long nanos) {
        return pong > 0 && pings.get((int) pong - 1).nanos >= nanos;
    }

    /** How long ago a progress last called every query fresh. */
    long staleNanos() {
        return world.nanos() - freshNanos;
    }

    @Override
    public void frame(ByteString bytes) {
        if (ended) {
            return;
        }
        WatchFrame frame;
        try {
            frame = WatchFrame.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new Violation(Promise.CONTRACT, "a frame is unreadable: " + e);
        }
        frame.getReceiptsList().forEach(this::onReceipt);
        frame.getResultsList().forEach(result -> onResult(result, frame.getSnapshot()));
        if (frame.hasProgress()) {
            onProgress(frame.getProgress());
        }
        if (frame.getResultsCount() > 0 && !frame.getStale()) {
            List<Shown> results = frame.getResultsList().stream()
                    .map(result -> byNumber.get(result.getNumber()))
                    .filter(held -> !held.assembling && !held.dropped && !(frame.hasProgress() && held.stale))
                    .map(Held::shown)
                    .toList();
            calledFresh("a result", frame.getSnapshot(), results);
        }
    }

    private void onReceipt(Receipt receipt) {
        Held held = unreceipted.poll();
        if (held != null && held.watch.getQuery().getNearest().hasRoad() && receipt.getNoRoom()) {
            return; // The node has yet to fetch the map. Any query of that name goes on.
        }
        if (held == null
                || !receipt.getError().isEmpty()
                || !receipt.getName().equals(held.watch.getName())
                || receipt.getVersion() != held.watch.getVersion()) {
            throw new Violation(Promise.CONTRACT, "an unexpected receipt: " + receipt);
        }
        byNumber.values().forEach(old -> old.judge("unchanged "));
        byNumber.values().removeIf(old -> old.watch.getName().equals(receipt.getName()));
        Held displaced = byNumber.put(receipt.getNumber(), held);
        if (displaced != null && !displaced.dropped) {
            throw new Violation(Promise.CONTRACT, "the number of " + displaced.name() + " was given again");
        }
    }

    private void onResult(Result result, long snapshot) {
        Held held = byNumber.get(result.getNumber());
        if (held == null
                || !(held.answered || held.assembling || result.getChange().getReset())) {
            throw new Violation(Promise.CONTRACT, "a change to no result: " + result);
        }
        held.judge("unchanged ");
        held.members.apply(result.getChange());
        held.assembling = result.getMore();
        if (!held.assembling) {
            history.requireAtLeast(held.name(), snapshot, held.snapshot);
            held.snapshot = snapshot;
            held.judgedSnapshot = 0;
            held.answered = true;
            held.whole = held.members.ranked();
            held.wholeCount = held.members.size();
            held.centre = held.members.heading().getCenter();
            held.map = held.members.heading().getMap();
            held.judge("");
        }
    }

    private void onProgress(Progress next) {
        long snapshot = next.getSnapshot();
        history.requireAtLeast(
                "the progress at " + gateway.machine.name(), snapshot, eager ? 0 : progress.getSnapshot());
        progress = next;
        boolean sampled = ++progressCount % PROGRESS_SAMPLE == 0;
        BitSet behind = BitSet.valueOf(next.getBehind().toByteArray());
        List<Shown> fresh = new ArrayList<>();
        byNumber.forEach((number, held) -> {
            held.stale = next.getExceptList().contains(number) || (held.stale && behind.get(number));
            if (!held.answered || held.dropped || held.stale || behind.get(number)) {
                return;
            }
            held.pong = Math.max(held.pong, next.getPong());
            if (snapshot > held.snapshot) {
                held.snapshot = snapshot;
                if (sampled) {
                    held.judge("unchanged ");
                }
            }
            fresh.add(held.shown());
        });
        boolean someStale = byNumber.values().stream().anyMatch(held -> held.stale && !held.dropped);
        staleMarks += next.getStale() || next.getExceptCount() > 0 || someStale ? 1 : 0;
        if (!next.getStale()) {
            calledFresh("a progress", snapshot, fresh);
            freshNanos = !someStale ? world.nanos() : freshNanos;
        }
        String what = "a pong at " + gateway.machine.name();
        if (eager && next.getPong() > 0) {
            // It speaks for the subscriber's other streams too.
            history.covers(what, snapshot, pings.get((int) next.getPong() - 1).nanos);
        }
        if (eager && !next.hasCenterPong() && fresh.stream().anyMatch(result -> Centres.isIn(result.query()))) {
            throw new Violation(Promise.CONTRACT, "a progress has no pong for the queries with centres: " + next);
        }
        long ownPong = !eager ? next.getPong() : Math.max(next.getLocalPong(), next.getCenterPong());
        if (ownPong > 0) {
            Ping ping = pings.get((int) ownPong - 1);
            history.requireAtLeast(what, snapshot, ping.acknowledged);
            history.ponged(what, snapshot, ping.nanos, next.getStale() ? List.of() : fresh);
        }
    }

    private void calledFresh(String what, long snapshot, List<Shown> results) {
        gateway.served(what + " that is not stale", world.nanos());
        history.calledFresh(
                what + " at " + gateway.machine.name(), gateway.machine.name(), snapshot, world.nanos(), results);
    }

    @Override
    public long backlogBytes() {
        return slow ? 1 << 30 : 0;
    }

    @Override
    public void ended(String reason) {
        ended = true;
    }

    @Override
    public String toString() {
        return "a stream at %s with %d receipts due, unanswered %s, progress %d, stale %b, except %s, pong %d of %d"
                .formatted(
                        gateway.machine.name(),
                        unreceipted.size(),
                        byNumber.values().stream()
                                .filter(held -> !held.dropped && !held.answered)
                                .map(held -> held.watch)
                                .toList(),
                        progress.getSnapshot(),
                        progress.getStale(),
                        progress.getExceptList(),
                        progress.getPong(),
                        pings.size());
    }
}
