package io.starling.server.api.exchange;

import io.starling.server.api.guard.Workers;
import io.starling.server.api.intake.Connection;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one exchange's tasks, one at a time and in order. While they are light it does so on the connection's event loop,
 * since waking another thread would cost more than they do. Otherwise they take turns on the workers.
 */
final class Lane implements Executor {
    private final Connection connection;
    private final Executor workers;
    private final BooleanSupplier heavy;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>(4);
    private boolean running;

    /** Whether its tasks give way to the loop's other work. */
    volatile boolean patient;

    /** @param heavy whether the next task may take long or wait; it is asked only between tasks */
    Lane(Connection connection, Executor workers, BooleanSupplier heavy) {
        this.connection = connection;
        this.workers = workers;
        this.heavy = heavy;
    }

    @Override
    public void execute(Runnable task) {
        synchronized (this) {
            tasks.add(task);
            if (running) {
                return;
            }
            running = true;
        }
        if (heavy.getAsBoolean()) {
            workers.execute(this::runOnWorker);
        } else if (patient) {
            connection.postChore(this::runOnLoop);
        } else {
            connection.post(this::runOnLoop);
        }
    }

    private void runOnLoop() {
        while (!heavy.getAsBoolean()) {
            Runnable task = next();
            if (task == null) {
                return;
            }
            task.run();
        }
        synchronized (this) {
            running = !tasks.isEmpty();
            if (!running) {
                return;
            }
        }
        workers.execute(this::runOnWorker);
    }

    private void runOnWorker() {
        for (Runnable task = next(); task != null; task = next()) {
            task.run();
            if (Workers.shouldGiveWay() && hasTasks()) {
                workers.execute(this::runOnWorker);
                return;
            }
        }
    }

    private synchronized boolean hasTasks() {
        return !tasks.isEmpty();
    }

    private synchronized @Nullable Runnable next() {
        running = !tasks.isEmpty();
        return tasks.poll();
    }
}
