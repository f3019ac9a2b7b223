package io.starling.cluster.ledger;

import io.starling.cluster.env.Env;
import io.starling.cluster.wire.Appends;
import io.starling.cluster.wire.BackupProgress;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.LogEntries;
import io.starling.cluster.wire.LogFact;
import io.starling.cluster.wire.ShardAppend;
import io.starling.cluster.wire.ShardProgress;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/**
 * A backup's side: logs the primaries' entries, and tells them how far it is. That only steers what they send. What
 * counts for a commit goes to the sequencer, after the sync.
 */
final class Follower {
    private static final int MOST_QUIET_TICKS = 5;

    private final Env env;
    private final Copies copies;
    private final SharedLog log;
    private final ImageFetcher images;
    private final Rounds rounds;
    private final BitSet gaps = new BitSet();
    private boolean progressDue;
    private int quietTicks;

    /** Changes when any copy gets on. */
    private long lastSum;

    Follower(Env env, Copies copies, SharedLog log, ImageFetcher images, Rounds rounds) {
        this.env = env;
        this.copies = copies;
        this.log = log;
        this.images = images;
        this.rounds = rounds;
    }

    void onAppends(Appends message) {
        long nowNanos = env.nanos();
        for (ShardAppend append : message.getShardsList()) {
            LogEntries entries = append.getEntries();
            Copy copy = copies.get(entries.getShard());
            if (copy == null || copy.primary || copy.epoch != entries.getEpoch()) {
                continue;
            }
            copy.onAppliedByAll(append.getAppliedByAll());
            append.getStepsList().forEach(copy.log::learn);
            if (append.getTooOld()) {
                if (entries.getAfter() == copy.applied()) {
                    images.want(copy, append.getImageBytes());
                }
            } else if (entries.getAfter() > copy.log.length()) {
                resume(copy);
            } else if (!log.isFull() && !copy.isFull() && copy.extend(entries, nowNanos)) {
                log.add(copy, LogFact.newBuilder().setEntries(entries));
            }
            rounds.onNews(copy);
        }
    }

    /** Asks the primary to go on from the end of this copy's log. */
    void resume(Copy copy) {
        gaps.set(copy.shard);
        progressDue = true;
    }

    /** An idle node repeats itself seldom. */
    void tick() {
        long sum = 0;
        for (Copy copy : copies) {
            sum += copy.log.length() + copy.applied();
            progressDue |= copy.lacksStep();
        }
        progressDue |= sum != lastSum || ++quietTicks >= MOST_QUIET_TICKS;
        lastSum = sum;
    }

    void flush() {
        if (!progressDue) {
            return;
        }
        Map<String, BackupProgress.Builder> byPrimary = new TreeMap<>();
        for (Copy copy : copies) {
            String primary = copy.placement.getPrimary().getNode();
            if (!primary.isEmpty() && !primary.equals(env.self().node()) && !copy.unlisted) {
                byPrimary
                        .computeIfAbsent(primary, node -> BackupProgress.newBuilder())
                        .addShards(ShardProgress.newBuilder()
                                .setShard(copy.shard)
                                .setEpoch(copy.epoch)
                                .setLength(copy.log.length())
                                .setApplied(copy.applied())
                                .setGap(gaps.get(copy.shard))
                                .setLacksStep(copy.lacksStep()));
            }
        }
        byPrimary.forEach((node, progress) ->
                Mail.toLedger(env, node, LedgerMessage.newBuilder().setProgress(progress)));
        gaps.clear();
        progressDue = false;
        quietTicks = 0;
    }
}
