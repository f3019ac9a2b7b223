package io.starling.cluster.ledger;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.ledger.table.Table;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.EpochAdopted;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.LedgerReport;
import io.starling.cluster.wire.LogFact;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Report;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.View;
import io.starling.model.Invariant;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A ledger whose disk has been read: makes its copies follow the views and the cuts, and drives its parts. */
final class OpenLedger {
    private static final Logger LOG = LoggerFactory.getLogger(Ledger.class);
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int TICKS_PER_GAUGE = 10;

    /** In a large cluster most nodes have no copy, and should sleep. */
    private static final long EMPTY_TICK_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** An old primary gets this long to answer for its last entries before its copy is deleted. */
    private static final long UNLISTED_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    // Applied entries wait for a late backup for this long, unless an image would be smaller.
    private static final long KEPT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long KEPT_BYTES_BEHIND_IMAGE = 64 << 20;

    private final Env env;
    private final Peer self;
    private final Copies copies;
    private final ShardWatcher watcher;
    private final SharedLog log;
    private final Checkpoints checkpoints;
    private final Intake intake;
    private final Shipper shipper;
    private final Follower follower;
    private final ImageServer imageServer;
    private final ImageFetcher imageFetcher;
    private final Reads reads;
    private final Rounds rounds;
    private final DoubleConsumer copiesGauge;
    private final DoubleConsumer tableBytesGauge;
    private long viewVersion;
    private long newestSnapshot;
    private long reportedNanos;
    private long ticks;

    OpenLedger(Env env, Env.Lane lane, Recovery recovery, ShardWatcher watcher) {
        this.env = env;
        this.watcher = watcher;
        self = Peer.newBuilder()
                .setNode(env.self().node())
                .setIncarnation(env.incarnation())
                .build();
        copies = recovery.copies;
        log = new SharedLog(env, copies, recovery.segments, this::report);
        checkpoints = new Checkpoints(env, lane, copies, log);
        intake = new Intake(env, copies, log);
        imageServer = new ImageServer(env, copies);
        shipper = new Shipper(env, copies, imageServer);
        imageFetcher = new ImageFetcher(env, lane, copies, checkpoints, this::onInstalled);
        reads = new Reads(env, copies);
        rounds = new Rounds(env, copies, log, intake, reads, watcher);
        follower = new Follower(env, copies, log, imageFetcher, rounds);
        copiesGauge = env.meters().gauge("ledger_copies", "Shards of which this node has a copy.");
        tableBytesGauge = env.meters().gauge("ledger_table_bytes", "The size of this node's tables.");
        for (Copy copy : copies) {
            watcher.opened(copy.shard, copy.table, copy.reached);
        }
        report();
        tickIn(TICK_NANOS);
    }

    void onMessage(Address from, LedgerMessage message) {
        switch (message.getOfCase()) {
            case WRITES -> {
                intake.onBatches(from, message.getWrites(), newestSnapshot);
                shipper.wake();
            }
            case APPENDS -> follower.onAppends(message.getAppends());
            case PROGRESS -> shipper.onProgress(from.node(), message.getProgress());
            case IMAGE_ASK -> imageServer.onAsk(from, message.getImageAsk());
            case IMAGE_CHUNK -> imageFetcher.onChunk(message.getImageChunk());
            case LOOKUP -> reads.onLookup(from, message.getLookup());
            case EXPORT_ASK -> reads.onExportAsk(from, message.getExportAsk());
            default -> {}
        }
    }

    void onView(View view) {
        for (int shard = 0; shard < view.getShardsCount(); shard++) {
            Shard placement = view.getShards(shard);
            boolean listed = placement.getReplicasList().contains(self.getNode());
            Copy copy = copies.get(shard);
            if (copy == null && listed) {
                if (copies.count() == 0) {
                    tickIn(TICK_NANOS);
                }
                copy = new Copy(shard, new Table(shard, env.random().nextLong()));
                copies.set(shard, copy);
                watcher.opened(shard, copy.table, 0);
                log.refresh();
            }
            // A restarted node's first view can be older than one that it followed before.
            if (copy != null && placement.getEpoch() >= copy.epoch) {
                follow(copy, placement, listed);
            }
        }
        intake.onView(view);
        shipper.onView();
        viewVersion = view.getVersion();
        report();
    }

    void onCut(Cut cut) {
        newestSnapshot = cut.getSnapshot();
        for (Copy copy : copies) {
            if (copy.shard < cut.getShardsCount()) {
                copy.onCut(cut.getSnapshot(), cut.getShards(copy.shard));
            }
        }
        rounds.onCut();
    }

    /** Sends and syncs first, since the next cut waits for that, and applies while the disk works. */
    void work() {
        shipper.flush();
        log.flush();
        rounds.work();
        if (!rounds.isPrimaryNext()) {
            intake.flush();
        }
        follower.flush();
    }

    private void follow(Copy copy, Shard placement, boolean listed) {
        if (placement.getEpoch() > copy.epoch) {
            adopt(copy, placement);
        }
        boolean named = placement.getPrimary().equals(self);
        Invariant.check(
                !named || copy.log.length() >= placement.getStart(),
                "Shard %d: named primary from entry %d, but has only %d",
                copy.shard,
                placement.getStart(),
                copy.log.length());
        boolean unlisted = !listed && placement.hasPrimary();
        if (unlisted && !copy.unlisted) {
            copy.unlistedNanos = env.nanos();
        }
        copy.unlisted = unlisted;
        copy.placement = placement;
        copy.primary = named;
    }

    private void adopt(Copy copy, Shard placement) {
        boolean valid = copy.epoch >= placement.getStartEpoch();
        long keep = valid ? Math.min(copy.log.length(), placement.getStart()) : copy.applied();
        Invariant.check(
                copy.applied() <= placement.getStart(),
                "Shard %d has applied %d entries here, but the cluster says that only %d were committed before epoch %d."
                        + " The voters' disks may have been rolled back. Keep this node's data.",
                copy.shard,
                copy.applied(),
                placement.getStart(),
                placement.getEpoch());
        if (valid) {
            intake.onVoid(copy.shard, keep);
        } else {
            intake.forget(copy.shard);
        }
        var adopted = EpochAdopted.newBuilder()
                .setShard(copy.shard)
                .setFromEpoch(copy.epoch)
                .setEpoch(placement.getEpoch())
                .setKeep(keep);
        copy.adopt(placement.getEpoch(), keep);
        log.add(copy, LogFact.newBuilder().setAdopted(adopted));
        follower.resume(copy);
    }

    private void onInstalled(Copy copy) {
        intake.forget(copy.shard);
        watcher.opened(copy.shard, copy.table, copy.reached);
        follower.resume(copy);
        log.refresh();
        rounds.onNews(copy);
    }

    /** Replaces the tick that was due. */
    private void tickIn(long delayNanos) {
        long own = ++ticks;
        env.schedule(delayNanos, () -> {
            if (own == ticks) {
                tick();
            }
        });
    }

    private void tick() {
        tickIn(copies.count() == 0 ? EMPTY_TICK_NANOS : TICK_NANOS);
        long nowNanos = env.nanos();
        shipper.release();
        for (Copy copy : copies) {
            if (copy.unlisted && nowNanos - copy.unlistedNanos > UNLISTED_NANOS) {
                delete(copy);
            } else {
                trim(copy, nowNanos);
            }
        }
        log.hurry();
        follower.tick();
        checkpoints.tick();
        imageServer.tick();
        imageFetcher.tick();
        reads.tick();
        if (nowNanos - reportedNanos >= TICK_NANOS * 3 / 2) {
            report();
        }
        if (ticks % TICKS_PER_GAUGE == 0 || copies.count() == 0) {
            copiesGauge.accept(copies.count());
            tableBytesGauge.accept((double) copies.tableBytes());
        }
    }

    private void trim(Copy copy, long nowNanos) {
        if (imageServer.isServing(copy.shard, nowNanos)) {
            copy.log.dropOld(copy.applied(), Long.MIN_VALUE, KEPT_BYTES_BEHIND_IMAGE);
        } else {
            copy.log.dropOld(
                    copy.applied(), nowNanos - KEPT_NANOS, Math.max(ShardLog.LEAST_KEPT_BYTES, copy.table.bytes()));
        }
    }

    private void delete(Copy copy) {
        LOG.info("Shard {} has moved to {}, so this copy is deleted.", copy.shard, copy.placement.getReplicasList());
        copies.set(copy.shard, null);
        intake.forget(copy.shard);
        watcher.closed(copy.shard);
        checkpoints.delete(copy.shard);
    }

    private void report() {
        reportedNanos = env.nanos();
        var report = LedgerReport.newBuilder().setView(viewVersion).setBusy(env.busy());
        for (Copy copy : copies) {
            boolean appending = copy.primary && copy.durable.getEpoch() == copy.epoch;
            report.addCopies(copy.durable.toBuilder()
                    .setAppended(appending ? copy.log.length() : 0)
                    .setSize(copy.table.size())
                    .setIds(copy.table.ids()));
        }
        env.send(
                new Address(self.getNode(), Address.AGENT),
                Envelope.newBuilder()
                        .setReport(Report.newBuilder().setLedger(report))
                        .build());
    }
}
