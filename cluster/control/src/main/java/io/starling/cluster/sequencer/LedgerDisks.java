package io.starling.cluster.sequencer;

import io.starling.cluster.shards.Masks;
import io.starling.cluster.state.ClusterState;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.CopiesAt;
import io.starling.cluster.wire.HeldBatch;
import io.starling.cluster.wire.Holdings;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.Step;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What the ledger nodes have said is on their disks, and so what a cut may commit and what may be forgotten. */
final class LedgerDisks {
    /** How long steps are kept for a copy that lags. It must outlast an absence, and then catching up on a full link. */
    private static final long KEPT_MICROS = 30_000_000;

    private final ClusterState state;
    /** Every ledger node, whether or not it has reported. */
    private final Map<String, Disk> byNode = new HashMap<>();
    /** By log, what has been found since the last cut. */
    private final Long2ObjectOpenHashMap<Log> logs = new Long2ObjectOpenHashMap<>();

    /** What each ledger node last said. A disk outlives its process, and so does this. */
    private final Map<String, Holdings> lastSaid = new HashMap<>();

    private List<Disk> disks = List.of();
    private List<Pair> pairs = List.of();
    /** Those that may commit a write. */
    private List<Pair> writePairs = List.of();

    private boolean oneDisk;

    /** Null if it has to be found again. */
    private @Nullable Boolean tablesAreTwice;

    private record Pair(Disk one, Disk other, long shards) {}

    /** A new copy that catches up says nothing about its node's others. */
    private record Lag(long micros, long shards) {}

    /** How far a gateway's log is durable, and how near its next batch has come to that. */
    private final class Log {
        final long id;
        long durable;
        /** By disk, its shards of the next batch. */
        final long[] held = new long[disks.size()];
        /** The shards for which some pair has had that batch. A check is in vain until these are all. */
        long paired = Masks.ALL;

        Log(long id) {
            this.id = id;
        }

        void onHoldings(Disk disk) {
            long shards = disk.shardsOf(id, durable + 1);
            if (shards != held[disk.number]) {
                held[disk.number] = shards;
                for (Pair pair : disk.writePairs) {
                    paired |= pair.shards & held[pair.one.number] & held[pair.other.number];
                }
            }
        }

        /** Only this makes it longer, and it goes by nothing but what each disk last said. */
        void check() {
            for (; ; durable++) {
                for (Disk disk : disks) {
                    disk.shards = disk.shardsOf(id, durable + 1);
                    held[disk.number] = disk.shards;
                }
                paired = pairedBy(writePairs);
                if (paired != Masks.ALL || !(oneDisk || hasAllTablesTwice())) {
                    return;
                }
            }
        }
    }

    private static final class Disk {
        /** Its place among all, and the write pairs that it is in. */
        int number;

        List<Pair> writePairs = List.of();
        /** The shards that it is to keep, and those of them of which it has had a whole copy. */
        long listed;

        long whole;
        boolean reported;
        long incarnation;
        Holdings holdings = Holdings.getDefaultInstance();
        final Long2ObjectOpenHashMap<List<HeldBatch>> batchesByLog = new Long2ObjectOpenHashMap<>();

        /** How far its copies were behind the cuts when it last reported. */
        List<Lag> lags = List.of();

        /** The shards that the node has of whatever was last asked about. */
        long shards;

        long shardsOf(long log, long number) {
            for (HeldBatch batch : batchesByLog.getOrDefault(log, List.of())) {
                if (batch.getNumber() - batch.getEarlier() <= number && number <= batch.getNumber()) {
                    return batch.getShards();
                }
            }
            return 0;
        }

        long shardsWithin(long lagMicros) {
            long within = Masks.ALL;
            for (Lag lag : lags) {
                within &= lag.micros > lagMicros ? ~lag.shards : Masks.ALL;
            }
            return within;
        }
    }

    LedgerDisks(ClusterState state) {
        this.state = state;
        onReconfigured();
    }

    void onReconfigured() {
        Configuration configuration = state.configuration();
        byNode.entrySet()
                .removeIf(node -> !configuration.keepers().contains(node.getKey())
                        || !configuration.isMember(node.getKey(), node.getValue().incarnation));
        lastSaid.keySet().retainAll(configuration.keepers());
        for (String node : configuration.keepers()) {
            diskOf(node).listed = 0;
            diskOf(node).whole = 0;
        }
        for (int number = 0; number < configuration.shards().size(); number++) {
            Shard shard = configuration.shards().get(number);
            long mask = Masks.of(number);
            shard.getReplicasList().forEach(node -> diskOf(node).listed |= mask);
            Configuration.wholeCopies(shard).forEach(node -> diskOf(node).whole |= mask);
        }
        pairs = Quorums.of(configuration).stream()
                .map(pair -> new Pair(diskOf(pair.one()), diskOf(pair.other()), pair.shards()))
                .toList();
        oneDisk = configuration.hasOneDisk();
        writePairs =
                pairs.stream().filter(pair -> oneDisk || pair.one != pair.other).toList();
        disks = List.copyOf(byNode.values());
        for (int number = 0; number < disks.size(); number++) {
            Disk disk = disks.get(number);
            disk.number = number;
            disk.writePairs = writePairs.stream()
                    .filter(pair -> pair.one == disk || pair.other == disk)
                    .toList();
        }
        onCommitted();
    }

    void onCommitted() {
        logs.clear();
        tablesAreTwice = null;
    }

    /** Has every log checked in full once more, whatever has changed. */
    void beforeProposal() {
        logs.values().forEach(log -> log.paired = Masks.ALL);
    }

    /** Takes the word of a member that is a ledger node. */
    void onHoldings(String node, long incarnation, Holdings holdings) {
        Disk disk = diskOf(node);
        disk.reported = true;
        disk.incarnation = incarnation;
        disk.holdings = holdings;
        lastSaid.put(node, holdings);
        disk.batchesByLog.clear();
        for (HeldBatch batch : holdings.getBatchesList()) {
            disk.batchesByLog
                    .computeIfAbsent(batch.getWriter(), log -> new ArrayList<>(1))
                    .add(batch);
        }
        disk.lags = holdings.getBehindCount() == 0
                ? List.of()
                : holdings.getBehindList().stream().map(this::lagOf).toList();
        tablesAreTwice = null;
        for (Log log : logs.values()) {
            log.onHoldings(disk);
        }
    }

    private Lag lagOf(CopiesAt copies) {
        var later = state.stepsFrom(copies.getStep() + 1).iterator();
        return new Lag(later.hasNext() ? state.snapshot() - later.next().getSnapshot() : 0, copies.getShards());
    }

    /** How far a gateway's log is durable in every shard, given that it is up to {@code length}. */
    long durableLength(long log, long length) {
        Log found = logs.computeIfAbsent(log, (long id) -> new Log(id));
        if (length > found.durable || found.paired == Masks.ALL) {
            found.durable = Math.max(length, found.durable);
            found.check();
        }
        return found.durable;
    }

    /** The last step that is durable in every shard. */
    long stored() {
        long least = state.commit().getStored();
        long most = state.number();
        while (least < most) {
            long step = most - (most - least) / 2;
            for (Disk disk : disks) {
                disk.shards = shardsThrough(disk.holdings.getStoredList(), step);
            }
            if (isDurable(pairs)) {
                least = step;
            } else {
                most = step - 1;
            }
        }
        return least;
    }

    /** The last step that need not be kept for anybody. */
    long kept(long stored) {
        long before = state.commit().getKept();
        long step = stored;
        for (Disk disk : disks) {
            step = Math.min(step, disk.reported ? disk.holdings.getNeedsAfter() : before);
        }
        for (Step old : state.stepsFrom(Math.max(step, before) + 1)) {
            if (old.getNumber() > stored || old.getSnapshot() > state.snapshot() - KEPT_MICROS) {
                break;
            }
            step = old.getNumber();
        }
        return Math.max(step, before);
    }

    /** How far the quicker two copies of any shard are behind with applying. */
    long lagMicros() {
        for (long lag : LongStream.concat(
                        LongStream.of(0),
                        byNode.values().stream()
                                .flatMap(disk -> disk.lags.stream())
                                .mapToLong(Lag::micros))
                .distinct()
                .sorted()
                .toArray()) {
            for (Disk disk : disks) {
                disk.shards = disk.shardsWithin(lag);
            }
            if (isDurable(pairs)) {
                return lag;
            }
        }
        return 0;
    }

    /**
     * Whether two disks have each shard up to the stored step. A batch is of no use without the table that it applies to, and
     * an empty copy logs batches too. The later steps' batches are on two disks, which keep them.
     *
     * <p>A whole copy that this leader has never heard of is taken to be one of the two that stored the step, unless another
     * has lost its table, and may have been that one.
     */
    private boolean hasAllTablesTwice() {
        tablesAreTwice = tablesAreTwice == null ? findAllTablesTwice() : tablesAreTwice;
        return tablesAreTwice;
    }

    private boolean findAllTablesTwice() {
        long step = state.commit().getStored();
        long emptied = 0;
        for (Map.Entry<String, Holdings> node : lastSaid.entrySet()) {
            emptied |= diskOf(node.getKey()).whole & ~tablesThrough(node.getValue(), Math.min(1, step));
        }
        long once = 0;
        long twice = 0;
        for (Map.Entry<String, Disk> node : byNode.entrySet()) {
            Disk disk = node.getValue();
            Holdings said = lastSaid.get(node.getKey());
            long tables = said == null ? disk.whole & ~emptied : disk.listed & tablesThrough(said, step);
            twice |= once & tables;
            once |= tables;
        }
        return twice == Masks.ALL;
    }

    private static long tablesThrough(Holdings said, long step) {
        return shardsThrough(said.getStoredList(), step) | shardsThrough(List.of(said.getTables()), step);
    }

    private static long shardsThrough(List<CopiesAt> stored, long step) {
        long shards = 0;
        for (CopiesAt copies : stored) {
            shards |= copies.getStep() >= step ? copies.getShards() : 0;
        }
        return shards;
    }

    /** Whether, by each disk's {@code shards}, every shard has a pair. */
    private static boolean isDurable(List<Pair> pairs) {
        return pairedBy(pairs) == Masks.ALL;
    }

    private static long pairedBy(List<Pair> pairs) {
        long durable = 0;
        for (Pair pair : pairs) {
            durable |= pair.shards & pair.one.shards & pair.other.shards;
        }
        return durable;
    }

    private Disk diskOf(String node) {
        return byNode.computeIfAbsent(node, unused -> new Disk());
    }
}
