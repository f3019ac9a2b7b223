package io.starling.cluster.reads;

import io.starling.api.v1.ExportPart;
import io.starling.cluster.copies.Mail;
import io.starling.cluster.copies.ShardMap;
import io.starling.cluster.cuts.ReadBarrier;
import io.starling.cluster.env.Env;
import io.starling.cluster.port.Reply;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.ExportAsk;
import io.starling.cluster.wire.ExportResult;
import io.starling.cluster.wire.ExportSlice;
import io.starling.cluster.wire.ExportSlice.Stage;
import io.starling.cluster.wire.LedgerMessage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One export. Tables keep no old versions, so it names a snapshot a little ahead, at which one copy of each shard sets its table aside. Then it reads those copies slice by slice: first every shard's objects, then the keys of marks, then the fences.
 */
final class Exporter {
    private static final long FIRST_LEAD_MICROS = TimeUnit.MILLISECONDS.toMicros(200);
    private static final long HOLD_WITHIN_MICROS = TimeUnit.SECONDS.toMicros(1);
    private static final int MOST_ATTEMPTS = 4;
    private static final long ASK_AGAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long ABANDONED_NANOS = TimeUnit.MINUTES.toNanos(5);

    private final Env env;
    private final ShardMap shardMap;
    private final ReadBarrier barrier;
    private final ExportParts parts;
    private final LongSupplier cluster;
    private final long startNanos;
    private final Map<String, List<Integer>> shardsByNode = new TreeMap<>();
    private final BitSet held = new BitSet();
    private final Set<String> silent = new TreeSet<>();
    private int attempts;
    private long token;
    private long lastNumber;
    private long fetchNumber;

    /** 0 between attempts. */
    private long snapshot;

    /** Unless it is 0, the snapshot lies in a downtime, and the export is of this last one before it. */
    private long earlier;

    private long clockGapMicros;
    private Stage stage = Stage.OBJECTS;
    private int shard;
    private int slot;
    private long holdNanos;
    private long activeNanos;
    private @Nullable Reply<ExportPart> reader;
    private @Nullable String failure;

    Exporter(Env env, ShardMap shardMap, ReadBarrier barrier, ExportParts parts, LongSupplier cluster) {
        this.cluster = cluster;
        this.parts = parts;
        this.env = env;
        this.shardMap = shardMap;
        this.barrier = barrier;
        this.startNanos = env.nanos();
        this.activeNanos = startNanos;
    }

    boolean isOver() {
        return failure != null || (shard == Shards.COUNT && parts.isEmpty());
    }

    void next(Reply<ExportPart> reply) {
        if (reader != null) {
            reply.unavailable("The export's previous part has not been read yet.");
            return;
        }
        reader = reply;
        activeNanos = env.nanos();
        serve();
    }

    void fail(String reason) {
        if (!isOver()) {
            failure = reason;
            tell(ExportAsk.Action.RELEASE);
            serve();
        }
    }

    /** Takes the newest cut that the gateway has heard of. */
    void advance(Cut newest) {
        long nowNanos = env.nanos();
        if (nowNanos - activeNanos > (reader != null ? PATIENCE_NANOS : ABANDONED_NANOS)) {
            fail("The export has made no progress for too long. Start it again.");
        } else if (snapshot == 0) {
            attempt(newest);
        } else if (!allHeld() && attempts < MOST_ATTEMPTS && newest.getSnapshot() - snapshot > HOLD_WITHIN_MICROS) {
            goRoundTheSilent();
        } else if (nowNanos - holdNanos > ASK_AGAIN_NANOS) {
            tell(ExportAsk.Action.HOLD);
        }
    }

    void onResult(String node, ExportResult result) {
        if (result.getToken() != token || snapshot == 0 || isOver()) {
            return;
        }
        if (!result.getFailure().isEmpty()) {
            if (allHeld() || attempts == MOST_ATTEMPTS) {
                fail("The export cannot go on at node " + node + ": " + result.getFailure() + ". Start it again.");
            } else {
                tell(ExportAsk.Action.RELEASE);
                snapshot = 0;
            }
        } else if (result.hasSlice()) {
            onSlice(result.getSlice());
        } else if (!allHeld()) {
            result.getHeldList().forEach(held::set);
            earlier = Math.max(earlier, result.getEarlier());
            snapshot = allHeld() && earlier != 0 ? earlier : snapshot;
            serve();
        } else if (showsFetchLost(node, result)) {
            serve();
        }
    }

    /**
     * A node answers in order, so its answer to a later ask comes behind the slice. No clock can tell a lost slice from
     * a late one, and on a narrow link repeats would crowd out the next.
     */
    private boolean showsFetchLost(String node, ExportResult result) {
        return result.getNumber() > fetchNumber
                && shardsByNode.getOrDefault(node, List.of()).contains(shard);
    }

    private void attempt(Cut newest) {
        if (!barrier.hasPassed(startNanos)) {
            barrier.want();
            return;
        }
        shardsByNode.clear();
        held.clear();
        earlier = 0;
        for (int each = 0; each < Shards.COUNT; each++) {
            var node = shardMap.reader(each, attempts, silent);
            if (node.isEmpty()) {
                return;
            }
            shardsByNode.computeIfAbsent(node.get(), key -> new ArrayList<>()).add(each);
        }
        token = env.random().nextLong();
        snapshot = newest.getSnapshot() + (FIRST_LEAD_MICROS << attempts++);
        clockGapMicros = newest.getClockGapMicros();
        tell(ExportAsk.Action.HOLD);
    }

    /** A node behind a broken link tells of no failure. */
    private void goRoundTheSilent() {
        shardsByNode.forEach((node, shards) -> {
            if (!shards.stream().allMatch(held::get)) {
                silent.add(node);
            }
        });
        tell(ExportAsk.Action.RELEASE);
        snapshot = 0;
        activeNanos = env.nanos();
    }

    private void onSlice(ExportSlice slice) {
        if (reader == null || slice.getStage() != stage || slice.getShard() != shard || slice.getSlot() != slot) {
            return;
        }
        activeNanos = env.nanos();
        slot = slice.getNextSlot();
        if (slot == 0 && stage == Stage.FENCES) {
            shard = Shards.COUNT;
            tell(ExportAsk.Action.RELEASE);
        } else if (slot == 0 && ++shard == Shards.COUNT) {
            stage = stage == Stage.OBJECTS ? Stage.KEYS : Stage.FENCES;
            shard = 0;
        }
        parts.add(slice);
        serve();
    }

    /** Answers the reader, or asks for what it waits for. */
    private void serve() {
        Reply<ExportPart> reply = reader;
        if (reply == null) {
            return;
        }
        ExportPart.Builder next = parts.poll();
        if (failure != null) {
            reader = null;
            reply.unavailable(failure);
        } else if (next != null) {
            reader = null;
            reply.done(dated(next));
        } else if (shard == Shards.COUNT) {
            reader = null;
            reply.done(dated(parts.last()));
        } else if (allHeld() && parts.knowsSpaces(this::serve, this::fail)) {
            shardsByNode.forEach((node, shards) -> {
                if (shards.contains(shard)) {
                    send(
                            node,
                            ask(ExportAsk.Action.FETCH)
                                    .addShards(shard)
                                    .setSlot(slot)
                                    .setStage(stage));
                    fetchNumber = lastNumber;
                }
            });
        }
    }

    private boolean allHeld() {
        return held.cardinality() == Shards.COUNT;
    }

    private ExportPart dated(ExportPart.Builder part) {
        return part.setSnapshot(snapshot)
                .setClockGapMicros(clockGapMicros)
                .setCluster(cluster.getAsLong())
                .build();
    }

    private void tell(ExportAsk.Action action) {
        holdNanos = env.nanos();
        shardsByNode.forEach(
                (node, shards) -> send(node, ask(action).addAllShards(shards).setTakesEarlier(true)));
    }

    private ExportAsk.Builder ask(ExportAsk.Action action) {
        return ExportAsk.newBuilder().setToken(token).setAction(action).setSnapshot(snapshot);
    }

    private void send(String node, ExportAsk.Builder ask) {
        parts.space.ifPresent(ask::setSpace);
        Mail.toLedger(env, node, LedgerMessage.newBuilder().setExportAsk(ask.setNumber(++lastNumber)));
    }
}
