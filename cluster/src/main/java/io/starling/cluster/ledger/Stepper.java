package io.starling.cluster.ledger;

import io.starling.cluster.env.Env;
import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.ledger.table.Applier;
import io.starling.cluster.wire.Step;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleConsumer;

/**
 * Takes the copies through the steps that they have all batches for. It visits them in rounds, so that none starves on a
 * saturated node, and those that feed regions go first. A round goes in slices, between which messages get their turn.
 * Shards are independent, so a large slice is spread over the node's cores.
 */
final class Stepper {
    /** A few milliseconds of one core, and enough to be worth waking one for. */
    private static final int SLICE_BYTES = 512 << 10;

    private final Env env;
    private final Copies copies;
    private final Backlog backlog;
    private final ShardWatcher watcher;
    private final Reads reads;
    private final Outcomes outcomes;
    private final DoubleConsumer appliedRows;
    private final List<Worker> workers = new ArrayList<>();

    private final ArrayDeque<Copy> feeding = new ArrayDeque<>();
    private final ArrayDeque<Copy> others = new ArrayDeque<>();
    private boolean mayAdvance;

    /** The steps that one copy takes in one slice. */
    private record Job(Copy copy, List<Step> steps, List<List<Batch>> batches) {}

    Stepper(Env env, Copies copies, Backlog backlog, ShardWatcher watcher, Reads reads) {
        this.env = env;
        this.copies = copies;
        this.backlog = backlog;
        this.watcher = watcher;
        this.reads = reads;
        outcomes = new Outcomes(env);
        appliedRows = env.meters().counter("ledger_applied_rows_total", "Writes applied to this node's copies.");
    }

    /** A step, a batch or a table has come. */
    void onNews() {
        mayAdvance = true;
    }

    /** Applies one slice, and has the actor called again if there is more. Returns whether all possible is done. */
    boolean work() {
        if (feeding.isEmpty() && others.isEmpty()) {
            if (!mayAdvance) {
                return true;
            }
            mayAdvance = false;
            copies.forEach(copy -> (watcher.isFeeding(copy.shard) ? feeding : others).add(copy));
        }
        ArrayDeque<Copy> queue = feeding.isEmpty() ? others : feeding;
        applySlice(queue);
        if (queue.isEmpty()) {
            watcher.flush();
            outcomes.send();
            reads.flush();
        }
        boolean done = !mayAdvance && feeding.isEmpty() && others.isEmpty();
        if (!done) {
            env.execute(() -> {});
        }
        return done;
    }

    private void applySlice(ArrayDeque<Copy> queue) {
        List<Job> jobs = new ArrayList<>();
        long bytes = 0;
        while (!queue.isEmpty() && bytes < 2L * env.cores() * SLICE_BYTES) {
            Copy copy = queue.removeFirst();
            if (copies.get(copy.shard) == copy && !copy.stranded) {
                bytes += plan(copy, jobs);
            }
        }
        int threads = (int) Math.max(1, Math.min(env.cores(), bytes / SLICE_BYTES));
        while (workers.size() < threads) {
            workers.add(new Worker(workers.size()));
        }
        env.inParallel(
                jobs.size(), threads, (job, thread) -> workers.get(thread).run(jobs.get(job)));
        workers.forEach(Worker::finish);
    }

    /** Adds the job that takes the copy as far as it can go in a slice, if that is anywhere. Returns its bytes. */
    private long plan(Copy copy, List<Job> jobs) {
        var job = new Job(copy, new ArrayList<>(1), new ArrayList<>(1));
        long bytes = 0;
        while (true) {
            Step step = backlog.step(copy.step + job.steps.size() + 1);
            List<Batch> batches = step == null ? null : backlog.batchesOf(step, copy.shard);
            if (step == null || batches == null) {
                break;
            } else if (bytes >= SLICE_BYTES) {
                mayAdvance = true;
                break;
            }
            job.steps.add(step);
            job.batches.add(batches);
            for (Batch batch : batches) {
                bytes += batch.entry(copy.shard).size();
            }
        }
        if (!job.steps.isEmpty()) {
            jobs.add(job);
        }
        return bytes;
    }

    /** What one thread needs. It touches nothing that belongs to another shard. */
    private final class Worker {
        private final int thread;
        private final Applier applier = new Applier(watcher);
        private final List<Outcomes.Applied> applied = new ArrayList<>();
        private long rows;

        Worker(int thread) {
            this.thread = thread;
        }

        void run(Job job) {
            Copy copy = job.copy;
            watcher.onThread(copy.shard, thread);
            for (int i = 0; i < job.steps.size(); i++) {
                long snapshot = job.steps.get(i).getSnapshot();
                reads.onUnchangedThrough(copy, snapshot - 1);
                rows += copy.take(
                        job.steps.get(i),
                        job.batches.get(i),
                        applier,
                        (batch, exceptions) ->
                                applied.add(new Outcomes.Applied(batch, copy.shard, snapshot, exceptions)));
                copy.table.reach(snapshot, watcher);
                copy.table.followed.onStepTaken(snapshot);
                watcher.reached(copy.shard, snapshot);
            }
        }

        void finish() {
            applied.forEach(outcomes::add);
            applied.clear();
            appliedRows.accept((double) rows);
            rows = 0;
        }
    }
}
