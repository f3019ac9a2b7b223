package io.starling.verify.drive;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.verify.history.Event;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;

/** The one thread of a run, with its clock and its record. */
@SuppressWarnings("FutureReturnValueIgnored") // A task's failure ends the run.
final class Loop implements Executor {
    final CompletableFuture<Void> ended = new CompletableFuture<>();
    final Successes successes = new Successes();

    private final ScheduledThreadPoolExecutor thread =
            new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy());
    private final long startNanos = System.nanoTime();
    private final Consumer<Event> history;

    Loop(Consumer<Event> history) {
        this.history = history;
        record(Event.noted(Event.Kind.START, "", 0, 0, Long.toString(System.currentTimeMillis())));
    }

    long nowMicros() {
        return (System.nanoTime() - startNanos) / 1000;
    }

    void record(Event event) {
        history.accept(event);
        successes.accept(event);
    }

    void note(Event.Kind kind, String source, String note) {
        long now = nowMicros();
        record(Event.noted(kind, source, now, now, note));
    }

    @Override
    public void execute(Runnable task) {
        thread.execute(guarded(task));
    }

    void after(long millis, Runnable task) {
        thread.schedule(guarded(task), millis, MILLISECONDS);
    }

    void every(long millis, Runnable task) {
        thread.scheduleWithFixedDelay(guarded(task), millis, millis, MILLISECONDS);
    }

    void stop() {
        thread.shutdownNow();
    }

    private Runnable guarded(Runnable task) {
        return () -> {
            try {
                if (!ended.isDone()) {
                    task.run();
                }
            } catch (RuntimeException | Error e) {
                ended.completeExceptionally(e);
            }
        };
    }
}
