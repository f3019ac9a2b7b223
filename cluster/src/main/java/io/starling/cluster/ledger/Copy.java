package io.starling.cluster.ledger;

import io.starling.cluster.ledger.table.Applier;
import io.starling.cluster.ledger.table.Table;
import io.starling.cluster.wire.CopyReport;
import io.starling.cluster.wire.LogEntries;
import io.starling.cluster.wire.LogStep;
import io.starling.cluster.wire.RowResult;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.ShardCut;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** This node's copy of one shard. Its log is always a prefix of the log of its epoch's primary. */
final class Copy {
    static final long NO_SEGMENT = Long.MAX_VALUE;

    private static final int MOST_WAITING_CUTS = 256;

    /** Past this, a copy takes no more entries until cuts have let it apply some. */
    private static final long MOST_UNAPPLIED_BYTES = 32 << 20;

    final int shard;
    final ShardLog log;
    Table table;
    long epoch;

    /** The newest snapshot at which the table is known to be exact. */
    long reached;

    /** The view's word on the shard. Its epoch is the copy's, except before the first view. */
    Shard placement = Shard.getDefaultInstance();

    boolean primary;

    /** Whether the view has asked for this copy to be deleted, and since when. */
    boolean unlisted;

    long unlistedNanos;

    /** Every replica has applied this much, as far as this node knows. */
    long appliedByAll;

    /** What is on disk. Nothing else may be reported. */
    CopyReport durable;

    /** The first segment of the shared log with a fact that is newer than the last checkpoint that was begun. */
    long unsavedSegment = NO_SEGMENT;

    private final ArrayDeque<WaitingCut> cuts = new ArrayDeque<>();

    private record WaitingCut(long snapshot, long length) {}

    Copy(int shard, Table table) {
        this.shard = shard;
        this.table = table;
        this.log = new ShardLog(table.applied());
        this.reached = table.snapshot();
        this.durable = CopyReport.newBuilder().setShard(shard).build();
    }

    long applied() {
        return table.applied();
    }

    boolean isFull() {
        return log.bytes(applied(), log.length()) > MOST_UNAPPLIED_BYTES;
    }

    /** What will be durable once all that has been logged so far is synced. */
    CopyReport state() {
        return CopyReport.newBuilder()
                .setShard(shard)
                .setEpoch(epoch)
                .setSynced(log.length())
                .setStepped(applied())
                .build();
    }

    /** Moves to a later epoch. What has been applied is committed, and so is part of every later epoch's log. */
    void adopt(long newEpoch, long keep) {
        log.truncate(Math.max(keep, applied()));
        epoch = newEpoch;
    }

    /** Appends those of the entries that continue the log, and returns whether there were any. */
    boolean extend(LogEntries entries, long nowNanos) {
        long known = log.length() - entries.getAfter();
        if (entries.getEpoch() != epoch || entries.getAfter() < 0 || known < 0 || known >= entries.getEntriesCount()) {
            return false;
        }
        for (int i = (int) known; i < entries.getEntriesCount(); i++) {
            log.append(entries.getEntries(i), nowNanos);
        }
        return true;
    }

    /** The entries past {@code after}: at least one if there is one, and no more once they have this size. */
    LogEntries entries(long after, long enoughBytes) {
        var run = LogEntries.newBuilder().setShard(shard).setEpoch(epoch).setAfter(after);
        for (long last = after; last < log.length() && log.bytes(after, last) < enoughBytes; last++) {
            run.addEntries(log.rows(last + 1));
        }
        return run.build();
    }

    void onCut(long snapshot, ShardCut cut) {
        long from = cut.getFloor();
        for (int i = 0; i < cut.getStepLengthsCount(); i++) {
            long to = cut.getStepLengths(i);
            if (to > applied()) {
                log.learn(LogStep.newBuilder()
                        .setFrom(from)
                        .setTo(to)
                        .setSnapshot(cut.getStepSnapshots(i))
                        .build());
            }
            from = to;
        }
        if (cuts.size() == MOST_WAITING_CUTS) {
            cuts.removeFirst();
        }
        cuts.add(new WaitingCut(snapshot, cut.getLength()));
    }

    /** The step that can be applied now, if any. */
    @Nullable
    LogStep nextStep() {
        LogStep step = log.stepFrom(applied());
        return step != null && step.getTo() <= log.length() ? step : null;
    }

    /** Whether there is a step to apply, or a snapshot to reach. */
    boolean canAdvance() {
        return nextStep() != null || (!cuts.isEmpty() && cuts.getFirst().length() <= applied());
    }

    /** Applies a step that starts at what has been applied, and returns its number of rows. */
    int apply(Applier applier, LogStep step, Consumer<List<RowResult>> onEntry) {
        return applier.apply(table, log.rows(applied(), step.getTo()), step.getSnapshot(), onEntry);
    }

    /** No replica needs the entries up to this number from here any more. */
    void onAppliedByAll(long number) {
        appliedByAll = number;
        log.dropThrough(Math.min(number, applied()));
    }

    /** Whether more is committed, but the cut that said at which snapshot was missed. */
    boolean lacksStep() {
        return !cuts.isEmpty() && cuts.getLast().length() > applied() && log.stepFrom(applied()) == null;
    }

    /** Tells each snapshot, oldest first, at which the table has newly become known to be exact. */
    void reach(LongConsumer onReached) {
        if (table.snapshot() > reached) {
            reached = table.snapshot();
            onReached.accept(reached);
        }
        while (!cuts.isEmpty() && cuts.getFirst().length() <= applied()) {
            WaitingCut cut = cuts.removeFirst();
            if (cut.length() == applied() && cut.snapshot() > reached) {
                reached = cut.snapshot();
                onReached.accept(reached);
            }
        }
    }

    /** Replaces the table by a later one. Entries past it stay. */
    void install(Table later) {
        table = later;
        reached = later.snapshot();
        log.dropThrough(later.applied());
    }
}
