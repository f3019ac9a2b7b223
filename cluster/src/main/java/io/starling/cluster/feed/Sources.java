package io.starling.cluster.feed;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.Shard;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Chooses the node that a host reads each shard from. A shard that is overdue goes to its next copy at once, and back to its first once it has settled.
 */
final class Sources {
    private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(60);

    /** All hosts of a late node turn at once. The more they are, the more that burdens the next one. */
    private static final long PATIENCE_NANOS_PER_HOST = MICROSECONDS.toNanos(400);

    /** Longer than an idle cluster takes between cuts, and short enough for results to stay fresh. */
    private static final long MOST_PATIENCE_NANOS = 3 * PATIENCE_NANOS;

    /** A shard counts as settled once it has been on time for so long, and only then goes back to its first copy. */
    private static final long SETTLED_NANOS = SECONDS.toNanos(4);

    private static final int MOST_DOUBLINGS = 5;

    private final long[] through;
    private final Choice[] choices = new Choice[Shards.COUNT];
    private long newest;
    private long patienceNanos = PATIENCE_NANOS;

    private static final class Choice {
        List<String> copies = List.of();
        String node = "";

        /** A snapshot that is known to exist, and since when the host has waited for it. */
        long awaited;

        long awaitedNanos;
        long heardNanos;

        /** When it was last overdue, and how often it has turned since it was settled. */
        long overdueNanos;

        int turns;
    }

    /** @param through by shard, the snapshot up to which the host has the changes. The caller keeps it up to date. */
    Sources(long[] through) {
        this.through = through;
        Arrays.setAll(choices, shard -> new Choice());
    }

    /** Takes how many hosts a source feeds. */
    void onCrowd(int hosts) {
        patienceNanos = Math.min(MOST_PATIENCE_NANOS, PATIENCE_NANOS + PATIENCE_NANOS_PER_HOST * (hosts - 1));
    }

    void onShards(List<Shard> shards, long nowNanos) {
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            Choice choice = choices[shard];
            List<String> copies = shard < shards.size() ? shards.get(shard).getReplicasList() : List.of();

            choice.copies = copies;
            if (!copies.contains(choice.node)) {
                move(choice, copies.isEmpty() ? "" : copies.get(0), nowNanos);
            }
        }
    }

    /** The source of these shards has sent something. */
    void onHeard(long shards, long nowNanos) {
        for (long rest = shards; rest != 0; rest &= rest - 1) {
            choices[Long.numberOfTrailingZeros(rest)].heardNanos = nowNanos;
        }
    }

    /** These shards have been late through the host's own doing. */
    void excuse(long shards, long nowNanos) {
        Masks.forEach(shards, shard -> move(choices[shard], choices[shard].node, nowNanos));
    }

    /** Returns whether any shard has moved. */
    boolean review(long nowNanos) {
        for (long snapshot : through) {
            newest = Math.max(newest, snapshot);
        }
        boolean moved = false;
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            Choice choice = choices[shard];
            if (through[shard] >= choice.awaited) {
                choice.awaited = newest;
                choice.awaitedNanos = nowNanos;
            }
            if (choice.copies.size() < 2) {
                continue;
            }
            int place = choice.copies.indexOf(choice.node);
            choice.turns = nowNanos - choice.overdueNanos > SETTLED_NANOS ? 0 : choice.turns;
            if (isOverdue(shard, nowNanos) || nowNanos - choice.heardNanos > MOST_PATIENCE_NANOS + PATIENCE_NANOS) {
                choice.overdueNanos = nowNanos;
                choice.turns++;
                move(choice, choice.copies.get((place + 1) % choice.copies.size()), nowNanos);
                moved = true;
            } else if (choice.turns == 0 && place != 0) {
                move(choice, choice.copies.get(0), nowNanos);
                moved = true;
            }
        }
        return moved;
    }

    Map<String, Long> shardsByNode() {
        Map<String, Long> masks = new TreeMap<>();
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            masks.merge(choices[shard].node, Masks.of(shard), Masks::or);
        }
        masks.remove("");
        return masks;
    }

    /**
     * To leave a source that still sends has some changes sent twice, so each such turn takes twice the lateness of the one
     * before. A silent source has nothing under way that is worth waiting for.
     */
    private boolean isOverdue(int shard, long atNanos) {
        Choice choice = choices[shard];
        int doublings = isSilent(choice, atNanos) ? 0 : Math.min(MOST_DOUBLINGS, choice.turns);
        return through[shard] < choice.awaited && atNanos - choice.awaitedNanos >= patienceNanos << doublings;
    }

    private boolean isSilent(Choice choice, long atNanos) {
        return atNanos - choice.heardNanos >= patienceNanos;
    }

    private static void move(Choice choice, String node, long fromNanos) {
        choice.node = node;
        choice.awaitedNanos = fromNanos;
        choice.heardNanos = fromNanos;
    }
}
