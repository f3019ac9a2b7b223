package io.starling.cluster.ledger;

import io.starling.cluster.env.Disk;
import io.starling.cluster.ledger.files.StoredFiles;
import io.starling.cluster.wire.LogFact;
import io.starling.cluster.wire.LogRecord;
import io.starling.cluster.wire.Step;
import io.starling.cluster.wire.WriteBatch;
import io.starling.cluster.wire.WriterRun;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Reads a log in the order of its steps. It was written in the order of arrival, in which a step or batch may lie any
 * distance behind its successors.
 *
 * <p>A log can be larger than the heap. So this remembers only which stretch of it has which runs of numbers.
 */
final class LogByStep {
    private static final int STRETCH_BYTES = 256 << 10;

    /** A step often lies in the stretch after that of its batches. */
    private static final int CACHED_STRETCHES = 2;

    private final Disk disk;
    private final Series steps = new Series(0);
    private final Map<Long, Series> batchesByWriter = new HashMap<>();
    private final Map<Stretch, List<LogFact>> cache = new LinkedHashMap<>();
    private Stretch newest = new Stretch(-1, 0);

    /** Successive records of one segment, which are read together. */
    private static final class Stretch {
        final long segment;
        final long firstOffset;
        long lastOffset;

        Stretch(long segment, long firstOffset) {
            this.segment = segment;
            this.firstOffset = firstOffset;
        }
    }

    /** Steps, or batches of one writer, that have successive numbers and lie in one stretch. */
    private static final class Run {
        final Stretch stretch;
        final long writer;
        final long opened;
        final long first;
        long last;

        Run(Stretch stretch, long writer, long opened, long first) {
            this.stretch = stretch;
            this.writer = writer;
            this.opened = opened;
            this.first = first;
        }

        boolean has(long number) {
            return first <= number && number <= last;
        }
    }

    /** The runs of the steps, or of one writer's batches. */
    private final class Series {
        final PriorityQueue<Run> unread = new PriorityQueue<>(Comparator.comparingLong(run -> run.first));
        private final Map<Long, Run> byLast = new HashMap<>();
        private final long writer;

        Series(long writer) {
            this.writer = writer;
        }

        void add(long opened, long number) {
            Run run = byLast.remove(number - 1);
            if (run == null || run.stretch != newest) {
                run = new Run(newest, writer, opened, number);
                unread.add(run);
            }
            run.last = number;
            byLast.put(number, run);
        }

        /** The unread runs with any of these numbers. Earlier ones are passed over for good. */
        List<Run> take(long after, long through) {
            List<Run> taken = new ArrayList<>();
            while (!unread.isEmpty() && unread.element().first <= through) {
                taken.add(unread.remove());
            }
            taken.removeIf(run -> run.last <= after);
            return taken;
        }
    }

    LogByStep(Disk disk) {
        this.disk = disk;
    }

    /** Takes every record in the order of the log, before any is read back. */
    void index(LogRecord record, long offset) {
        if (record.getSegment() != newest.segment || offset - newest.firstOffset >= STRETCH_BYTES) {
            newest = new Stretch(record.getSegment(), offset);
        }
        newest.lastOffset = offset;
        for (LogFact fact : record.getFactsList()) {
            if (fact.hasStep()) {
                steps.add(0, fact.getStep().getNumber());
            } else if (fact.hasBatch()) {
                WriteBatch batch = fact.getBatch();
                batchesByWriter
                        .computeIfAbsent(batch.getWriter(), Series::new)
                        .add(batch.getOpened(), batch.getNumber());
            }
        }
    }

    /** Hands on the batches that a step after this one may commit. It must precede {@link #readStep}. */
    void readUndecided(Step head, Consumer<WriteBatch> into) {
        List<Run> runs = batchesByWriter.values().stream()
                .flatMap(series -> series.unread.stream())
                .filter(run -> !StepBacklog.isDecided(run.writer, run.opened, run.last, head))
                .toList();
        readBatches(runs, batch -> {
            if (!StepBacklog.isDecided(batch.getWriter(), batch.getOpened(), batch.getNumber(), head)) {
                into.accept(batch);
            }
        });
    }

    /**
     * Adds all that the log has of a step and its batches, and a little of what follows. The numbers must rise from call to
     * call, and the backlog must be the same.
     */
    void readStep(long number, StepBacklog into) {
        for (Run run : steps.take(number - 1, number)) {
            for (LogFact fact : factsOf(run.stretch)) {
                if (fact.hasStep() && run.has(fact.getStep().getNumber())) {
                    into.add(fact.getStep());
                }
            }
        }
        Step step = into.step(number);
        if (step == null) {
            return;
        }
        List<Run> runs = new ArrayList<>();
        for (WriterRun committed : step.getWritersList()) {
            Series series = batchesByWriter.get(committed.getWriter());
            if (series != null) {
                runs.addAll(series.take(committed.getAfter(), committed.getThrough()));
            }
        }
        readBatches(runs, into::add);
    }

    private void readBatches(List<Run> runs, Consumer<WriteBatch> into) {
        List<Run> inLogOrder = new ArrayList<>(runs);
        inLogOrder.sort(Comparator.<Run>comparingLong(run -> run.stretch.segment)
                .thenComparingLong(run -> run.stretch.firstOffset));
        for (Run run : inLogOrder) {
            for (LogFact fact : factsOf(run.stretch)) {
                WriteBatch batch = fact.getBatch();
                if (fact.hasBatch() && batch.getWriter() == run.writer && run.has(batch.getNumber())) {
                    into.accept(batch);
                }
            }
        }
    }

    private List<LogFact> factsOf(Stretch stretch) {
        if (!cache.containsKey(stretch) && cache.size() == CACHED_STRETCHES) {
            cache.remove(cache.keySet().iterator().next());
        }
        return cache.computeIfAbsent(
                stretch, key -> StoredFiles.readLogFacts(disk, key.segment, key.firstOffset, key.lastOffset));
    }
}
