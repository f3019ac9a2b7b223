package io.starling.cluster.ledger;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.ledger.files.LedgerFiles;
import io.starling.cluster.shards.Masks;
import java.util.Map;
import java.util.TreeMap;

/** The copies that have differed from another, and await a majority's verdict. Each has an empty file, so no restart ends that. */
final class Disputes {
    /** How long a verdict may take. Then copies that differ stop the cluster. */
    static final long UNDECIDED_NANOS = SECONDS.toNanos(2);

    private final Env env;
    private final Env.Lane lane;
    private final ShardCopies copies;
    private final Map<Integer, Long> overdueNanos = new TreeMap<>();

    /** Takes the shards whose files a start has found. */
    Disputes(Env env, Env.Lane lane, ShardCopies copies, long found) {
        this.env = env;
        this.lane = lane;
        this.copies = copies;
        Masks.forEach(found, shard -> overdueNanos.put(shard, env.nanos()));
    }

    boolean has(int shard) {
        return overdueNanos.containsKey(shard);
    }

    void begin(int shard) {
        Disk disk = env.disk();
        overdueNanos.put(shard, env.nanos() + UNDECIDED_NANOS);
        lane.submit(() -> disk.open(LedgerFiles.dispute(shard)).close(), () -> {});
    }

    void end(int shard) {
        if (overdueNanos.remove(shard) != null) {
            Disk disk = env.disk();
            lane.submit(() -> disk.delete(LedgerFiles.dispute(shard)), () -> {});
        }
    }

    /** The shards that must not be served. */
    long overdue() {
        return overdueNanos.entrySet().stream()
                .filter(each -> env.nanos() - each.getValue() >= 0 && copies.get(each.getKey()) != null)
                .mapToLong(each -> Masks.of(each.getKey()))
                .sum();
    }
}
