package io.starling.cluster.writes;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.copies.ShardMap;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.wire.BatchProbe;
import io.starling.cluster.wire.BatchReceipt;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.View;
import io.starling.cluster.wire.WriteBatches;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Takes a gateway's batches to each ledger node, as fast as that node and the link to it take them. A batch goes a second
 * time only if the node says that it lacks it, in answer to a probe that went the same way.
 */
final class CopyLinks {
    /** A copy that is further behind gets what was committed from its peers. */
    private static final long LONGEST_WAIT_NANOS = SECONDS.toNanos(1);

    private static final long MOST_WAITING_BYTES = 16 << 20;

    private final Env env;
    private final LongSupplier followingRoundNanos;
    private final Map<String, Link> links = new TreeMap<>();
    private List<Shard> shards = List.of();
    private long lastProbe;

    private final class Link {
        final Address to;
        final ArrayDeque<OpenBatch> waiting = new ArrayDeque<>();
        long shards;
        long waitingBytes;

        /** So many of the first that wait have gone before. */
        int repeats;

        /** The node has said that it has no room. */
        boolean closed;

        /** Answers to the probes up to this one do not know of what has been sent again. */
        long outdatedProbe = lastProbe;

        /** The newest probe that has passed the queue, and when it left. How long the last one took. */
        long urgentProbe;

        long urgentNanos;
        long distanceNanos;

        Link(String node) {
            to = new Address(node, Address.LEDGER);
        }

        void pump() {
            while (!waiting.isEmpty()) {
                OpenBatch batch = waiting.getFirst();
                boolean leftToPeers = batch.committed
                        && (waitingBytes > MOST_WAITING_BYTES || env.nanos() - batch.madeNanos() > LONGEST_WAIT_NANOS);
                if (!batch.isVoid && !leftToPeers) {
                    if (closed || !env.hasRoom(to, Traffic.LIVE)) {
                        return;
                    }
                    var message = WriteBatches.newBuilder()
                            .addBatches(batch.part(shards))
                            .setNextInNanos(followingRoundNanos.getAsLong() - env.nanos());
                    send(LedgerMessage.newBuilder().setBatches(message), repeats > 0 ? Traffic.REPEAT : Traffic.LIVE);
                }
                waitingBytes -= waiting.removeFirst().bytes;
                repeats = Math.max(0, repeats - 1);
            }
        }

        void send(LedgerMessage.Builder message, Traffic traffic) {
            env.send(to, Envelope.newBuilder().setLedger(message).build(), traffic);
        }
    }

    CopyLinks(Env env, LongSupplier followingRoundNanos) {
        this.env = env;
        this.followingRoundNanos = followingRoundNanos;
    }

    void onView(View view, ShardMap map) {
        shards = view.getShardsList();
        links.keySet().retainAll(map.shardsByNode().keySet());
        map.shardsByNode().forEach((node, own) -> links.computeIfAbsent(node, Link::new).shards = own);
    }

    /** Whether a further batch would leave at once for enough copies of every shard. One slow copy holds nothing back. */
    boolean haveRoom() {
        int behind = 0;
        for (Link link : links.values()) {
            behind += link.waiting.isEmpty() ? 0 : 1;
        }
        return behind < 2 || shards.stream().allMatch(this::hasRoom);
    }

    private boolean hasRoom(Shard shard) {
        long behind = shard.getReplicasList().stream()
                .map(links::get)
                .filter(link -> link != null && !link.waiting.isEmpty())
                .count();
        return behind < 2 || shard.getReplicasCount() - behind >= 2 || shard.getDetoursCount() > 0;
    }

    void send(OpenBatch batch) {
        for (Link link : links.values()) {
            link.waiting.addLast(batch);
            link.waitingBytes += batch.bytes;
            link.pump();
        }
    }

    /** For a beat without a batch, which the ledger nodes would else wait for before they sync. */
    void sendNothing(boolean continues) {
        var message =
                WriteBatches.newBuilder().setNextInNanos(continues ? followingRoundNanos.getAsLong() - env.nanos() : 0);
        for (Link link : links.values()) {
            if (link.waiting.isEmpty() && env.hasRoom(link.to, Traffic.LIVE)) {
                link.send(LedgerMessage.newBuilder().setBatches(message), Traffic.LIVE);
            }
        }
    }

    /** The round trip to most nodes, without this gateway's own queue, when commits last stood still. */
    long distanceNanos() {
        return links.values().stream()
                .mapToLong(link -> link.distanceNanos)
                .sorted()
                .skip(links.size() / 2)
                .findFirst()
                .orElse(0);
    }

    boolean areIdle() {
        return links.values().stream().allMatch(link -> link.waiting.isEmpty() && !link.closed);
    }

    /** A link may have room again. */
    void pump() {
        links.values().forEach(Link::pump);
    }

    /** The others may commit without a node that was full, and then nothing else asks it whether it has room again. */
    void tick() {
        pump();
        probe(List.of());
    }

    /** Asks every node which of these uncommitted batches it lacks, and those that had no room whether they have some. */
    void probe(List<OpenBatch> batches) {
        var probe = BatchProbe.newBuilder().setNumber(++lastProbe);
        if (!batches.isEmpty()) {
            probe.setWriter(batches.get(0).writer.getId()).setFirst(batches.get(0).number);
            probe.setCount(batches.size());
        }
        long urgent = ++lastProbe;
        for (Link link : links.values()) {
            if (!batches.isEmpty() && (link.urgentProbe == 0 || env.nanos() - link.urgentNanos > LONGEST_WAIT_NANOS)) {
                link.urgentProbe = urgent;
                link.urgentNanos = env.nanos();
                link.send(
                        LedgerMessage.newBuilder()
                                .setProbe(BatchProbe.newBuilder().setNumber(urgent)),
                        Traffic.URGENT);
            }
            if ((link.closed || !batches.isEmpty()) && env.hasRoom(link.to, Traffic.LIVE)) {
                var ofLink = probe.clone().setShards(link.shards);
                batches.stream().filter(link.waiting::contains).forEach(unsent -> ofLink.addUnsent(unsent.number));
                link.send(LedgerMessage.newBuilder().setProbe(ofLink), Traffic.LIVE);
            }
        }
    }

    void onReceipt(String node, BatchReceipt receipt, List<OpenBatch> uncommitted) {
        Link link = links.get(node);
        if (link == null) {
            return;
        }
        if (link.urgentProbe != 0 && receipt.getProbe() == link.urgentProbe) {
            link.urgentProbe = 0;
            link.distanceNanos = env.nanos() - link.urgentNanos;
        }
        link.closed = receipt.getFull();
        List<OpenBatch> lost = new ArrayList<>(uncommitted);
        lost.removeIf(batch -> receipt.getProbe() <= link.outdatedProbe
                || batch.writer.getId() != receipt.getWriter()
                || !receipt.getLacksList().contains(batch.number));
        for (int i = lost.size() - 1; i >= 0; i--) {
            link.waiting.addFirst(lost.get(i));
            link.waitingBytes += lost.get(i).bytes;
            link.repeats++;
            link.outdatedProbe = lastProbe;
        }
        link.pump();
    }
}
