package io.starling.cluster.ledger;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.ledger.catalog.Catalog;
import io.starling.cluster.ledger.table.Table;
import io.starling.cluster.rows.DiskFormat;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.wire.CopyReport;
import io.starling.cluster.wire.CutMessage;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.LedgerReport;
import io.starling.cluster.wire.LogFact;
import io.starling.cluster.wire.Report;
import io.starling.cluster.wire.RescueMessage;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.SieveMessage;
import io.starling.cluster.wire.Step;
import io.starling.cluster.wire.View;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A ledger whose disk has been read: makes its copies follow the views and the steps, and drives its parts. */
final class OpenLedger {
    private static final Logger LOG = LoggerFactory.getLogger(Ledger.class);

    private static final long TICK_NANOS = MILLISECONDS.toNanos(100);
    /** Batches are parked once the backlog has this part of its largest size. */
    private static final int PARTS_BEFORE_PARKING = 8;

    /** A node that gets no view for this long is no longer a member. */
    private static final long LEFTOVER_NANOS = MILLISECONDS.toNanos(10_000);

    private final Env env;
    private final ShardCopies copies;
    private final StepBacklog backlog;
    private final long mostBacklogBytes;
    private final ShardWatcher watcher;
    private final DiskRoom diskRoom;
    private final RoomWatch roomWatch;
    private final SharedLog log;
    private final LoggedBatches logged;
    private final BatchIntake intake;
    private final Detours detours;
    private final CutterLink cutter;
    private final Stepper stepper;
    private final BatchGaps gaps;
    private final Parking parking;
    private final Laggards laggards;
    private final Checkpoints checkpoints;
    private final FileChecks fileChecks;
    private final ImageServer imageServer;
    private final ImageFetcher imageFetcher;
    private final Format1Copies format1;
    private final Salvage salvage;
    private final Handovers handovers;
    private final Reads reads;
    private final CopyChecks checks;
    private final FixVotes fixVotes = new FixVotes();
    private final FenceService fences;
    private final DoubleConsumer copiesGauge;
    private final DoubleConsumer tableBytesGauge;

    private long cluster;
    private List<Shard> shards = List.of();
    private boolean heardStep;
    private boolean ticking;
    /** Whether the backlog and the log may hold batches that no copy needs, and when the last such came or was left. */
    private boolean hasLeftovers;

    private long leftNanos;

    /** For how long every tick has found the disk too full for new batches. */
    private long fullNanos;

    OpenLedger(
            Env env,
            Env.Lane lane,
            LedgerRecovery recovery,
            FenceStore fenceStore,
            ShardWatcher watcher,
            long mostBacklogBytes) {
        this.env = env;
        this.watcher = watcher;
        this.mostBacklogBytes = mostBacklogBytes;
        copies = recovery.copies;
        backlog = recovery.backlog;
        logged = new LoggedBatches(env, lane, recovery.logged);
        diskRoom = fenceStore.room;
        roomWatch = new RoomWatch(env.meters(), diskRoom);
        diskRoom.reserveFor(copies, fenceStore);
        log = new SharedLog(env, copies, recovery.segments, logged, diskRoom, this::onSync);
        var hedges = new Hedges();
        intake = new BatchIntake(env, backlog, log, hedges, mostBacklogBytes);
        detours = new Detours(env);
        cutter = new CutterLink(env, copies, backlog);
        reads = new Reads(env, copies);
        checks = new CopyChecks(env, copies, new Disputes(env, lane, copies, recovery.disputed), this::replace);
        fences = new FenceService(env, lane, fenceStore, copies, backlog);
        stepper = new Stepper(env, copies, backlog, watcher, reads, checks, fences);
        gaps = new BatchGaps(env, copies, backlog, logged, hedges);
        parking = new Parking(copies, backlog, log, logged, mostBacklogBytes / PARTS_BEFORE_PARKING, stepper::onNews);
        laggards = new Laggards(copies, backlog);
        checkpoints = new Checkpoints(env, lane, copies, backlog, log, fenceStore);
        fileChecks = new FileChecks(env, lane, fenceStore, checkpoints, log);
        imageServer = new ImageServer(env, copies, checks);
        imageFetcher = new ImageFetcher(env, lane, copies, backlog, checkpoints, fences.catalogRepair, this::onOpened);
        format1 = new Format1Copies(lane, recovery.format1, copies, imageFetcher);
        salvage = new Salvage(env, lane, copies, backlog, checkpoints, fences);
        handovers = new Handovers(env, copies, fences, this::delete);
        copiesGauge = env.meters().gauge("ledger_copies", "Shards of which this node has a copy.");
        tableBytesGauge = env.meters().gauge("ledger_table_bytes", "The size of this node's tables.");
        copies.forEach(this::onOpened);
        keepTicking();
        report();
    }

    void onMessage(Address from, Envelope envelope) {
        LedgerMessage message = envelope.getLedger();
        switch (message.getOfCase()) {
            case BATCHES -> {
                detours.onBatches(from, message.getBatches());
                intake.onBatches(from, envelope);
                gaps.onBatches(from, message.getBatches());
                if (from.slot() == Address.LEDGER) {
                    message.getBatches().getBatchesList().forEach(laggards::onPulled);
                }
                stepper.onNews();
                keepLeftovers();
            }
            case PROBE -> intake.onProbe(from, message.getProbe());
            case WANTED -> gaps.onWanted(from, message.getWanted());
            case IMAGE_ASK -> imageServer.onAsk(from, message.getImageAsk());
            case IMAGE_CHUNK -> imageFetcher.onChunk(message.getImageChunk());
            case DIGEST -> checks.onDigest(from, message.getDigest());
            case COMPARISON_ASK -> checks.onAsk(message.getComparisonAsk());
            case HANDOVER_ASK -> handovers.onAsk(from, message.getHandoverAsk());
            case HANDOVER_RECEIPT -> {
                if (!salvage.isHeld()) {
                    handovers.onReceipt(from, message.getHandoverReceipt());
                }
            }
            case FENCES -> fences.onAsk(from, message.getFences());
            case FENCE_REPAIR -> fences.onRepair(from, message.getFenceRepair());
            case SPACES -> fences.spaces.onAsk(from, message.getSpaces().getAsk());
            case LOOKUP -> reads.onLookup(from, message.getLookup());
            case FOLLOW_ORDERS -> reads.follows.onOrders(from, message.getFollowOrders());
            case EXPORT_ASK -> reads.onExportAsk(from, message.getExportAsk());
            default -> {}
        }
    }

    void onSieve(Address from, SieveMessage question) {
        env.send(
                from,
                SieveAnswers.answer(question, copies, fences.spaces, env.level().current()));
    }

    void onRescue(RescueMessage ask) {
        salvage.onAsk(ask);
        stepper.onNews();
    }

    void onView(View view) {
        cluster = view.getCluster();
        shards = view.getShardsList();
        long founded = 0;
        for (int shard = 0; shard < shards.size(); shard++) {
            List<String> peers = peersOf(shard);
            ShardCopy copy = copies.any(shard);
            if (isListed(shard)) {
                founded |= copy == null ? Masks.of(shard) : 0;
                keep(copy == null ? openEmpty(shard) : copy, peers);
            } else if (!peers.isEmpty() && copy != null && !copy.former) {
                handOver(copy, copy.step, false);
            } else if (!peers.isEmpty()
                    && copy == null
                    && fences.store.events.log(shard).hasFiles()) {
                handOver(
                        openEmpty(shard),
                        Math.max(1, backlog.head().getNumber()),
                        false); // Its checkpoint is missing or damaged.
            }
            handovers.onKeepers(shard, peers);
        }
        if (founded != 0) {
            log.add(LogFact.newBuilder().setFounded(founded));
        }
        fences.reviewEvents();
        detours.onView(view);
        laggards.onView(view);
        fences.spaces.onView(view);
        format1.onView(view);
        report();
    }

    void onSteps(Address from, CutMessage message) {
        // While events wait for room no part of the log can go, so even steps would fill the disk in the end.
        if (message.getCluster() != cluster || (diskRoom.isUsedUp() && fences.store.lacksRoom())) {
            return;
        }
        long before = backlog.head().getNumber();
        for (Step step : message.getSteps().getStepsList()) {
            if (!DiskFormat.isKnown(step.getLevel())) {
                intake.turnAway(DiskFormat.mismatch(step));
            } else if (backlog.contradicts(step)) {
                Fork.stop(env.disk());
            } else if (backlog.add(step)) {
                log.add(LogFact.newBuilder().setStep(step));
                stepper.onNews();
            }
        }
        Step head = backlog.head();
        if (head.getNumber() > before) {
            heardStep = true;

            log.onHead(head);
            cutter.onHead(from, cluster, head.getNumber() > before + 1);
            copies.trim(backlog, mostBacklogBytes, log::holds);
            backlog.shedThrough(copies.needsAfter(), log::holds);
            logged.index.forgetThrough(backlog.base());
        } else if (message.getSteps().getStepsList().contains(head)) {
            // A cutter that waits for this disk makes no newer step.
            heardStep = true;
            cutter.onHead(from, cluster, false);
        }
    }

    /** Syncs first, since the next cut waits for that, and applies while the disk works. */
    void work() {
        log.flush();
        intake.chargeBacklog();
        parking.readAhead();
        if (!salvage.isFrozen() && stepper.work() && !intake.isStalled()) {
            gaps.review();
        }
    }

    private Runnable onSync() {
        List<Runnable> nowDurable = new ArrayList<>();
        for (ShardCopy copy : copies) {
            long step = copy.step;
            if (!copy.stranded) {
                nowDurable.add(() -> copy.stored = copy.stranded ? ShardCopy.NONE : Math.max(copy.stored, step));
            }
        }
        for (StoredBatch batch : backlog.undecided()) {
            long shards = batch.shards;
            nowDurable.add(() -> batch.synced = shards);
        }
        return () -> {
            nowDurable.forEach(Runnable::run);
            cutter.onSynced(log.isWanted() || intake.isGathering());
        };
    }

    /** The copy is new to this process, or has a new table. */
    private void onOpened(ShardCopy copy) {
        copy.idleTicks = 0;
        copy.table.reach(copy.snapshot, null); // Marks may have expired in steps that brought this shard no rows.
        fences.onOpened(copy);
        watcher.opened(copy.shard, copy.table, copy.snapshot);
        stepper.onNews();
        keepTicking();
    }

    private boolean isListed(int shard) {
        return shards.get(shard).getReplicasList().contains(env.self().node());
    }

    private List<String> peersOf(int shard) {
        return shards.get(shard).getReplicasList().stream()
                .filter(node -> !node.equals(env.self().node()))
                .toList();
    }

    private void keep(ShardCopy copy, List<String> peers) {
        if (handovers.cancel(copy.shard)) {
            copy.former = false;
            onOpened(copy);
        }
        copy.peers = copy.former ? List.of() : peers;
    }

    private void handOver(ShardCopy copy, long step, boolean wrong) {
        copy.former = true;
        copy.peers = List.of();
        copy.strand();
        watcher.closed(copy.shard);
        fences.store.events.log(copy.shard).sync();
        handovers.begin(copy.shard, step, wrong);
    }

    /** Not even a recovery may use the wrong table, but older events may be on this disk alone. */
    private void replace(ShardCopy wrong) {
        watcher.closed(wrong.shard);
        handOver(openEmpty(wrong.shard), Math.min(wrong.step, Math.max(1, backlog.stored())), true);
        handovers.onKeepers(wrong.shard, wrong.peers);
        fences.catalogRepair.distrust();
    }

    private void delete(int shard) {
        LOG.debug("Shard {} is safe with {}, so this copy is deleted.", shard, peersOf(shard));
        copies.set(shard, null);
        checkpoints.delete(shard);
        checks.onDeleted(shard);
        fences.store.events.log(shard).clear();
        keepLeftovers();
        if (isListed(shard)) {
            // Only an image may follow a wrong copy, since this node's log may be what made it so.
            ShardCopy empty = openEmpty(shard);
            empty.peers = peersOf(shard);
            empty.strand();
        }
    }

    private ShardCopy openEmpty(int shard) {
        var copy = new ShardCopy(shard, new Table(shard, env.random().nextLong()), 0, 0);
        copies.set(shard, copy);
        onOpened(copy);
        return copy;
    }

    private void keepLeftovers() {
        hasLeftovers = true;
        leftNanos = env.nanos();
        keepTicking();
    }

    /** A batch may come before the view that gives this node its shard, and the node vouches for it all the same. */
    private void dropLeftovers() {
        if (hasLeftovers && copies.count() == 0 && env.nanos() - leftNanos > LEFTOVER_NANOS) {
            hasLeftovers = false;
            backlog.clear();
            fences.store.replace(new Catalog());
            checkpoints.deleteLogThrough(Long.MAX_VALUE);
        }
    }

    /** In a large cluster most nodes have no copy, and should sleep. */
    private void keepTicking() {
        if (!ticking) {
            ticking = true;
            env.schedule(TICK_NANOS, this::tick);
        }
    }

    private void tick() {
        ticking = false;
        if (salvage.isHeld()) {
            return;
        }
        dropLeftovers();
        // Before its first view it goes on reporting, since the agent may not have been running yet.
        if (copies.count() > 0 || hasLeftovers || log.isSyncing() || fullNanos > 0 || !log.fits(0) || cluster == 0) {
            keepTicking();
        }
        laggards.tick();
        parking.tick();
        diskRoom.reserveFor(copies, fences.store);
        log.tick();
        fullNanos = log.fits(0) && !fences.store.lacksRoom() ? 0 : fullNanos + TICK_NANOS;
        roomWatch.tick(fullNanos);
        fences.tick();
        handovers.tick();
        cutter.tick();
        checkpoints.tick();
        fileChecks.tick();
        imageServer.tick();
        imageFetcher.tick();
        reads.tick();
        fixVotes.tick(copies, backlog.head());
        checks.tick(backlog.head().getSnapshot());
        report();
    }

    /** On a quiet cluster, a copy may be only a few steps behind what its peers have already dropped. */
    private boolean canCatchUp(ShardCopy copy) {
        return copy.step >= backlog.head().getKept() || backlog.ready(copy.step + 1, copy.shard) != null;
    }

    private void report() {
        var report = LedgerReport.newBuilder()
                .setBusy(env.busy())
                .setSyncNanos(copies.count() > 0 || log.isSyncing() ? log.syncNanos() : 0)
                .setDiskSaturated(log.isSaturated())
                .setFullNanos(fullNanos)
                .setFixVotes(fixVotes.sum())
                .setNewestStep(backlog.head().getNumber())
                .setNewestSnapshot(backlog.head().getSnapshot());
        for (ShardCopy copy : copies) {
            if (copy.step > report.getNewestStep()) {
                report.setNewestStep(copy.step).setNewestSnapshot(copy.snapshot);
            }
            if (copy.former) {
                continue;
            }
            var state = CopyReport.newBuilder()
                    .setShard(copy.shard)
                    .setStep(copy.step)
                    .setStuck(Laggards.isStuck(copy))
                    .setUnconfirmed(!copy.table.clonedFrom.isEmpty())
                    .setSize(copy.table.size())
                    .setIds(copy.table.ids());
            if (heardStep && canCatchUp(copy)) {
                state.setBehind(Math.max(0, backlog.head().getNumber() - copy.step));
            }
            report.addCopies(state);
        }
        checks.describe(report);
        fences.describe(report);
        copiesGauge.accept(copies.count());
        tableBytesGauge.accept((double) copies.tableBytes());
        env.send(
                new Address(env.self().node(), Address.AGENT),
                Envelope.newBuilder()
                        .setReport(Report.newBuilder().setLedger(report))
                        .build());
    }
}
