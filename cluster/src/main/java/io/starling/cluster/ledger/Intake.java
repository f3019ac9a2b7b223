package io.starling.cluster.ledger;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Shards;
import io.starling.cluster.wire.BatchResult;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.LogFact;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.RowResult;
import io.starling.cluster.wire.View;
import io.starling.cluster.wire.WriteBatch;
import io.starling.cluster.wire.WriteBatches;
import io.starling.cluster.wire.WriteResults;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A primary's side towards the gateways: turns their batches into entries, and answers each once it is decided. */
final class Intake {
    /** A batch that is older may come from a gateway that the cluster has stopped waiting for. */
    private static final long MOST_AGE_MICROS = TimeUnit.SECONDS.toMicros(1);

    private final Env env;
    private final Copies copies;
    private final SharedLog log;
    private final List<ArrayDeque<Owed>> owedByShard =
            Stream.generate(() -> new ArrayDeque<Owed>(1)).limit(Shards.COUNT).toList();
    private final List<Gateway> withResults = new ArrayList<>();
    private Map<Peer, Gateway> members = Map.of();

    private static final class Gateway {
        final Peer peer;
        long admission;
        final long[] lastAccepted = new long[Shards.COUNT];
        final WriteResults.Builder results = WriteResults.newBuilder();

        Gateway(Peer peer) {
            this.peer = peer;
        }
    }

    /** An answer that is due when the entry is applied. A fence has no entry, and waits for the one before it. */
    private record Owed(long entry, Gateway gateway, long batch, boolean fence) {}

    Intake(Env env, Copies copies, SharedLog log) {
        this.env = env;
        this.copies = copies;
        this.log = log;
    }

    void onView(View view) {
        Map<Peer, Gateway> before = members;
        members = new HashMap<>();
        for (int i = 0; i < view.getGatewaysCount(); i++) {
            Peer peer = view.getGateways(i);
            Gateway known = before.get(peer);
            Gateway gateway = known != null ? known : new Gateway(peer);
            gateway.admission = i < view.getAdmissionsCount() ? view.getAdmissions(i) : 0;
            members.put(peer, gateway);
        }
    }

    void onBatches(Address from, WriteBatches message, long newestSnapshot) {
        Peer peer = Peer.newBuilder()
                .setNode(from.node())
                .setIncarnation(message.getGatewayIncarnation())
                .build();
        Gateway member = members.get(peer);
        Gateway gateway = member != null ? member : new Gateway(peer);
        boolean forThisProcess = message.getPrimaryIncarnation() == env.incarnation();
        boolean welcome = forThisProcess
                && member != null
                && member.admission == message.getAdmission()
                && newestSnapshot != 0
                && message.getSnapshot() >= newestSnapshot - MOST_AGE_MICROS
                && !log.isFull();
        long nowNanos = env.nanos();
        for (WriteBatch batch : message.getBatchesList()) {
            int shard = batch.getShard();
            if (shard < 0 || shard >= Shards.COUNT) {
                continue;
            }
            if (!batch.getRows().isEmpty()) {
                if (!welcome || !append(gateway, batch, nowNanos)) {
                    answer(gateway, result(shard, batch.getNumber()).setRejected(true));
                }
            } else if (forThisProcess) {
                // A later process cannot know what its predecessor sent to the backups, so it answers no fence.
                fence(gateway, batch);
            }
        }
    }

    /** Answers for the entry that the copy has just applied. */
    void onApplied(Copy copy, List<RowResult> exceptions) {
        ArrayDeque<Owed> queue = owedByShard.get(copy.shard);
        while (!queue.isEmpty() && queue.getFirst().entry() == copy.applied()) {
            Owed owed = queue.removeFirst();
            var result = result(copy.shard, owed.batch());
            if (!owed.fence()) {
                result.setSnapshot(copy.table.snapshot()).addAllExceptions(exceptions);
            }
            answer(owed.gateway(), result);
        }
    }

    /** The entries past this length were never committed, and never will be. */
    void onVoid(int shard, long length) {
        ArrayDeque<Owed> queue = owedByShard.get(shard);
        for (Owed owed : queue) {
            if (owed.entry() > length && !owed.fence()) {
                answer(owed.gateway(), result(shard, owed.batch()).setRejected(true));
            }
        }
        queue.removeIf(owed -> owed.entry() > length);
    }

    /** The epoch of the owed entries is over, and this copy will not learn what became of them. */
    void forget(int shard) {
        owedByShard.get(shard).clear();
    }

    void flush() {
        for (Gateway gateway : withResults) {
            gateway.results.setGatewayIncarnation(gateway.peer.getIncarnation());
            var to = new Address(gateway.peer.getNode(), Address.WRITES);
            Mail.send(env, to, LedgerMessage.newBuilder().setResults(gateway.results));
            gateway.results.clear();
        }
        withResults.clear();
    }

    private boolean append(Gateway gateway, WriteBatch batch, long nowNanos) {
        Copy copy = copies.get(batch.getShard());
        if (copy == null
                || !copy.primary
                || copy.epoch != batch.getEpoch()
                || copy.isFull()
                || (batch.getPrevious() != 0 && batch.getPrevious() != gateway.lastAccepted[copy.shard])) {
            return false;
        }
        gateway.lastAccepted[copy.shard] = batch.getNumber();
        copy.log.append(batch.getRows(), nowNanos);
        log.add(copy, LogFact.newBuilder().setEntries(copy.entries(copy.log.length() - 1, 1)));
        owedByShard.get(copy.shard).add(new Owed(copy.log.length(), gateway, batch.getNumber(), false));
        return true;
    }

    private void fence(Gateway gateway, WriteBatch fence) {
        ArrayDeque<Owed> queue = owedByShard.get(fence.getShard());
        if (queue.isEmpty()) {
            answer(gateway, result(fence.getShard(), fence.getNumber()));
        } else if (queue.stream()
                .noneMatch(owed ->
                        owed.batch() == fence.getNumber() && owed.gateway().peer.equals(gateway.peer))) {
            queue.add(new Owed(queue.getLast().entry(), gateway, fence.getNumber(), true));
        }
    }

    private static BatchResult.Builder result(int shard, long number) {
        return BatchResult.newBuilder().setShard(shard).setNumber(number);
    }

    private void answer(Gateway gateway, BatchResult.Builder result) {
        if (gateway.results.getResultsCount() == 0) {
            withResults.add(gateway);
        }
        gateway.results.addResults(result);
    }
}
