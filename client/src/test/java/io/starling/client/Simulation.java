package io.starling.client;

import io.grpc.ClientInterceptor;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.inprocess.InProcessChannelBuilder;
import io.starling.client.internal.transport.Loop;
import io.starling.client.internal.transport.Settings;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs all of a client's loops on the test's own thread, on a clock that moves only when the test says so. Messages
 * take no time, and the clock stands still while one is under way, so nothing here can lose a race.
 */
final class Simulation implements Loop.Factory {
    final List<ClientInterceptor> interceptors = new ArrayList<>();

    private static final int PATIENCE_MILLIS = 60_000;

    private record Task(long dueNanos, long number, Runnable body) {}

    /** What DNS answers for a server. Any other stands for itself. */
    final Map<String, Supplier<List<String>>> names = new HashMap<>();

    private final Queue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::number));
    private long scheduled;
    private long nanos;

    @Override
    public Loop make(String name, Settings settings) {
        return new SimulatedLoop(settings);
    }

    synchronized long nanos() {
        return nanos;
    }

    /** Runs all that is due, which delivers every message. */
    void settle() {
        advance(0);
    }

    void advance(long millis) {
        long until = nanos() + millis * Loop.MILLI;
        for (Task task = takeDue(until); task != null; task = takeDue(until)) {
            task.body.run();
        }
    }

    /** As when the client's process is paused. */
    synchronized void jump(long millis) {
        nanos += millis * Loop.MILLI;
    }

    void advanceUntil(String what, BooleanSupplier condition) {
        settle();
        for (int waited = 0; !condition.getAsBoolean(); waited++) {
            if (waited == PATIENCE_MILLIS) {
                throw new AssertionError("Never happened: " + what);
            }
            advance(1);
        }
    }

    <T> T await(CompletableFuture<T> future) {
        advanceUntil("an outcome", future::isDone);
        return future.join();
    }

    /** Moves the clock to the next task, or else to the limit. */
    private synchronized @Nullable Task takeDue(long untilNanos) {
        Task next = tasks.isEmpty() || tasks.element().dueNanos > untilNanos ? null : tasks.remove();
        nanos = Math.max(nanos, next == null ? untilNanos : next.dueNanos);
        return next;
    }

    private synchronized void add(long delayNanos, Runnable body) {
        tasks.add(new Task(nanos + delayNanos, scheduled++, body));
    }

    private final class SimulatedLoop extends Loop {
        private final long originNanos = nanos();
        private volatile boolean ended;

        SimulatedLoop(Settings settings) {
            super(settings);
        }

        @Override
        public long now() {
            return nanos() - originNanos;
        }

        @Override
        public boolean schedule(long delayNanos, Runnable task) {
            if (!ended) {
                add(Math.max(0, delayNanos), () -> run(task));
            }
            return !ended;
        }

        @Override
        public void lookUp(String server, BiConsumer<List<String>, Status> whenDone) {
            List<String> found =
                    names.getOrDefault(server, () -> List.of(server)).get();
            Status status =
                    found.isEmpty() ? Status.UNAVAILABLE.withCause(new UnknownHostException(server)) : Status.OK;
            execute(() -> whenDone.accept(found, status));
        }

        @Override
        public ManagedChannel channelTo(String gateway) {
            return InProcessChannelBuilder.forName(gateway)
                    .executor(this::execute)
                    .disableRetry()
                    .intercept(interceptors)
                    .build();
        }

        @Override
        public void shutDown(Runnable last) {
            execute(last);
            settle();
            ended = true;
        }

        @Override
        public void awaitEnd() {}
    }
}
