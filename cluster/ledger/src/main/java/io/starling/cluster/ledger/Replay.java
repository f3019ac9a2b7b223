package io.starling.cluster.ledger;

import com.google.common.collect.Lists;
import io.starling.cluster.env.Cores;
import io.starling.cluster.env.Level;
import io.starling.cluster.ledger.table.Applier;
import io.starling.cluster.wire.EventRecord;
import io.starling.cluster.wire.Step;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Takes the copies from their checkpoints through the log, a slice at a time. One thread reads a slice and applies its common rows.
 * Shards are independent, so all cores then take them through it.
 */
final class Replay {
    /** Long enough that the threads seldom wait for each other, and that a table is still in the cache for its next step. */
    private static final long MOST_SLICE_BYTES = 16 << 20;

    private static final int MOST_SLICE_STEPS = 1024;
    private static final int HEAP_PER_SLICE = 64;

    private final ShardCopies copies;
    private final FenceStore fences;
    private final StepBacklog backlog;
    private final long heapBytes;
    private final long sliceBytes;
    private final Cores cores;
    private final List<Applier> appliers;
    private final StepBacklog window = new StepBacklog();

    /** A copy, and the steps of the slice that it has yet to take. */
    private record Job(ShardCopy copy, ArrayDeque<KnownStep> steps) {}

    Replay(ShardCopies copies, FenceStore fences, StepBacklog backlog, long heapBytes, Cores cores) {
        this.copies = copies;
        this.fences = fences;
        this.backlog = backlog;
        this.heapBytes = heapBytes;
        this.cores = cores;
        sliceBytes = Math.min(MOST_SLICE_BYTES, heapBytes / HEAP_PER_SLICE);
        appliers = Stream.generate(() -> new Applier(null))
                .limit(Math.min(cores.count(), copies.count()))
                .toList();
    }

    void run(LogByStep log) {
        for (long step = leastStepFrom(0); step != Long.MAX_VALUE; step = leastStepFrom(step)) {
            window.dropThrough(step);
            List<Job> jobs = new ArrayList<>();
            copies.forEach(copy -> jobs.add(new Job(copy, new ArrayDeque<>())));
            long first = step;
            Step last;
            do {
                log.readStep(++step, window);
                plan(step, jobs);
                last = window.step(step);
            } while (last != null && isBounded(last) && window.bytes() < sliceBytes && step - first < MOST_SLICE_STEPS);
            Lists.partition(jobs, last == null || isBounded(last) ? jobs.size() : 1)
                    .forEach(this::finish);
            fences.prune();
        }
    }

    /** Any other step may add any number of visits. So it ends its slice, and the heap is checked after each copy. */
    private static boolean isBounded(Step step) {
        return step.getLevel() >= Level.SIX;
    }

    /** Gives the step to the copies that can take it next. */
    private void plan(long number, List<Job> jobs) {
        for (Job job : jobs) {
            ShardCopy copy = job.copy;
            KnownStep next = copy.step + job.steps.size() + 1 == number && fences.covers(copy) && !waitsForRoom(copy)
                    ? window.ready(number, copy.shard)
                    : null;
            if (next != null) {
                fences.beforeStep(next, (batch, results) -> {});
                job.steps.add(next);
            }
        }
    }

    private void finish(List<Job> jobs) {
        for (List<Job> open = unfinished(jobs); !open.isEmpty(); open = unfinished(open)) {
            List<Job> pass = open;
            pass.forEach(job -> fences.beforeSteps(job.copy));
            cores.share(pass.size(), (number, thread) -> advance(pass.get(number), appliers.get(thread)));
            pass.forEach(job -> storeEvents(job.copy));
        }
    }

    /** The longest come first. */
    private List<Job> unfinished(List<Job> jobs) {
        return jobs.stream()
                .filter(job -> !job.steps.isEmpty() && !waitsForRoom(job.copy))
                .sorted(Comparator.comparingInt(job -> -job.steps.size()))
                .toList();
    }

    /** Runs on any thread. It pauses before the events of all copies can weigh more than a slice. */
    private void advance(Job job, Applier applier) {
        ShardCopy copy = job.copy;
        long eventBytes = 0;
        do {
            int known = copy.newEvents.size();
            copy.take(job.steps.remove(), fences.catalog, applier, (batch, exceptions) -> {});
            eventBytes += bytesOf(copy.newEvents.subList(known, copy.newEvents.size()));
        } while (!job.steps.isEmpty() && eventBytes < sliceBytes / copies.count());
    }

    private void storeEvents(ShardCopy copy) {
        if (!copy.newEvents.isEmpty()) {
            fences.checkFits(heapBytes);
            fences.afterSteps(copy);
            fences.trimAfterReplayedStep(copy, backlog.head().getLevel());
        }
    }

    /** Events without room stay in memory. The copy stops where the backlog can take it further, or before they fill the heap. */
    private boolean waitsForRoom(ShardCopy copy) {
        return !copy.newEvents.isEmpty()
                && (copy.step >= backlog.stored() || bytesOf(copy.newEvents) > heapBytes / 4 / copies.count());
    }

    private static long bytesOf(List<EventRecord> events) {
        return events.stream().mapToLong(EventRecord::getSerializedSize).sum();
    }

    /** The lowest step of the copies that have reached this one. The others have come to a gap. */
    private long leastStepFrom(long step) {
        long least = Long.MAX_VALUE;
        for (ShardCopy copy : copies) {
            least = copy.step < step ? least : Math.min(least, copy.step);
        }
        return least;
    }
}
