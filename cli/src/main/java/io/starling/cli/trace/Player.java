package io.starling.cli.trace;

import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.Write;
import io.starling.client.Changes;
import io.starling.client.StandingQuery;
import io.starling.client.StarlingClient;
import io.starling.client.StarlingException;
import io.starling.client.WatchListener;
import io.starling.server.api.json.Line;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Plays a trace's steps through a client, each at its time. */
public final class Player {
    private static final int BATCH_WRITES = 1000;
    private static final long LONGEST_SLEEP_MS = 500;

    private record Watched(StandingQuery query, boolean moves) {}

    private final StarlingClient client;
    private final Schedule schedule;
    private final Consumer<String> progress;
    private final Tally tally;
    private final Map<String, Watched> watched = new HashMap<>();
    private final LongAdder results = new LongAdder();
    private final List<Write> due = new ArrayList<>();
    private final long[] dueLines = new long[BATCH_WRITES];
    private final long startNanos = System.nanoTime();

    public Player(StarlingClient client, Schedule schedule, Consumer<String> progress) {
        this.client = client;
        this.schedule = schedule;
        this.progress = progress;
        this.tally = new Tally(client, false);
    }

    /** Returns what came of it, in words. An invalid write holds up no other, and fails it only at the end. */
    public String play() throws InterruptedException {
        List<Step> steps = schedule.steps();
        for (int played = 0; played < steps.size(); played++) {
            Step step = steps.get(played);
            while (due.size() == BATCH_WRITES || waitMs(played) > 0) {
                sendDue();
                report(played, steps);
                Thread.sleep(Math.max(0, Math.min(waitMs(played), LONGEST_SLEEP_MS)));
            }
            Line operation = step.operation();
            if (operation instanceof Line.Writing writing) {
                dueLines[due.size()] = step.line();
                due.add(writing.write());
            } else if (operation instanceof Line.Watching watching) {
                apply(watching.op());
            }
        }
        sendDue();
        String outcomes = tally.finish();
        String heard = results.sum() == 0 ? "" : "; " + results.sum() + " results of standing queries";
        String summary = String.format(
                Locale.ROOT, "Played %d operations in %.1f s: %s%s", steps.size(), elapsedMs() / 1000, outcomes, heard);
        tally.firstInvalid().ifPresent(first -> {
            throw new IllegalStateException(summary + ". " + first);
        });
        return summary;
    }

    private void sendDue() {
        long[] lines = Arrays.copyOf(dueLines, due.size());
        tally.write(due, index -> "The write on line " + lines[index]);
        due.clear();
    }

    private void apply(WatchOp op) {
        if (op.hasWatch()) {
            Watch watch = op.getWatch();
            Watched before = watched.get(watch.getName());
            if (before != null && before.moves == watch.getMoves()) {
                before.query.replace(watch.getQuery());
            } else {
                var query = client.watch(watch.getName(), watch.getQuery(), watch.getMoves(), new Counter());
                watched.put(watch.getName(), new Watched(query, watch.getMoves()));
            }
        } else if (op.hasUnwatch() && watched.containsKey(op.getUnwatch())) {
            watched.remove(op.getUnwatch()).query.close();
        }
    }

    private void report(int played, List<Step> steps) {
        Duration left = Duration.ofMillis(waitMs(steps.size() - 1));
        String toGo = left.toSeconds() <= 0
                ? ""
                : String.format(
                        Locale.ROOT,
                        "; %d:%02d:%02d to go",
                        left.toHours(),
                        left.toMinutesPart(),
                        left.toSecondsPart());
        progress.accept("Played " + played + " of " + steps.size() + " operations" + toGo);
    }

    private long waitMs(int step) {
        return (long) Math.ceil(schedule.dueMs(step) - elapsedMs());
    }

    private double elapsedMs() {
        return (System.nanoTime() - startNanos) / 1e6;
    }

    private final class Counter implements WatchListener {
        @Override
        public void onResult(StandingQuery query, Changes changes) {
            results.increment();
        }

        @Override
        public void onError(StandingQuery query, StarlingException error) {
            tally.fail("The standing query " + query.name() + " failed: " + error.getMessage());
        }
    }
}
