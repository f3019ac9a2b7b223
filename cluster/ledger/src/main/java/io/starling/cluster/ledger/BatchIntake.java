package io.starling.cluster.ledger;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Timer;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.rows.DiskFormat;
import io.starling.cluster.wire.BatchProbe;
import io.starling.cluster.wire.BatchReceipt;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.LogFact;
import io.starling.cluster.wire.WriteBatch;
import io.starling.cluster.wire.WriteBatches;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.objects.Object2LongArrayMap;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import org.slf4j.LoggerFactory;

/** Puts arriving batches into the backlog and the log, and decides when to sync. */
final class BatchIntake {
    /** Gateways send at about the same moment, so one sync can take all their batches if it waits this long. */
    private static final long GATHER_NANOS = MILLISECONDS.toNanos(2);

    private static final long MOST_WAITING_BYTES = 32 << 20;
    private static final int MOST_PROBED = 1024;

    /** While the node is short, the backlog is full at this part of its size. */
    private static final int PARTS_WHILE_SHORT = 4;

    private final Env env;
    private final StepBacklog backlog;
    private final SharedLog log;
    private final Hedges hedges;
    private final long mostBytes;

    /** When each gateway that is sending has said that its next batch will come. */
    private final Object2LongMap<String> dueNanos = new Object2LongArrayMap<>();

    private final Timer gathering;
    private long chargedBytes;
    private boolean hasTurnedAway;

    BatchIntake(Env env, StepBacklog backlog, SharedLog log, Hedges hedges, long mostBytes) {
        this.hedges = hedges;
        this.env = env;
        this.backlog = backlog;
        this.log = log;
        this.mostBytes = mostBytes;
        gathering = new Timer(env, log::want);
        backlog.onDropped(this::recycle);
    }

    /** Whether batches wait a moment for their sync, since more are due. */
    boolean isGathering() {
        return gathering.isSet();
    }

    boolean isFull() {
        chargeBacklog();
        return backlog.bytes() > (env.room().isShort() ? mostBytes / PARTS_WHILE_SHORT : mostBytes);
    }

    /** Brings the node's account up to date. */
    void chargeBacklog() {
        env.room().charge(backlog.bytes() - chargedBytes);
        chargedBytes = backlog.bytes();
    }

    /** Its disk is so full, or so far behind, that it takes no batch at all. Its copies then catch up like any that were away. */
    boolean isStalled() {
        return log.waitingBytes() > mostBytes || !log.fitsCommitted(0);
    }

    /** A node that is full takes only committed batches, without which its copies could never make room. */
    void onBatches(Address from, Envelope envelope) {
        WriteBatches message = envelope.getLedger().getBatches();
        boolean direct = from.slot() == Address.WRITES;
        if (direct && message.getNextInNanos() > 0) {
            dueNanos.put(from.node(), env.nanos() + message.getNextInNanos());
        } else if (direct) {
            dueNanos.removeLong(from.node());
        }
        if (message.getBatchesCount() == 0 && gathering.isSet()) {
            gather();
        }
        for (WriteBatch part : message.getBatchesList()) {
            if (!DiskFormat.isKnown(part.getFormat())) {
                turnAway(DiskFormat.mismatch(part));
                continue;
            }
            boolean decided =
                    StepBacklog.isDecided(part.getWriter(), part.getOpened(), part.getNumber(), backlog.head());
            if (decided ? isStalled() : !hasRoom(part)) {
                continue;
            }
            StoredBatch batch = backlog.add(part);
            hedges.onBatch(part.getSerializedSize(), batch != null);
            if (batch == null) {
                continue;
            }
            log.add(LogFact.newBuilder().setBatch(part));
            batch.loggedBy = log.nextSync();
            if (direct && batch.message == null && message.getBatchesCount() == 1) {
                batch.message = envelope;
            }
            if (!decided) {
                gather();
            } else if (log.waitingBytes() > mostBytes / 4) {
                log.want();
            }
        }
        if (direct && !wantsMore()) {
            answer(from, BatchReceipt.newBuilder());
        }
    }

    void onProbe(Address from, BatchProbe probe) {
        var receipt = BatchReceipt.newBuilder().setProbe(probe.getNumber()).setWriter(probe.getWriter());
        for (int i = 0; i < Math.min(MOST_PROBED, probe.getCount()); i++) {
            long number = probe.getFirst() + i;
            StoredBatch batch = backlog.batch(probe.getWriter(), number);
            if (!probe.getUnsentList().contains(number)
                    && (batch == null || (probe.getShards() & ~batch.shards) != 0)) {
                receipt.addLacks(number);
            }
        }
        answer(from, receipt);
    }

    private void answer(Address gateway, BatchReceipt.Builder receipt) {
        send(env, gateway, receipt.setFull(!wantsMore()));
    }

    /** For a ledger that still reads its disk. Batches would cross the links in vain, while the others do its work too. */
    static void answerNoRoom(Env env, Address gateway) {
        send(env, gateway, BatchReceipt.newBuilder().setFull(true));
    }

    private static void send(Env env, Address gateway, BatchReceipt.Builder receipt) {
        var message = LedgerMessage.newBuilder().setReceipt(receipt);
        env.send(gateway, Envelope.newBuilder().setLedger(message).build(), Traffic.URGENT);
    }

    private boolean hasRoom(WriteBatch part) {
        return log.fits(0)
                && log.fitsCommitted(part.getSerializedSize())
                && !isFull()
                && log.waitingBytes() <= mostWaitingBytes();
    }

    /** The other half of the disk's queue is for what is on its way. */
    private boolean wantsMore() {
        return log.fits(0) && !isFull() && log.waitingBytes() <= mostWaitingBytes() / 2;
    }

    private long mostWaitingBytes() {
        return Math.min(MOST_WAITING_BYTES, mostBytes / 2);
    }

    /** The node neither stores nor vouches for a batch or step that it does not know. If others commit it, this node's copies stop before it. */
    void turnAway(String mismatch) {
        if (!hasTurnedAway) {
            hasTurnedAway = true;
            LoggerFactory.getLogger(BatchIntake.class).error("{}", mismatch);
        }
    }

    private void gather() {
        long now = env.nanos();
        dueNanos.values().removeIf((long nanos) -> now - nanos > GATHER_NANOS);
        boolean more = false;
        for (LongIterator all = dueNanos.values().iterator(); all.hasNext(); ) {
            more |= all.nextLong() - now < GATHER_NANOS;
        }
        if (more) {
            gathering.setBy(now + GATHER_NANOS);
        } else {
            gathering.cancel();
            log.want();
        }
    }

    private void recycle(StoredBatch dropped) {
        if (dropped.message != null && log.hasSynced(dropped.loggedBy)) {
            env.recycle(dropped.message);
        }
    }
}
