package io.starling.cluster.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.env.Masks;
import io.starling.cluster.env.Shards;
import io.starling.cluster.wire.Shard;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Chooses the node that a host reads each shard from: the first of its copies that has not lately kept the host waiting.
 * Sources are compared with each other, so a pause in the cuts turns nobody away.
 */
final class Sources {
    /** To turn moves no data but the missed changes, so a false alarm is cheap. */
    private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(60);
    /** Where all sources are unsteady, each further turn doubles the patience, which halves again in this time. */
    private static final long CALM_NANOS = SECONDS.toNanos(5);

    private static final int MOST_TURNS = 5;
    private static final long SHUN_NANOS = SECONDS.toNanos(4);

    private final Map<String, Shunned> shunned = new TreeMap<>();
    /** By shard: a snapshot that another shard had reached, and since when the host has waited for it. */
    private final long[] awaited = new long[Shards.COUNT];

    private final long[] awaitedNanos = new long[Shards.COUNT];
    private final int[] gone = new int[Shards.COUNT];

    private List<Shard> shards = List.of();
    private int turns;
    private long turnedNanos;

    /** The shards that are not read from one node, and how often in a row it has failed. */
    private record Shunned(long shards, long sinceNanos, int times) {
        long endNanos() {
            return sinceNanos + (times > 1 ? 2 : 1) * SHUN_NANOS;
        }
    }

    void onShards(List<Shard> next) {
        shards = next;
    }

    /**
     * Leaves the copies that keep the host waiting, tries again those that were left long ago, and returns whether any
     * source may have changed.
     *
     * @param through by shard, the snapshot up to which the host has the changes
     */
    boolean review(long[] through, long nowNanos) {
        long newest = 0;
        for (long snapshot : through) {
            newest = Math.max(newest, snapshot);
        }
        if (turns > 0 && nowNanos - turnedNanos > CALM_NANOS) {
            turns--;
            turnedNanos = nowNanos;
        }
        long patienceNanos = PATIENCE_NANOS << Math.max(0, turns - 1);
        long overdue = 0;
        for (int shard = 0; shard < shards.size(); shard++) {
            if (through[shard] >= awaited[shard]) {
                awaited[shard] = newest;
                awaitedNanos[shard] = nowNanos;
            } else if (nowNanos - awaitedNanos[shard] > patienceNanos) {
                overdue |= Masks.of(shard);
            }
        }
        // One source that fails each time that it is tried says nothing of the others.
        if (overdue != 0 && turn(overdue, nowNanos)) {
            turns = Math.min(MOST_TURNS, turns + 1);
            turnedNanos = nowNanos;
        }
        return (!shunned.isEmpty() && forgive(nowNanos)) || overdue != 0;
    }

    /** Goes on to the next copy of each of these shards. Returns false if it has only left nodes that were on trial. */
    boolean turn(long from, long nowNanos) {
        boolean surprised = false;
        for (Map.Entry<String, Long> source : shardsByNode().entrySet()) {
            String node = source.getKey();
            long read = source.getValue();
            if ((read & from) != 0) {
                Shunned before = shunned.getOrDefault(node, new Shunned(0, 0, 0));
                surprised |= before.times == 0 || before.shards != 0;
                int times = before.times + (before.shards == 0 ? 1 : 0);
                shunned.put(node, new Shunned(before.shards | (read & from), nowNanos, times));
            }
        }
        onAsked(from, nowNanos);
        return surprised;
    }

    /** Turns from a copy that has forgotten the changes needed. Returns false once all copies have said so. */
    boolean turnFromGone(int shard, long nowNanos) {
        turn(Masks.of(shard), nowNanos);
        return ++gone[shard] < shards.get(shard).getReplicasCount();
    }

    /** A new session starts these shards over, and they must not be left for the time that takes. */
    void onAsked(long asked, long nowNanos) {
        Masks.forEach(asked, shard -> awaitedNanos[shard] = nowNanos);
    }

    void onProgress(int shard) {
        gone[shard] = 0;
    }

    /** The nodes that failed again as soon as they were tried again. */
    List<String> unreachable() {
        return shunned.entrySet().stream()
                .filter(node -> node.getValue().times > 1)
                .map(Map.Entry::getKey)
                .toList();
    }

    Map<String, Long> shardsByNode() {
        Map<String, Long> masks = new TreeMap<>();
        for (int shard = 0; shard < shards.size(); shard++) {
            masks.merge(nodeOf(shard), Masks.of(shard), Masks::or);
        }
        masks.remove("");
        return masks;
    }

    /** A node is on trial for a while after its time is up. */
    private boolean forgive(long nowNanos) {
        boolean changed = false;
        for (Map.Entry<String, Shunned> entry : shunned.entrySet()) {
            Shunned node = entry.getValue();
            if (node.shards != 0 && nowNanos - node.endNanos() > 0) {
                entry.setValue(new Shunned(0, node.sinceNanos, node.times));
                changed = true;
            }
        }
        shunned.values().removeIf(node -> nowNanos - node.endNanos() > SHUN_NANOS / 2);
        return changed;
    }

    /** If all copies are shunned, it is the turn of the one that was left first. */
    private String nodeOf(int shard) {
        String oldest = "";
        long oldestNanos = 0;
        for (String node : shards.get(shard).getReplicasList()) {
            Shunned left = shunned.get(node);
            if (left == null || !Masks.has(left.shards, shard)) {
                return node;
            } else if (oldest.isEmpty() || left.sinceNanos - oldestNanos < 0) {
                oldest = node;
                oldestNanos = left.sinceNanos;
            }
        }
        return oldest;
    }
}
