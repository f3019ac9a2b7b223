package io.starling.cluster.ledger;

import io.starling.cluster.env.Env;
import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.ledger.table.Applier;
import io.starling.cluster.wire.LogFact;
import io.starling.cluster.wire.LogStep;
import io.starling.cluster.wire.StepApplied;
import java.util.ArrayDeque;
import java.util.function.DoubleConsumer;
import java.util.function.LongConsumer;

/**
 * Applies what the cuts have committed, in slices between which messages get their turn. It visits the copies in rounds,
 * so that none starves on a saturated node. Primaries go first in a round, since acks and regions wait for them.
 */
final class Rounds {
    /** A write passes this thread several times before its ack, and each time it may wait for a slice. */
    private static final int SLICE_ROWS = 1_000;

    /** A copy that is behind has this many rows applied in a round, and a flush waits for no more than this. */
    private static final int TURN_ROWS = 8_000;

    /** How often new cuts may put the primaries ahead of the backups that are left in a round. */
    private static final int MOST_JUMPS = 2;

    private final Env env;
    private final Copies copies;
    private final SharedLog log;
    private final Intake intake;
    private final Reads reads;
    private final ShardWatcher watcher;
    private final Applier applier;
    private final DoubleConsumer appliedRows;
    private final ArrayDeque<Copy> round = new ArrayDeque<>();
    private boolean mayApply;
    private boolean cutUnflushed;
    private boolean primariesDue;
    private int jumps;
    private int unflushedRows;

    Rounds(Env env, Copies copies, SharedLog log, Intake intake, Reads reads, ShardWatcher watcher) {
        this.env = env;
        this.copies = copies;
        this.log = log;
        this.intake = intake;
        this.reads = reads;
        this.watcher = watcher;
        applier = new Applier(watcher);
        appliedRows = env.meters().counter("ledger_applied_rows_total", "Writes applied to this node's copies.");
    }

    void onCut() {
        mayApply = true;
        cutUnflushed = true;
        primariesDue = true;
    }

    /** The copy has got entries, steps or a table. */
    void onNews(Copy copy) {
        mayApply |= copy.canAdvance();
    }

    /** Applies one slice, if there is anything to apply, and has the actor called again if there is more. */
    void work() {
        if (!mayApply && round.isEmpty()) {
            return;
        }
        planRound();
        int rows = 0;
        boolean primaries = isPrimaryNext();
        while (!round.isEmpty() && rows < SLICE_ROWS && isPrimaryNext() == primaries) {
            Copy copy = round.removeFirst();
            if (copies.get(copy.shard) == copy) {
                rows += advance(copy);
                mayApply |= copy.nextStep() != null;
            }
        }
        unflushedRows += rows;
        boolean awaited = (primaries && !isPrimaryNext()) || round.isEmpty() || unflushedRows >= TURN_ROWS;
        if (awaited && (unflushedRows > 0 || cutUnflushed)) {
            intake.flush();
            watcher.flush();
            reads.flush();
            appliedRows.accept(unflushedRows);
            unflushedRows = 0;
        }
        cutUnflushed &= mayApply || !round.isEmpty();
        if (mayApply || !round.isEmpty()) {
            env.execute(() -> {});
        }
    }

    /** If so, more answers are about to be due, and one message can take them all. */
    boolean isPrimaryNext() {
        return !round.isEmpty() && round.getFirst().primary;
    }

    private void planRound() {
        if (round.isEmpty()) {
            for (Copy copy : copies) {
                if (!copy.primary) {
                    round.addLast(copy);
                }
            }
            jumps = 0;
            mayApply = false;
            putPrimariesFirst();
        } else if (primariesDue && !isPrimaryNext() && jumps < MOST_JUMPS) {
            jumps++;
            putPrimariesFirst();
        }
    }

    private void putPrimariesFirst() {
        primariesDue = false;
        for (Copy copy : copies) {
            if (copy.primary) {
                round.addFirst(copy);
            }
        }
    }

    /** Applies whole steps until it has had a slice, and returns how many rows that was. */
    private int advance(Copy copy) {
        LongConsumer onReached = snapshot -> {
            reads.onUnchangedThrough(copy, snapshot);
            copy.table.reach(snapshot, watcher);
            watcher.reached(copy.shard, snapshot);
        };
        copy.reach(onReached);
        int rows = 0;
        for (LogStep step = copy.nextStep(); step != null && rows < TURN_ROWS; step = copy.nextStep()) {
            reads.onUnchangedThrough(copy, step.getSnapshot() - 1);
            rows += copy.apply(applier, step, exceptions -> intake.onApplied(copy, exceptions));
            var stepped = StepApplied.newBuilder()
                    .setShard(copy.shard)
                    .setEpoch(copy.epoch)
                    .setStep(step);
            log.add(copy, LogFact.newBuilder().setStepped(stepped));
            copy.reach(onReached);
        }
        return rows;
    }
}
