package io.starling.bench.oracle;

import io.starling.bench.city.City;
import io.starling.bench.record.Acks;
import io.starling.bench.record.Census;
import io.starling.bench.record.Finding;
import io.starling.bench.record.Marks;
import io.starling.bench.record.Sample;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects evidence, and checks it a few seconds of snapshots at a time. Checking is sound at any moment, because a
 * report that is still on its way counts as unknown. Only one thread may check at a time.
 */
public final class Oracle implements Evidence {
    private static final long SWEEP_MICROS = 4_000_000;

    /** How much older than those already checked an answer may be, as a stale one is. */
    private static final long HINDSIGHT_MICROS = 20_000_000;

    /** Beyond this many unchecked answers the oracle wants no more. */
    private static final int MOST_WAITING = 500_000;

    private static final int SHOWN_OF_EACH_KIND = 5;

    private final City city;
    private final Consumer<String> complaints;
    private final AckLog log;
    private final MarkLog marks = new MarkLog();
    private final Doubts doubts = new Doubts();
    private final PriorityQueue<Sample> waiting = new PriorityQueue<>(Comparator.comparingLong(Sample::getSnapshot));
    private final Map<Sample.Kind, Long> checked = new EnumMap<>(Sample.Kind.class);
    private final Map<Finding.Kind, Long> wrong = new EnumMap<>(Finding.Kind.class);
    private long newest;
    private long forgottenBefore;
    private @Nullable Headcount headcount;
    private Headcount.Tally tally = new Headcount.Tally(-1, 0);

    /** {@code complaints} gets the first few findings of each kind, in words. */
    public Oracle(City city, Consumer<String> complaints) {
        this.city = city;
        this.complaints = complaints;
        log = new AckLog(city.fleet());
    }

    @Override
    public void sending(Acks unknown) {
        log.put(unknown);
    }

    @Override
    public void settled(Acks acks) {
        log.put(acks);
    }

    @Override
    public void sending(Marks unknown) {
        marks.put(unknown);
    }

    @Override
    public void settled(Marks settled) {
        marks.put(settled);
    }

    @Override
    public synchronized boolean wants(long snapshot) {
        return snapshot >= forgottenBefore && waiting.size() < MOST_WAITING;
    }

    @Override
    public synchronized void answered(Sample sample) {
        if (wants(sample.getSnapshot())) {
            waiting.add(sample);
            newest = Math.max(newest, sample.getSnapshot());
        }
    }

    @Override
    public synchronized void counted(Census count) {
        if (headcount == null) {
            headcount = new Headcount(city, this);
        }
        headcount.add(count);
    }

    @Override
    public synchronized void found(Finding finding) {
        if (wrong.merge(finding.getKind(), 1L, Long::sum) <= SHOWN_OF_EACH_KIND) {
            complaints.accept(finding.getKind() + ": " + finding.getDetail());
        }
    }

    public synchronized Verdict verdict() {
        return new Verdict(new EnumMap<>(checked), new EnumMap<>(wrong), tally.found(), tally.missed());
    }

    /** Checks the answers that are at least so much older than the newest, on the caller's fork-join pool. */
    public void checkOlderThan(int seconds) {
        for (List<Sample> samples = nextSamples(seconds); !samples.isEmpty(); samples = nextSamples(seconds)) {
            long from = samples.get(0).getSnapshot();
            long to = samples.get(samples.size() - 1).getSnapshot();
            // A claim is judged by what came just before it.
            History history = log.between(from - 1, to);
            marks.indexThrough(to);
            List<Trial> trials = samples.parallelStream()
                    .filter(Sample::hasQuery)
                    .map(sample -> new Trial(sample, city))
                    .toList();
            new Sweep(city.fleet(), trials).run(history, marks);
            trials.parallelStream()
                    .forEach(trial -> trial.judge(history, marks, doubts).ifPresent(this::found));
            samples.stream()
                    .filter(sample -> !sample.hasQuery())
                    .forEach(claim -> Claims.judge(claim, history, marks).ifPresent(this::found));
            long horizon = finishSweep(samples, from - HINDSIGHT_MICROS);
            marks.forgetBefore(horizon - 1);
            log.forgetBefore(horizon - 1);
            doubts.forgetBefore(horizon - HINDSIGHT_MICROS);
        }
    }

    /** Checks all that is left. Call it when the load has ended. */
    public Verdict finish() {
        checkOlderThan(Integer.MIN_VALUE);
        // Without one part's tiles, the objects in them would seem lost.
        if (headcount != null && !verdict().countFailed()) {
            Headcount.Tally judged =
                    Headcount.judge(headcount.census(), log, marks, detail -> found(Finding.Kind.LOST_WRITE, detail));
            synchronized (this) {
                tally = judged;
            }
        }
        return verdict();
    }

    private synchronized List<Sample> nextSamples(int ageSeconds) {
        List<Sample> samples = new ArrayList<>();
        long until = waiting.isEmpty() ? 0 : waiting.element().getSnapshot() + SWEEP_MICROS;
        if (until <= newest - ageSeconds * 1_000_000L) {
            while (!waiting.isEmpty() && waiting.element().getSnapshot() < until) {
                samples.add(waiting.remove());
            }
        }
        return samples;
    }

    /** Returns the snapshot before which nothing more will be checked. */
    private synchronized long finishSweep(List<Sample> samples, long horizon) {
        samples.forEach(sample -> checked.merge(sample.getKind(), 1L, Long::sum));
        long oldest = waiting.isEmpty() ? horizon : waiting.element().getSnapshot();
        forgottenBefore = Math.max(forgottenBefore, Math.min(horizon, oldest));
        return forgottenBefore;
    }
}
