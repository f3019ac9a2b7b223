package io.starling.cluster.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.env.Shards;
import io.starling.cluster.wire.Shard;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Chooses the node that a host reads each shard from: the primary, or a backup while the primary keeps it waiting. */
final class Sources {
    private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(250);
    private static final long DETOUR_NANOS = SECONDS.toNanos(5);

    /** By name, since the list of copies changes while a lost one is replaced. */
    private final @Nullable String[] detours = new String[Shards.COUNT];

    private final int[] gone = new int[Shards.COUNT];
    private final long[] turnedNanos = new long[Shards.COUNT];
    private final long[] keptUpNanos = new long[Shards.COUNT];
    private List<Shard> shards = List.of();

    void onShards(List<Shard> next, long nowNanos) {
        for (int shard = 0; shard < next.size(); shard++) {
            if (shards.isEmpty()
                    || shards.get(shard).getEpoch() != next.get(shard).getEpoch()) {
                reset(shard, nowNanos);
            }
        }
        shards = next;
    }

    /**
     * Notes which shards lag behind the others, and returns whether any source has changed.
     *
     * @param periods how many times longer than usual the reviews are apart
     */
    boolean review(long lagging, int periods, long nowNanos) {
        boolean changed = false;
        for (int shard = 0; shard < shards.size(); shard++) {
            if (!Masks.has(lagging, shard)) {
                keptUpNanos[shard] = nowNanos;
                if (detours[shard] != null && nowNanos - turnedNanos[shard] > DETOUR_NANOS) {
                    reset(shard, nowNanos);
                    changed = true;
                }
            } else if (nowNanos - keptUpNanos[shard] > periods * PATIENCE_NANOS) {
                turn(shard, nowNanos);
                changed = true;
            }
        }
        return changed;
    }

    /** Turns from a copy that has forgotten the changes needed. Returns false once all copies have said so. */
    boolean turnFromGone(int shard, long nowNanos) {
        turn(shard, nowNanos);
        return ++gone[shard] < shards.get(shard).getReplicasCount();
    }

    void onProgress(int shard) {
        gone[shard] = 0;
    }

    /** Goes on to the shard's next copy. */
    void turn(int shard, long nowNanos) {
        List<String> replicas = shards.get(shard).getReplicasList();
        int present = replicas.indexOf(nodeOf(shard));
        detours[shard] = present < 0 ? null : replicas.get((present + 1) % replicas.size());
        turnedNanos[shard] = nowNanos;
        keptUpNanos[shard] = nowNanos;
    }

    private void reset(int shard, long nowNanos) {
        detours[shard] = null;
        keptUpNanos[shard] = nowNanos;
    }

    Map<String, Long> shardsByNode() {
        Map<String, Long> masks = new TreeMap<>();
        for (int shard = 0; shard < shards.size(); shard++) {
            masks.merge(nodeOf(shard), Masks.of(shard), (a, b) -> a | b);
        }
        masks.remove("");
        return masks;
    }

    private String nodeOf(int shard) {
        List<String> replicas = shards.get(shard).getReplicasList();
        String primary = shards.get(shard).getPrimary().getNode();
        String detour = detours[shard];
        if (!replicas.contains(primary)) {
            return "";
        }
        return detour != null && replicas.contains(detour) ? detour : primary;
    }
}
