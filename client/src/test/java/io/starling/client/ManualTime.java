package io.starling.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** A clock that moves only when the test says so. */
final class ManualTime implements Time {
    private record Ticker(ScheduledExecutorService thread, long periodNanos, Runnable tick) {}

    private final List<Ticker> tickers = new CopyOnWriteArrayList<>();
    private final AtomicLong nanos = new AtomicLong();

    @Override
    public long nanos() {
        return nanos.get();
    }

    @Override
    public void repeat(ScheduledExecutorService thread, long periodNanos, Runnable tick) {
        tickers.add(new Ticker(thread, periodNanos, tick));
    }

    /** Moves on tick by tick, and returns when the client has run them all. */
    void advance(long millis) {
        for (long left = millis * MILLI; left > 0; left -= Loop.TICK_NANOS) {
            long now = nanos.addAndGet(Loop.TICK_NANOS);
            tickers.stream()
                    .filter(ticker -> now % ticker.periodNanos == 0)
                    .forEach(ticker -> CompletableFuture.runAsync(ticker.tick, ticker.thread)
                            .join());
        }
    }

    /** As when the client's process is paused. */
    void jump(long millis) {
        nanos.addAndGet(millis * MILLI);
    }

    /** Waits in real time for the network. The limit only keeps a broken test from hanging. */
    static void await(String what, BooleanSupplier condition) {
        long deadline = System.nanoTime() + 30_000 * MILLI;
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() > deadline) {
                throw new AssertionError("Never happened: " + what);
            }
            LockSupport.parkNanos(MILLI / 2);
        }
    }
}
