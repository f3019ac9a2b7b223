package io.starling.cluster.ledger;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.wire.BatchesWanted;
import io.starling.cluster.wire.Envelope;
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
 *
 * <p>Each sender sends in order, so a batch is lost once a later one has come. Until then it is only late, and is asked for
 * as a {@linkplain Hedges hedge} if its sender falls silent.
 */
final class BatchGaps {
    /** The third copy of a batch is often just a little later than the cut. */
    private static final long WAIT_NANOS = MILLISECONDS.toNanos(8);

    private static final long SILENCE_NANOS = MILLISECONDS.toNanos(24);
    private static final long ASK_AGAIN_NANOS = MILLISECONDS.toNanos(60);
    private static final long LONGEST_ANSWER_NANOS = 3 * Hedges.SURE_NANOS;
    private static final int STEPS_AT_ONCE = 16;

    /** An answer comes in small messages, so that a peer behind a full link does not seem silent. */
    private static final int ENOUGH_BYTES = 32 << 10;

    private final Env env;
    private final ShardCopies copies;
    private final StepBacklog backlog;
    private final LoggedBatches logged;
    private final Hedges hedges;
    private final DoubleConsumer pulled;

    /** By log, the last batch that its gateway has sent here. */
    private final Map<Long, Heard> direct = new HashMap<>();

    private final Map<String, Long> peerNanos = new HashMap<>();

    private Map<BatchName, Ask> asks = new HashMap<>();
    /** For each peer that has left an ask unanswered, the number of that failure. The oldest is asked first. */
    private final Map<String, Long> failures = new HashMap<>();

    private long failed;

    private boolean scheduled;

    private long lastAsk;

    private record Heard(String gateway, long number, long nanos) {}

    /** @param shardsByPeer what those that have not answered yet were asked for */
    private record Ask(long number, long nanos, Map<String, Long> shardsByPeer) {}

    BatchGaps(Env env, ShardCopies copies, StepBacklog backlog, LoggedBatches logged, Hedges hedges) {
        this.hedges = hedges;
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

    /** Follows the intake of the batches. */
    void onBatches(Address from, WriteBatches message) {
        long now = env.nanos();
        if (from.slot() == Address.WRITES) {
            for (WriteBatch part : message.getBatchesList()) {
                if (direct.put(part.getWriter(), new Heard(from.node(), part.getNumber(), now)) == null) {
                    direct.values().removeIf(heard -> now - heard.nanos > Hedges.SURE_NANOS);
                }
            }
            return;
        }
        peerNanos.put(from.node(), now);
        asks.forEach((name, ask) -> {
            Long asked = ask.number == message.getAnswers() ? ask.shardsByPeer.remove(from.node()) : null;
            if (asked != null && lacking(name.writer(), name.number(), asked) != 0) {
                failures.put(from.node(), ++failed);
            }
        });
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
        if (elsewhere.isEmpty()) {
            answer(from, wanted.getNumber(), parts, Traffic.REPEAT);
        } else if (env.hasRoom(from, Traffic.REPAIR)) { // Or else it may have asked again for what waits there.
            answer(from, 0, parts, Traffic.REPAIR);
            logged.read(elsewhere, found -> answer(from, wanted.getNumber(), found, Traffic.REPAIR));
        } else {
            answer(from, wanted.getNumber(), List.of(), Traffic.REPAIR);
        }
    }

    private void answer(Address to, long endedAsk, List<WriteBatch> parts, Traffic traffic) {
        var reply = WriteBatches.newBuilder();
        int bytes = 0;
        for (WriteBatch part : parts) {
            reply.addBatches(part);
            bytes += part.getSerializedSize();
            if (bytes >= ENOUGH_BYTES) {
                send(to, reply, traffic);
                reply.clear();
                bytes = 0;
            }
        }
        send(to, reply.setAnswers(endedAsk), traffic);
    }

    private void send(Address to, WriteBatches.Builder batches, Traffic traffic) {
        var message = LedgerMessage.newBuilder().setBatches(batches);
        env.send(to, Envelope.newBuilder().setLedger(message).build(), traffic);
    }

    private void ask() {
        long now = env.nanos();
        Map<BatchName, Long> missing = missing();
        Map<BatchName, Ask> before = asks;
        asks = new HashMap<>();
        missing.forEach((name, shards) -> {
            Ask last = before.get(name);
            if (last != null) {
                last.shardsByPeer.values().removeIf(own -> (own & shards) == 0);
                if (mayBeAnswered(last, now)) {
                    asks.put(name, last);
                } else {
                    last.shardsByPeer.keySet().forEach(peer -> failures.put(peer, ++failed));
                }
            }
        });
        missing.keySet().removeIf(name -> asks.containsKey(name) || mayComeDirectly(name, now));
        lastAsk++;
        Map<String, BatchesWanted.Builder> byPeer = new TreeMap<>();
        missing.forEach((name, shards) -> {
            var ask = new Ask(lastAsk, now, shardsByPeer(shards));
            asks.put(name, ask);
            pulled.accept(1);
            ask.shardsByPeer.forEach((peer, own) -> byPeer.computeIfAbsent(peer, key -> BatchesWanted.newBuilder())
                    .addBatches(HeldBatch.newBuilder()
                            .setWriter(name.writer())
                            .setNumber(name.number())
                            .setShards(own)));
        });
        byPeer.forEach((peer, wanted) -> {
            var message = LedgerMessage.newBuilder().setWanted(wanted.setNumber(lastAsk));
            env.send(
                    new Address(peer, Address.LEDGER),
                    Envelope.newBuilder().setLedger(message).build(),
                    Traffic.URGENT);
        });
    }

    /** A gateway that has sent nothing here for long is not waited for, or a broken link would delay every batch. */
    private boolean mayComeDirectly(BatchName name, long nowNanos) {
        Heard heard = direct.get(name.writer());
        if (heard == null || heard.number >= name.number() || nowNanos - heard.nanos >= Hedges.SURE_NANOS) {
            return false;
        }
        // On a full link one batch may take long, while its pieces keep coming.
        return Math.min(nowNanos - heard.nanos, env.silenceOnFullLink(heard.gateway))
                < hedges.patienceNanos(SILENCE_NANOS);
    }

    private boolean mayBeAnswered(Ask ask, long nowNanos) {
        long patienceNanos = hedges.patienceNanos(ASK_AGAIN_NANOS);
        return nowNanos - ask.nanos < (ask.shardsByPeer.isEmpty() ? ASK_AGAIN_NANOS : patienceNanos)
                || (nowNanos - ask.nanos < LONGEST_ANSWER_NANOS
                        && ask.shardsByPeer.keySet().stream()
                                .anyMatch(peer -> nowNanos - peerNanos.getOrDefault(peer, ask.nanos) < patienceNanos));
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
                    long lacking = lacking(run.getWriter(), each, shards);
                    if (lacking != 0) {
                        missing.put(new BatchName(run.getWriter(), each), lacking);
                    }
                }
            }
        });
        return missing;
    }

    private long lacking(long writer, long number, long shards) {
        return shards & ~backlog.heldShards(writer, number);
    }
}
