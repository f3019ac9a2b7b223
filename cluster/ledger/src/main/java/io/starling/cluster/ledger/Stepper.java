package io.starling.cluster.ledger;

import com.google.common.collect.Lists;
import io.starling.cluster.cuts.Stage;
import io.starling.cluster.env.Env;
import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.ledger.table.Applier;
import io.starling.cluster.wire.ShardExceptions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes the copies through the steps that they have all batches for. It visits them in rounds, so that none starves on a
 * saturated node, and those that feed regions go first. A round goes in slices, between which messages get their turn.
 * Shards are independent, so a large slice is spread over the node's cores.
 */
final class Stepper {
    /** Work is counted in bytes of usual reports. */
    private static final int NANOS_PER_BYTE = 3;
    /** A millisecond or two of one core. */
    private static final int SLICE_BYTES = 512 << 10;

    /** Where nobody waits for the copies, the next round's batches should not wait long behind them. */
    private static final int BRIEF_SLICE_BYTES = SLICE_BYTES / 8;

    /** A mark's expiry, or a chore of the fences, takes about as long as so many bytes of rows. */
    private static final int BYTES_PER_EXPIRY = 64;

    /** A slice ends once its fences have taken so many tests, which no plan can foresee. Its events wait in memory until then. */
    private static final long SLICE_TESTS = 1 << 20;

    /** Members that are set aside for readers count as tests. */
    private static final int NANOS_PER_TEST = 4;

    /** A node that is late takes up to so many slices at once, for each so many steps that it lacks. */
    private static final int MOST_STRETCH = 4;

    private static final int STEPS_PER_STRETCH = 3;

    private final Env env;
    private final ShardCopies copies;
    private final StepBacklog backlog;
    private final ShardWatcher watcher;
    private final Reads reads;
    private final CopyChecks checks;
    private final FenceService fences;
    private final OutcomeMail outcomes;
    private final DoubleConsumer appliedRows;
    private final LongConsumer appliedStage;
    private final List<Worker> workers = new ArrayList<>();

    private final ArrayDeque<ShardCopy> feeding = new ArrayDeque<>();
    private final ArrayDeque<ShardCopy> others = new ArrayDeque<>();
    private final AtomicLong sliceTests = new AtomicLong();
    private boolean mayAdvance;

    /** Whether somebody waits for what has been applied since the last flush. */
    private boolean awaited;

    private long newestSnapshot;
    /** For each thread, in this round. */
    private long sliceBytes = SLICE_BYTES;

    /** The steps that one copy takes in one slice. */
    private record Job(ShardCopy copy, List<KnownStep> steps) {}

    private record Applied(
            StoredBatch batch,
            int shard,
            long snapshot,
            @Nullable ShardExceptions exceptions) {}

    Stepper(
            Env env,
            ShardCopies copies,
            StepBacklog backlog,
            ShardWatcher watcher,
            Reads reads,
            CopyChecks checks,
            FenceService fences) {
        this.fences = fences;
        this.env = env;
        this.copies = copies;
        this.backlog = backlog;
        this.watcher = watcher;
        this.reads = reads;
        this.checks = checks;
        outcomes = new OutcomeMail(env);
        appliedStage = Stage.APPLIED.meter(env);
        appliedRows = env.meters().counter("ledger_applied_rows_total", "Writes applied to this node's copies.");
    }

    /** A step, a batch or a table has come. */
    void onNews() {
        mayAdvance = true;
    }

    /** Applies one slice, and has the actor called again if there is more. Returns whether all possible is done. */
    boolean work() {
        if (fences.store.events.isBehind() || fences.store.lacksRoom()) {
            return true;
        }
        if (feeding.isEmpty() && others.isEmpty()) {
            if (!mayAdvance) {
                return true;
            }
            mayAdvance = false;
            sliceBytes = SLICE_BYTES * stretch();
            for (ShardCopy copy : copies) {
                if (!fences.store.covers(copy)) {
                    copy.strand();
                } else if (!copy.stranded && backlog.ready(copy.step + 1, copy.shard) != null) {
                    (watcher.isFeeding(copy.shard) ? feeding : others).add(copy);
                }
            }
            if (feeding.isEmpty() && others.isEmpty()) {
                return true;
            }
            awaited = true;
            if (sliceBytes > SLICE_BYTES) {
                feeding.addAll(others);
                others.clear();
            }
        }
        ArrayDeque<ShardCopy> queue = feeding.isEmpty() ? others : feeding;
        applySlice(queue);
        if (queue.isEmpty() && awaited) {
            awaited = false;
            watcher.flush();
            outcomes.send();
            appliedStage.accept(newestSnapshot);
        }
        if (queue.isEmpty()) {
            outcomes.sendSoon();
            reads.flush();
            fences.flush();
        }
        boolean done = !mayAdvance && feeding.isEmpty() && others.isEmpty();
        if (done) {
            checks.onRoundDone();
        } else {
            env.execute(() -> {});
        }
        return done;
    }

    /** Each slice waits for its threads to wake, and for the slowest to end. So a late node makes fewer and larger ones. */
    private long stretch() {
        long furthest = 0;
        for (ShardCopy copy : copies) {
            furthest = Math.max(furthest, copy.step);
        }
        long lacking = env.cores() == 1 ? 0 : backlog.head().getNumber() - furthest;
        return Math.max(1, Math.min(MOST_STRETCH, 1 + lacking / STEPS_PER_STRETCH));
    }

    private void applySlice(ArrayDeque<ShardCopy> queue) {
        List<Job> jobs = new ArrayList<>();
        long bytes = 0;
        while (!queue.isEmpty() && (bytes < 2L * env.cores() * sliceBytes || jobs.size() < env.cores())) {
            ShardCopy copy = queue.removeFirst();
            if (copies.get(copy.shard) == copy && !copy.stranded) {
                bytes += plan(copy, jobs);
                awaited |= watcher.isFeeding(copy.shard);
            }
            if (!awaited && bytes >= BRIEF_SLICE_BYTES && threadsFor(bytes + bytes * queue.size() / jobs.size()) == 1) {
                break;
            }
        }
        int threads = Math.min(jobs.size(), sliceTests.get() >= SLICE_TESTS ? env.ownCores() : threadsFor(bytes));
        while (workers.size() < threads) {
            workers.add(new Worker(workers.size()));
        }
        sliceTests.set(0);
        env.inParallel(
                jobs.size(), threads, (job, thread) -> workers.get(thread).run(jobs.get(job)));
        fences.spaces.afterSteps();
        workers.forEach(Worker::finish);
        jobs.forEach(job -> fences.store.afterSteps(job.copy));
        for (Job job : Lists.reverse(jobs)) {
            long taken = job.copy.step + 1 - job.steps.get(0).step.getNumber();
            mayAdvance |= taken < job.steps.size();
            if (taken == 0) {
                queue.addFirst(job.copy);
            }
        }
    }

    private int threadsFor(long bytes) {
        return env.threadsFor(NANOS_PER_BYTE * bytes);
    }

    /** Adds the job that takes the copy as far as it can go in a slice, if that is anywhere. Returns its bytes. */
    private long plan(ShardCopy copy, List<Job> jobs) {
        var job = new Job(copy, new ArrayList<>(1));
        long bytes = 0;
        while (true) {
            KnownStep next = backlog.ready(copy.step + job.steps.size() + 1, copy.shard);
            if (next == null) {
                break;
            } else if (bytes >= sliceBytes) {
                mayAdvance = true;
                break;
            }
            job.steps.add(next);
            fences.store.beforeStep(next, (batch, results) -> outcomes.add(batch, next.step.getSnapshot(), results));
            bytes += (long) BYTES_PER_EXPIRY * copy.table.fences.chores();
            bytes += copy.table.fences.withJudging(next.work(copy.shard));
            bytes += (long) BYTES_PER_EXPIRY * copy.table.expiring(next.step.getSnapshot());
            newestSnapshot = Math.max(newestSnapshot, next.step.getSnapshot());
        }
        if (!job.steps.isEmpty()) {
            fences.store.beforeSteps(copy);
            jobs.add(job);
        }
        return bytes;
    }

    /** What one thread needs. It touches nothing that belongs to another shard. */
    private final class Worker {
        private final int thread;
        private final Applier applier = new Applier(watcher);
        private final List<Applied> applied = new ArrayList<>();
        private long rows;

        Worker(int thread) {
            this.thread = thread;
        }

        void run(Job job) {
            ShardCopy copy = job.copy;
            watcher.onThread(copy.shard, thread);
            for (KnownStep next : job.steps) {
                if (sliceTests.get() >= SLICE_TESTS) {
                    return;
                }
                long previous = copy.snapshot;
                long snapshot = next.step.getSnapshot();
                reads.beforeStep(copy, next.step);
                long readTests = fences.members.beforeStep(copy, snapshot) / NANOS_PER_TEST;
                rows += copy.take(
                        next,
                        fences.store.catalog,
                        applier,
                        (batch, exceptions) -> applied.add(new Applied(batch, copy.shard, snapshot, exceptions)));
                if (copy.table.fences.stepTests() + readTests > 0) {
                    sliceTests.addAndGet(copy.table.fences.stepTests() + readTests);
                }
                copy.table.followed.onStepTaken(snapshot);
                watcher.reached(copy.shard, snapshot);
                checks.onStepTaken(copy, previous, next.step.getLevel());
            }
        }

        void finish() {
            applied.forEach(each -> outcomes.add(each.batch, each.shard, each.snapshot, each.exceptions));
            applied.clear();
            appliedRows.accept((double) rows);
            rows = 0;
        }
    }
}
