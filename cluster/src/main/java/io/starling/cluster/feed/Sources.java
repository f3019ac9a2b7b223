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
    private static final long LAGGING_MICROS = 250_000;

    /** For a copy that lags but still speaks, as one does that is only overloaded. */
    private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(250);

    private static final long SILENCE_NANOS = MILLISECONDS.toNanos(200);
    private static final long COMMON_PATIENCE_NANOS = SECONDS.toNanos(1);

    /** Each copy that is left in vain adds to the patience for the next, since all may be busy with such requests. */
    private static final int MOST_EXTRA_PATIENCE = 3;

    private static final long DETOUR_NANOS = SECONDS.toNanos(5);

    /** By name, since the list of copies changes while a lost one is replaced. */
    private final @Nullable String[] detours = new String[Shards.COUNT];

    private final int[] turns = new int[Shards.COUNT];
    private final int[] gone = new int[Shards.COUNT];
    private final long[] turnedNanos = new long[Shards.COUNT];
    private final long[] keptUpNanos = new long[Shards.COUNT];
    private final long[] spokeNanos = new long[Shards.COUNT];
    private List<Shard> shards = List.of();
    private long mostKeptUpNanos;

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
     * Leaves the copies that lag behind the others, and returns whether any source has changed.
     *
     * @param through by shard, the snapshot up to which the host has the changes
     * @param periods how many times their usual time the timers take
     */
    boolean review(long[] through, int periods, long nowNanos) {
        long newest = 0;
        for (long snapshot : through) {
            newest = Math.max(newest, snapshot);
        }
        long lagging = 0;
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            lagging |= newest - through[shard] > periods * LAGGING_MICROS ? Masks.of(shard) : 0;
        }
        boolean excused = isCommonDelay(lagging, periods, nowNanos);
        boolean changed = false;
        for (int shard = 0; shard < shards.size(); shard++) {
            if (excused || through[shard] == newest) {
                spokeNanos[shard] = nowNanos;
            }
            turns[shard] = Masks.has(lagging, shard) ? turns[shard] : 0;
            long times = (long) periods * (1 + Math.min(turns[shard], MOST_EXTRA_PATIENCE));
            if (excused || !Masks.has(lagging, shard)) {
                keptUpNanos[shard] = nowNanos;
                if (!excused && detours[shard] != null && nowNanos - turnedNanos[shard] > DETOUR_NANOS) {
                    reset(shard, nowNanos);
                    changed = true;
                }
            } else if (nowNanos - keptUpNanos[shard] > times * PATIENCE_NANOS
                    || nowNanos - spokeNanos[shard] > times * SILENCE_NANOS) {
                turn(shard, nowNanos);
                turns[shard]++;
                changed = true;
            }
        }
        return changed;
    }

    /**
     * After a pause in the cuts or at a relay, one source is the first to be heard again, and the others seem to lag. To
     * ask their backups would only put more into the same queue.
     */
    private boolean isCommonDelay(long lagging, int periods, long nowNanos) {
        if (2 * Long.bitCount(lagging) <= Shards.COUNT) {
            mostKeptUpNanos = nowNanos;
            return false;
        }
        return nowNanos - mostKeptUpNanos < periods * COMMON_PATIENCE_NANOS;
    }

    /** Turns from a copy that has forgotten the changes needed. Returns false once all copies have said so. */
    boolean turnFromGone(int shard, long nowNanos) {
        turn(shard, nowNanos);
        return ++gone[shard] < shards.get(shard).getReplicasCount();
    }

    /** A new session starts these shards over, and they must not be left for the time that takes. */
    void onAsked(long asked, long nowNanos) {
        Masks.forEach(asked, shard -> waitAnew(shard, nowNanos));
    }

    void onProgress(int shard, long nowNanos) {
        spokeNanos[shard] = nowNanos;
        gone[shard] = 0;
    }

    /** Goes on to the shard's next copy. */
    void turn(int shard, long nowNanos) {
        List<String> replicas = shards.get(shard).getReplicasList();
        int present = replicas.indexOf(nodeOf(shard));
        detours[shard] = present < 0 ? null : replicas.get((present + 1) % replicas.size());
        turnedNanos[shard] = nowNanos;
        waitAnew(shard, nowNanos);
    }

    private void reset(int shard, long nowNanos) {
        detours[shard] = null;
        waitAnew(shard, nowNanos);
    }

    private void waitAnew(int shard, long nowNanos) {
        spokeNanos[shard] = nowNanos;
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
