package io.starling.cluster.ledger;

import io.starling.cluster.env.Env;
import io.starling.cluster.env.Shards;
import io.starling.cluster.wire.Appends;
import io.starling.cluster.wire.BackupProgress;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.LogEntries;
import io.starling.cluster.wire.ShardAppend;
import io.starling.cluster.wire.ShardProgress;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** A primary's side towards its backups: streams the entries, and sends again what went missing. */
final class Shipper {
    /** What one backup may have of one shard without having confirmed it. */
    private static final long WINDOW_BYTES = 2 << 20;

    private static final long RUN_BYTES = 256 << 10;
    private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    // Entries that wait for a dead backup would lengthen every collection, just when the others have its work to do.
    private static final long GONE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int TABLE_BYTES_PER_BYTE_KEPT = 8;

    private final Env env;
    private final Copies copies;
    private final ImageServer images;
    private final Pacer pacer;
    private final long[] leastApplied = new long[Shards.COUNT];

    /** By node, and then by shard. */
    private Map<String, Map<Integer, Backup>> backups = Map.of();

    private boolean wanted;

    private static final class Backup {
        final Copy copy;
        final long epoch;
        long sent;
        long confirmed;
        long applied;

        /** Since when the oldest unconfirmed entry has waited. */
        long waitingNanos;

        long heardNanos;
        long rewoundTo = -1;
        boolean lacksStep;
        boolean heard;

        Backup(Copy copy, long nowNanos) {
            this.copy = copy;
            this.epoch = copy.epoch;
            this.sent = copy.log.length();
            this.confirmed = sent;
            this.waitingNanos = nowNanos;
            this.heardNanos = nowNanos;
        }

        boolean isGone(long nowNanos) {
            return nowNanos - heardNanos >= GONE_NANOS;
        }
    }

    Shipper(Env env, Copies copies, ImageServer images) {
        this.env = env;
        this.copies = copies;
        this.images = images;
        this.pacer = new Pacer(env, Pacer.Stage.SHIP);
    }

    /** Follows a change of the copies' placements. */
    void onView() {
        Map<String, Map<Integer, Backup>> before = backups;
        backups = new TreeMap<>();
        for (Copy copy : copies) {
            for (String node : copy.placement.getReplicasList()) {
                if (copy.primary && !node.equals(env.self().node())) {
                    Backup known = before.getOrDefault(node, Map.of()).get(copy.shard);
                    backups.computeIfAbsent(node, key -> new TreeMap<>())
                            .put(
                                    copy.shard,
                                    known != null && known.epoch == copy.epoch ? known : new Backup(copy, env.nanos()));
                }
            }
        }
    }

    void onProgress(String node, BackupProgress message) {
        Map<Integer, Backup> ofNode = backups.getOrDefault(node, Map.of());
        long nowNanos = env.nanos();
        for (ShardProgress progress : message.getShardsList()) {
            Backup backup = ofNode.get(progress.getShard());
            long length = progress.getLength();
            if (backup == null
                    || backup.epoch != progress.getEpoch()
                    || length < 0
                    || length > backup.copy.log.length()) {
                continue;
            }
            if (length != backup.confirmed) {
                backup.waitingNanos = nowNanos;
            }
            // Each entry that was on its way behind a lost one reports the same gap.
            boolean newGap = progress.getGap() && length != backup.rewoundTo;
            if (length >= backup.sent) {
                backup.sent = length;
            } else if (newGap || nowNanos - backup.waitingNanos > STALL_NANOS) {
                backup.sent = length;
                backup.rewoundTo = length;
            }
            backup.confirmed = length;
            backup.applied = progress.getApplied();
            backup.lacksStep = progress.getLacksStep();
            backup.heard = true;
            backup.heardNanos = nowNanos;
            wanted = true;
        }
        release();
    }

    /** Lets go of the entries that no backup needs. The sooner that is, the fewer of them a collection has to copy. */
    void release() {
        long nowNanos = env.nanos();
        Arrays.fill(leastApplied, Long.MAX_VALUE);
        for (Map<Integer, Backup> ofNode : backups.values()) {
            for (Backup backup : ofNode.values()) {
                if (backup.isGone(nowNanos) && backup.confirmed < backup.copy.log.base()) {
                    backup.sent = backup.confirmed; // It will need an image, so more entries are of no use to it.
                }
                int shard = backup.copy.shard;
                leastApplied[shard] = Math.min(leastApplied[shard], needless(backup, nowNanos));
            }
        }
        for (Copy copy : copies) {
            if (copy.primary) {
                copy.onAppliedByAll(Math.min(copy.applied(), leastApplied[copy.shard]));
            }
        }
    }

    /** Up to which number no entry is kept for this backup. */
    private long needless(Backup backup, long nowNanos) {
        Copy copy = backup.copy;
        if (backup.sent < copy.log.base() && !images.isServing(copy.shard, nowNanos)) {
            return copy.applied(); // The image that it waits for will have these.
        }
        if (!backup.isGone(nowNanos)) {
            return backup.applied;
        }
        long keptBytes = Math.max(ShardLog.LEAST_KEPT_BYTES, copy.table.bytes() / TABLE_BYTES_PER_BYTE_KEPT);
        return Math.max(backup.applied, copy.log.lastOld(copy.applied(), Long.MIN_VALUE, keptBytes));
    }

    /** There may be new entries. */
    void wake() {
        wanted = true;
    }

    void flush() {
        if (!wanted || !pacer.isDue()) {
            return;
        }
        wanted = false;
        long bytes = 0;
        for (var ofNode : backups.entrySet()) {
            bytes += ship(ofNode.getKey(), ofNode.getValue().values());
        }
        if (bytes > 0) {
            pacer.onDone(bytes);
        }
    }

    private long ship(String node, Iterable<Backup> ofNode) {
        var bundle = Appends.newBuilder();
        long bytes = 0;
        long sentBytes = 0;
        for (Backup backup : ofNode) {
            while (backup.heard || mayShip(backup)) {
                bytes += ship(backup, bundle);
                if (bytes - sentBytes >= Mail.ENOUGH_BYTES) {
                    send(node, bundle);
                    sentBytes = bytes;
                }
            }
        }
        send(node, bundle);
        return bytes;
    }

    private static boolean mayShip(Backup backup) {
        ShardLog log = backup.copy.log;
        return backup.sent < log.length()
                && backup.sent >= log.base()
                && log.bytes(backup.confirmed, backup.sent) < WINDOW_BYTES;
    }

    /** Adds what the backup needs next, if anything, and returns its size. */
    private long ship(Backup backup, Appends.Builder bundle) {
        Copy copy = backup.copy;
        boolean answering = backup.heard;
        boolean lacksStep = answering && backup.lacksStep && backup.applied < copy.applied();
        backup.heard = false;
        var append = ShardAppend.newBuilder().setAppliedByAll(copy.appliedByAll);
        if (backup.sent < copy.log.base() || (lacksStep && copy.log.stepFrom(backup.applied) == null)) {
            // The backup's own count lets it tell whether this advice is still current when it arrives.
            bundle.addShards(append.setTooOld(true)
                    .setImageBytes(copy.table.bytes())
                    .setEntries(LogEntries.newBuilder()
                            .setShard(copy.shard)
                            .setEpoch(copy.epoch)
                            .setAfter(backup.applied)));
            return 0;
        }
        if (!lacksStep && !mayShip(backup)) {
            return 0;
        }
        if (lacksStep) {
            append.addAllSteps(copy.log.stepsFrom(backup.applied));
        }
        long after = backup.sent;
        if (after == backup.confirmed) {
            backup.waitingNanos = env.nanos();
        }
        LogEntries run = copy.entries(after, mayShip(backup) ? RUN_BYTES : 0);
        backup.sent += run.getEntriesCount();
        bundle.addShards(append.setEntries(run));
        return copy.log.bytes(after, backup.sent);
    }

    private void send(String node, Appends.Builder bundle) {
        if (bundle.getShardsCount() > 0) {
            Mail.toLedger(env, node, LedgerMessage.newBuilder().setAppends(bundle));
            bundle.clear();
        }
    }
}
