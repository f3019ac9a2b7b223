package io.starling.cluster.ledger;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.wire.CopiesAt;
import io.starling.cluster.wire.CutMessage;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.HeldBatch;
import io.starling.cluster.wire.Holdings;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tells the cutter what this node has on disk. The cutter is whoever sent the newest step. */
final class CutterLink {
    /** A pause between two cuts is no round. */
    private static final long LONGEST_QUIET_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Env env;
    private final ShardCopies copies;
    private final StepBacklog backlog;

    private @Nullable Address cutter;
    private long cluster;

    // Since the last tick.
    private boolean hasReported;
    private long askedStep;

    private long reportedNanos;
    private long headNanos;
    /** Between the last two steps. */
    private long roundNanos;

    CutterLink(Env env, ShardCopies copies, StepBacklog backlog) {
        this.env = env;
        this.copies = copies;
        this.backlog = backlog;
        headNanos = env.nanos();
    }

    /** Follows a step that is newer than all before it. */
    void onHead(Address from, long ofCluster, boolean afterGap) {
        boolean changed = !from.equals(cutter);
        roundNanos = env.nanos() - headNanos;
        headNanos += roundNanos;
        cutter = from;
        cluster = ofCluster;
        if (changed || afterGap) {
            report();
        }
    }

    /** The cut waits for its round's last batches. So while a further sync is due, two reports in a round are enough. */
    void onSynced(boolean anotherIsDue) {
        if (!anotherIsDue || env.nanos() - reportedNanos >= Math.min(LONGEST_QUIET_NANOS, roundNanos / 2)) {
            report();
        }
    }

    /** A report may have been lost. */
    void tick() {
        askedStep = 0;
        if (!hasReported) {
            report();
        }
        hasReported = false;
    }

    private void report() {
        if (cutter == null) {
            return;
        }
        hasReported = true;
        reportedNanos = env.nanos();
        long head = backlog.head().getNumber();
        long needsAfter = Math.min(head, copies.needsAfter());
        var holdings = Holdings.newBuilder().addAllBehind(copies.behind(head)).setNeedsAfter(needsAfter);
        long lacks =
                backlog.firstMissingAfter(Math.max(needsAfter, backlog.head().getKept()));
        if (lacks != askedStep) { // Each such report is answered with many steps.
            askedStep = lacks;
            holdings.setLacks(lacks);
        }
        HeldBatch.Builder run = null;
        for (StoredBatch batch : backlog.undecided()) {
            if (run != null
                    && run.getWriter() == batch.writer
                    && run.getShards() == batch.synced
                    && run.getNumber() - run.getEarlier() == batch.number + 1) {
                run.setEarlier(run.getEarlier() + 1);
            } else {
                run = holdings.addBatchesBuilder()
                        .setWriter(batch.writer)
                        .setNumber(batch.number)
                        .setShards(batch.synced);
            }
        }
        holdings.addAllStored(copies.stored()).setTables(tables());
        var message = CutMessage.newBuilder()
                .setCluster(cluster)
                .setIncarnation(env.incarnation())
                .setHoldings(holdings);
        env.send(cutter, Envelope.newBuilder().setCuts(message).build(), Traffic.URGENT);
    }

    private CopiesAt.Builder tables() {
        var tables = CopiesAt.newBuilder().setStep(Long.MAX_VALUE);
        for (ShardCopy copy : copies) {
            if (copy.stored >= backlog.stored()) {
                tables.setShards(tables.getShards() | Masks.of(copy.shard))
                        .setStep(Math.min(tables.getStep(), copy.stored));
            }
        }
        return tables;
    }
}
