package io.starling.cli.demo;

import java.util.concurrent.CompletableFuture;

/** Turns Ctrl-C into a request to stop, and keeps the JVM alive until the demo has cleaned up. */
final class Ending implements AutoCloseable {
    private final CompletableFuture<Void> cleanedUp = new CompletableFuture<>();
    private volatile boolean requested;

    Ending() {
        Runtime.getRuntime().addShutdownHook(new Thread(this::holdExit, "demo-ending"));
    }

    boolean isRequested() {
        return requested;
    }

    private void holdExit() {
        requested = true;
        if (!cleanedUp.isDone()) {
            System.err.println("\nStopping");
            cleanedUp.join();
        }
    }

    @Override
    public void close() {
        cleanedUp.complete(null);
    }
}
