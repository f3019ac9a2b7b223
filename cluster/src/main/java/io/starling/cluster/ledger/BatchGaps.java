package io.starling.cluster.ledger;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.wire.BatchesWanted;
import io.starling.cluster.wire.HeldBatch;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.Step;
import io.starling.cluster.wire.WriteBatch;
import io.starling.cluster.wire.WriteBatches;
import io.starling.cluster.wire.WriterRun;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.DoubleConsumer;

/**
 * Gets from peers the committed batches that did not come from their gateway, and serves the peers in turn. Two nodes
 * have each of them, so this covers a lost message, a restart and a link that stays broken alike.
 */
final class BatchGaps {
    /** The third copy of a batch is often just a little later than the cut. */
    private static final long WAIT_NANOS = MILLISECONDS.toNanos(8);

    private static final long ASK_AGAIN_NANOS = MILLISECONDS.toNanos(60);
    private static final int STEPS_AT_ONCE = 16;
    private static final int MOST_PATIENCE_DOUBLINGS = 4;

    private final Env env;
    private final ShardCopies copies;
    private final StepBacklog backlog;
    private final LoggedBatches logged;
    private final DoubleConsumer pulled;

    private Map<BatchName, Ask> asks = new HashMap<>();
    /** For each peer that has left an ask unanswered, the number of that failure. The oldest is asked first. */
    private final Map<String, Long> failures = new HashMap<>();

    private long failed;

    private boolean scheduled;

    private record Ask(long nanos, int times, Map<String, Long> shardsByPeer) {
        boolean isDue(long nowNanos) {
            return nowNanos - nanos >= ASK_AGAIN_NANOS << Math.min(MOST_PATIENCE_DOUBLINGS, (times - 1) / 2);
        }
    }

    BatchGaps(Env env, ShardCopies copies, StepBacklog backlog, LoggedBatches logged) {
        this.logged = logged;
        this.env = env;
        this.copies = copies;
        this.backlog = backlog;
        pulled = env.meters().counter("ledger_pulled_batches_total", "Batches that had to be asked of another copy.");
    }

    /** All that can be applied has been, so a copy that is behind lacks something. */
    void review() {
        if (!scheduled && copies.applied() < backlog.head().getNumber()) {
            scheduled = true;
            env.schedule(WAIT_NANOS, () -> {
                scheduled = false;
                ask();
            });
        }
    }

    void onWanted(Address from, BatchesWanted wanted) {
        List<WriteBatch> parts = new ArrayList<>();
        Map<BatchName, Long> elsewhere = new HashMap<>();
        for (HeldBatch name : wanted.getBatchesList()) {
            StoredBatch batch = backlog.batch(name.getWriter(), name.getNumber());
            long here = batch == null ? 0 : batch.shards & name.getShards();
            if (batch != null && here != 0) {
                parts.add(batch.part(here));
            }
            if (here != name.getShards()) {
                elsewhere.put(new BatchName(name.getWriter(), name.getNumber()), name.getShards() & ~here);
            }
        }
        send(from, parts);
        if (!elsewhere.isEmpty()) {
            logged.read(elsewhere, found -> send(from, found));
        }
    }

    private void send(Address to, List<WriteBatch> parts) {
        var reply = WriteBatches.newBuilder();
        int bytes = 0;
        for (WriteBatch part : parts) {
            reply.addBatches(part);
            bytes += part.getSerializedSize();
            if (bytes >= Mail.ENOUGH_BYTES) {
                Mail.send(env, to, LedgerMessage.newBuilder().setBatches(reply));
                reply.clear();
                bytes = 0;
            }
        }
        if (bytes > 0) {
            Mail.send(env, to, LedgerMessage.newBuilder().setBatches(reply));
        }
    }

    private void ask() {
        long now = env.nanos();
        Map<BatchName, Long> missing = missing();
        Map<BatchName, Ask> before = asks;
        asks = new HashMap<>();
        noteFailures(missing, before, now);
        Map<String, BatchesWanted.Builder> byPeer = new TreeMap<>();
        missing.forEach((name, shards) -> {
            Ask last = before.get(name);
            if (last != null && !last.isDue(now)) {
                asks.put(name, last);
                return;
            }
            var ask = new Ask(now, last == null ? 1 : last.times + 1, shardsByPeer(shards));
            asks.put(name, ask);
            pulled.accept(1);
            ask.shardsByPeer.forEach((peer, own) -> byPeer.computeIfAbsent(peer, key -> BatchesWanted.newBuilder())
                    .addBatches(HeldBatch.newBuilder()
                            .setWriter(name.writer())
                            .setNumber(name.number())
                            .setShards(own)));
        });
        byPeer.forEach((peer, wanted) ->
                Mail.toLedger(env, peer, LedgerMessage.newBuilder().setWanted(wanted)));
    }

    private void noteFailures(Map<BatchName, Long> missing, Map<BatchName, Ask> asked, long nowNanos) {
        missing.forEach((name, shards) -> {
            Ask ask = asked.get(name);
            if (ask != null && ask.isDue(nowNanos)) {
                ask.shardsByPeer.forEach((peer, own) -> {
                    if ((own & shards) != 0) {
                        failures.put(peer, ++failed);
                    }
                });
            }
        });
    }

    private Map<String, Long> shardsByPeer(long shards) {
        Map<String, Long> byPeer = new TreeMap<>();
        for (ShardCopy copy : copies) {
            if (Masks.has(shards, copy.shard) && !copy.peers.isEmpty()) {
                String peer =
                        Collections.min(copy.peers, Comparator.comparing(each -> failures.getOrDefault(each, 0L)));
                byPeer.merge(peer, Masks.of(copy.shard), Masks::or);
            }
        }
        return byPeer;
    }

    /** For each batch of the copies' next steps, the shards that lack it. */
    private Map<BatchName, Long> missing() {
        Map<Long, Long> shardsByStep = new TreeMap<>();
        for (ShardCopy copy : copies) {
            long last = copy.stranded ? 0 : Math.min(backlog.head().getNumber(), copy.step + STEPS_AT_ONCE);
            for (long number = copy.step + 1; number <= last; number++) {
                shardsByStep.merge(number, Masks.of(copy.shard), Masks::or);
            }
        }
        Map<BatchName, Long> missing = new LinkedHashMap<>();
        shardsByStep.forEach((number, shards) -> {
            Step step = backlog.step(number);
            for (WriterRun run : (step == null ? Step.getDefaultInstance() : step).getWritersList()) {
                for (long each = run.getAfter() + 1; each <= run.getThrough(); each++) {
                    long lacking = shards & ~backlog.heldShards(run.getWriter(), each);
                    if (lacking != 0) {
                        missing.put(new BatchName(run.getWriter(), each), lacking);
                    }
                }
            }
        });
        return missing;
    }
}
