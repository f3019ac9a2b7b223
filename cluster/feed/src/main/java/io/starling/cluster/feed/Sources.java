package io.starling.cluster.feed;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.env.Silences;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.FeedOffer;
import io.starling.cluster.wire.FeedProgress;
import io.starling.cluster.wire.Shard;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Chooses the node that a host reads each shard from. Lateness alone moves nothing: it makes the host probe another copy,
 * and the shard goes there only if the answer proves that copy better. The same answer brings it back to the first of its
 * copies. So a pause in the cuts, or a shortage that all share, turns nobody away, and a dead node is never tried.
 *
 * <p>While the cuts pause no copy is ahead, so the source is probed too, and is left if only the other copy answers. A
 * lost leader is thus replaced as a source during the election, when nobody has anything else to do.
 */
final class Sources {
    private static final long PATIENCE_NANOS = Silences.FEED_NANOS;

    /** All hosts of a late node turn at once. The more they are, the more that burdens the next one. */
    private static final long PATIENCE_NANOS_PER_HOST = MICROSECONDS.toNanos(400);

    /** Longer than an idle cluster takes between cuts, and short enough for results to stay fresh. */
    private static final long MOST_PATIENCE_NANOS = 3 * PATIENCE_NANOS;

    /** A shard counts as settled once it has been on time for so long, and only then goes back to its first copy. */
    private static final long SETTLED_NANOS = SECONDS.toNanos(4);

    /** A copy that is a little late itself most likely shares the full link, and would only send the same changes again. */
    private static final int LEAD_PER_LAG = 16;

    private static final int MOST_DOUBLINGS = 5;

    private final long[] through;
    private final Choice[] choices = new Choice[Shards.COUNT];
    private long newest;
    private long patienceNanos = PATIENCE_NANOS;

    /** The usual time between two snapshots. */
    private long gapNanos = MOST_PATIENCE_NANOS;

    private static final class Choice {
        List<String> copies = List.of();
        String node = "";
        /** Whether that is the first copy. Each turn asks, and the names would be as many misses of the cache. */
        boolean atFirst;

        /** A snapshot that is known to exist, and since when the host has waited for it. */
        long awaited;

        long awaitedNanos;
        long heardNanos;

        /** Whether the source itself owes the answer to a probe, and since when. */
        boolean asked;

        long askedNanos;

        /** When it was last overdue, and how often it has turned since it was settled. */
        long overdueNanos;

        int turns;

        /** The probes since it last moved on, and when the next one may go. */
        int probes;

        long probeNanos;

        /** When its first copy may next be asked whether it can take the shard back. */
        long returnNanos;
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
            if (!copies.equals(choice.copies)) {
                choice.probeNanos = nowNanos;
                choice.returnNanos = nowNanos;
            }
            choice.copies = copies;
            choice.atFirst = copies.indexOf(choice.node) == 0;
            if (!copies.contains(choice.node)) {
                move(choice, copies.isEmpty() ? "" : copies.get(0), nowNanos);
            }
        }
    }

    /** The source of these shards has sent something. */
    void onHeard(long shards, long nowNanos) {
        for (long rest = shards; rest != 0; rest &= rest - 1) {
            Choice choice = choices[Long.numberOfTrailingZeros(rest)];
            choice.heardNanos = nowNanos;
            choice.asked = false;
        }
    }

    /** These shards have been late through the host's own doing. */
    void excuse(long shards, long nowNanos) {
        Masks.forEach(shards, shard -> move(choices[shard], choices[shard].node, nowNanos));
    }

    /** Returns the shards about which each node should be probed now. */
    Map<String, Long> review(long nowNanos) {
        long before = newest;
        for (long snapshot : through) {
            newest = Math.max(newest, snapshot);
        }
        if (newest > before) {
            gapNanos += (Math.min(MOST_PATIENCE_NANOS, MICROSECONDS.toNanos(newest - before)) - gapNanos) / 4;
        }
        Map<String, Long> probes = Map.of();
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            Choice choice = choices[shard];
            if (through[shard] >= choice.awaited) {
                if (newest > choice.awaited) {
                    choice.probes = 0;
                    choice.probeNanos = nowNanos;
                }
                choice.awaited = newest;
                choice.awaitedNanos = nowNanos - choice.awaitedNanos > 0 ? nowNanos : choice.awaitedNanos;
            }
            String node = choice.copies.size() > 1 && nowNanos - choice.probeNanos >= 0 ? toProbe(shard, nowNanos) : "";
            if (!node.isEmpty()) {
                probes = probes.isEmpty() ? new TreeMap<>() : probes;
                probes.merge(node, Masks.of(shard), Masks::or);
                if (isQuiet(shard, nowNanos)) {
                    probes.merge(choice.node, Masks.of(shard), Masks::or);
                    choice.askedNanos = choice.asked ? choice.askedNanos : nowNanos;
                    choice.asked = true;
                }
            }
        }
        return probes;
    }

    /** Returns whether any shard has gone to that node. */
    boolean onOffer(String node, FeedOffer offer, long nowNanos) {
        boolean moved = false;
        for (FeedProgress reached : offer.getReachedList()) {
            newest = Math.max(newest, reached.getSnapshot());
            for (long rest = reached.getShards(); rest != 0; rest &= rest - 1) {
                int shard = Long.numberOfTrailingZeros(rest);
                Choice choice = choices[shard];
                choice.asked &= !node.equals(choice.node);
                if (!node.equals(choice.node)
                        && choice.copies.contains(node)
                        && isBetter(shard, node, reached.getSnapshot(), offer)) {
                    choice.turns += isOverdue(shard, offer.getProbeNanos()) ? 1 : 0;
                    // Its first changes will take as long as its answer has.
                    move(choice, node, nowNanos + (nowNanos - offer.getProbeNanos()));
                    moved = true;
                }
            }
        }
        return moved;
    }

    /** When to review again if nothing comes. While the feeds keep time, something always does. */
    long dueNanos(long nowNanos) {
        long unheardNanos = 0;
        for (Choice choice : choices) {
            unheardNanos = Math.max(unheardNanos, nowNanos - choice.heardNanos);
        }
        return nowNanos + (unheardNanos < quietNanos() ? quietNanos() - unheardNanos : reviewNanos());
    }

    /** The time between the first probes. */
    private long reviewNanos() {
        return patienceNanos / 2;
    }

    /** A source that has sent nothing for so long has left some snapshots out, unless the cuts pause. */
    private long quietNanos() {
        return Math.min(MOST_PATIENCE_NANOS, Math.max(patienceNanos, 3 * gapNanos));
    }

    Map<String, Long> shardsByNode() {
        Map<String, Long> masks = new TreeMap<>();
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            masks.merge(choices[shard].node, Masks.of(shard), Masks::or);
        }
        masks.remove("");
        return masks;
    }

    /** The other copies take turns. Returns "" for none. */
    private String toProbe(int shard, long nowNanos) {
        Choice choice = choices[shard];
        // If all sources are lost together, only another copy can show that the cuts go on.
        if (isOverdue(shard, nowNanos) || isQuiet(shard, nowNanos)) {
            List<String> others = choice.copies.stream()
                    .filter(node -> !node.equals(choice.node))
                    .toList();
            choice.overdueNanos = nowNanos;
            choice.probeNanos =
                    nowNanos + Math.min(MOST_PATIENCE_NANOS, reviewNanos() * (1 + choice.probes / others.size()));
            return others.get(choice.probes++ % others.size());
        }
        choice.turns = nowNanos - choice.overdueNanos > SETTLED_NANOS ? 0 : choice.turns;
        if (choice.turns > 0 || choice.atFirst || nowNanos - choice.returnNanos < 0) {
            return "";
        }
        choice.returnNanos = nowNanos + SETTLED_NANOS / 4;
        return choice.copies.get(0);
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

    private boolean isQuiet(int shard, long atNanos) {
        return through[shard] >= newest && atNanos - choices[shard].heardNanos >= quietNanos();
    }

    private boolean isSilent(Choice choice, long atNanos) {
        return atNanos - choice.heardNanos >= patienceNanos;
    }

    private boolean isBetter(int shard, String node, long reached, FeedOffer offer) {
        Choice choice = choices[shard];
        long lagMicros = newest - reached;
        if (isOverdue(shard, offer.getProbeNanos())) {
            boolean farAhead = !offer.getBusy() && reached - through[shard] > LEAD_PER_LAG * lagMicros;
            return reached >= choice.awaited && (farAhead || isSilent(choice, offer.getProbeNanos()));
        }
        if (choice.asked && offer.getProbeNanos() - choice.askedNanos >= reviewNanos()) {
            return !offer.getBusy() && reached > 0 && reached >= choice.awaited;
        }
        boolean onTime = !offer.getBusy() && reached > 0 && lagMicros <= NANOSECONDS.toMicros(patienceNanos / 2);
        return onTime && choice.turns == 0 && node.equals(choice.copies.get(0));
    }

    private static void move(Choice choice, String node, long fromNanos) {
        choice.node = node;
        choice.atFirst = choice.copies.indexOf(node) == 0;
        choice.awaitedNanos = fromNanos;
        choice.heardNanos = fromNanos;
        choice.probes = 0;
    }
}
