package io.starling.cli;

import com.google.common.base.Throwables;
import java.util.function.Consumer;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;

/**
 * Ends a job that could not start a thread. Java exits only for a full heap. Netty and gRPC log this error and go on, and
 * whatever that thread was to do then never happens.
 */
final class ThreadShortage extends Handler {
    private final Consumer<Throwable> end;

    private ThreadShortage(Consumer<Throwable> end) {
        this.end = end;
    }

    static void endsProcess(String command) {
        Logger.getLogger("").addHandler(new ThreadShortage(cause -> {
            System.err.println("starling " + command + ": " + cause.getMessage()
                    + ". Allow it more threads or memory, and start it again.");
            System.err.flush();
            Runtime.getRuntime().halt(1);
        }));
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            Logger.getLogger(Main.class.getName())
                    .log(Level.SEVERE, "The thread " + thread.getName() + " failed", failure);
            System.err.flush();
        });
    }

    @Override
    public void publish(LogRecord record) {
        if (record.getThrown() != null) {
            Throwables.getCausalChain(record.getThrown()).stream()
                    .filter(OutOfMemoryError.class::isInstance)
                    .findFirst()
                    .ifPresent(end);
        }
    }

    @Override
    public void flush() {}

    @Override
    public void close() {}
}
