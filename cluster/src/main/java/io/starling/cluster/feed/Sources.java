package io.starling.cluster.feed;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.Shard;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the node that a host reads each shard from: the first of its copies that has not lately kept the host waiting.
 * Sources are compared with each other, so a pause in the cuts turns nobody away.
 *
 * <p>A turn has the missed changes sent again. That is cheap for one lost node, and harmful when the whole cluster or
 * the host itself is late. So the more sources have been left, the longer it waits.
 */
final class Sources {
    private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(60);

    /** All hosts of a late node turn at once. The more they are, the more that burdens the next one. */
    private static final long PATIENCE_NANOS_PER_HOST = MICROSECONDS.toNanos(400);

    /** It doubles with each further node that is shunned, but never so often that results would go stale. */
    private static final int MOST_DOUBLINGS = 2;

    private static final long SHUN_NANOS = SECONDS.toNanos(4);

    private final Map<String, Shunned> shunned = new TreeMap<>();
    /** By shard: a snapshot that another shard had reached, and since when the host has waited for it. */
    private final long[] awaited = new long[Shards.COUNT];

    private final long[] awaitedNanos = new long[Shards.COUNT];
    private final long[] movedNanos = new long[Shards.COUNT];

    /** By shard: how much longer it is waited for until its new session brings something. */
    private final long[] openingNanos = new long[Shards.COUNT];

    /** By shard: where it is read while all its copies are shunned. That changes only when it fails there. */
    private final @Nullable String[] lastResorts = new String[Shards.COUNT];

    private final int[] gone = new int[Shards.COUNT];

    private List<Shard> shards = List.of();

    /** Whether all shards are read from one node, which can be compared with no other. */
    private boolean single;

    /** How many nodes are shunned now. */
    private int unsteady;

    private long crowdNanos;

    /** The shards that are not read from one node, and how often in a row it has failed. */
    private record Shunned(long shards, long sinceNanos, int times) {
        long endNanos() {
            return sinceNanos + (times > 1 ? 2 : 1) * SHUN_NANOS;
        }
    }

    /** Takes how many hosts a source feeds. */
    void onCrowd(int hosts) {
        crowdNanos = Math.min(PATIENCE_NANOS << MOST_DOUBLINGS, PATIENCE_NANOS + PATIENCE_NANOS_PER_HOST * (hosts - 1));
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
        long overdue = 0;
        for (int shard = 0; shard < shards.size(); shard++) {
            if (through[shard] >= awaited[shard]) {
                awaited[shard] = single ? newest + 1 : newest;
                awaitedNanos[shard] = nowNanos;
            } else if (isOverdue(shard, through[shard] == newest, nowNanos)) {
                overdue |= Masks.of(shard);
            }
        }
        if (overdue != 0) {
            turn(overdue, nowNanos);
        }
        return (!shunned.isEmpty() && forgive(nowNanos)) || overdue != 0;
    }

    /** Goes on to the next copy of each of these shards. A silent node is no choice for any other shard either. */
    private void turn(long from, long nowNanos) {
        shardsByNode().forEach((node, read) -> {
            if ((read & from) != 0) {
                shun(node, read & from, (read & ~from) == 0, nowNanos);
            }
        });
        onAsked(from, nowNanos);
    }

    /** Turns from a copy that has forgotten the changes needed. Returns false once all copies have said so. */
    boolean turnFromGone(int shard, long nowNanos) {
        shun(nodeOf(shard), Masks.of(shard), false, nowNanos);
        onAsked(Masks.of(shard), nowNanos);
        return ++gone[shard] < shards.get(shard).getReplicasCount();
    }

    /** These shards start over, or their node is working its way to them. They must not be left for the time that takes. */
    void onAsked(long asked, long nowNanos) {
        for (long rest = asked; rest != 0; rest &= rest - 1) {
            awaitedNanos[Long.numberOfTrailingZeros(rest)] = nowNanos;
        }
    }

    /** These shards have a new session, whose first answer may take this long. */
    void onOpened(long opened, long answerNanos, long nowNanos) {
        onAsked(opened, nowNanos);
        Masks.forEach(opened, shard -> openingNanos[shard] = answerNanos);
    }

    void onProgress(int shard, long nowNanos) {
        openingNanos[shard] = 0;
        movedNanos[shard] = nowNanos;
        gone[shard] = 0;
    }

    Map<String, Long> shardsByNode() {
        Map<String, Long> masks = new TreeMap<>();
        for (int shard = 0; shard < shards.size(); shard++) {
            masks.merge(nodeOf(shard), Masks.of(shard), Masks::or);
        }
        masks.remove("");
        single = masks.size() == 1;
        return masks;
    }

    /**
     * A source that is late but moves is left only while the others look sound.
     *
     * @param level whether no other shard is ahead, so that the cuts may only have paused
     */
    private boolean isOverdue(int shard, boolean level, long nowNanos) {
        int doublings = level ? MOST_DOUBLINGS : Math.min(MOST_DOUBLINGS, Math.max(0, unsteady - 1));
        long patienceNanos = Math.max(crowdNanos, PATIENCE_NANOS << doublings) + openingNanos[shard];
        return nowNanos - awaitedNanos[shard] > patienceNanos
                && (unsteady <= 1 || nowNanos - movedNanos[shard] > patienceNanos);
    }

    private void shun(String node, long left, boolean silent, long nowNanos) {
        Shunned before = shunned.getOrDefault(node, new Shunned(0, 0, 0));
        int times = before.times + (before.shards == 0 ? 1 : 0);
        shunned.put(node, new Shunned(silent ? Masks.ALL : before.shards | left, nowNanos, times));
        Masks.forEach(left, shard -> lastResorts[shard] = leftFirst(shard));
        unsteady =
                (int) shunned.values().stream().filter(each -> each.shards != 0).count();
    }

    /** A node is on trial for a while after its time is up. */
    private boolean forgive(long nowNanos) {
        boolean changed = false;
        for (Map.Entry<String, Shunned> entry : shunned.entrySet()) {
            Shunned node = entry.getValue();
            if (node.shards != 0 && nowNanos - node.endNanos() > 0) {
                entry.setValue(new Shunned(0, node.sinceNanos, node.times));
                unsteady--;
                changed = true;
            }
        }
        shunned.values().removeIf(node -> nowNanos - node.endNanos() > SHUN_NANOS / 2);
        return changed;
    }

    private String nodeOf(int shard) {
        List<String> copies = shards.get(shard).getReplicasList();
        for (String node : copies) {
            Shunned left = shunned.get(node);
            if (left == null || !Masks.has(left.shards, shard)) {
                return node;
            }
        }
        String lastResort = lastResorts[shard];
        return lastResort != null && copies.contains(lastResort) ? lastResort : leftFirst(shard);
    }

    private String leftFirst(int shard) {
        List<String> copies = shards.get(shard).getReplicasList();
        return shunned.entrySet().stream()
                .filter(node -> copies.contains(node.getKey()))
                .min((one, other) -> Long.signum(one.getValue().sinceNanos - other.getValue().sinceNanos))
                .map(Map.Entry::getKey)
                .orElse("");
    }
}
