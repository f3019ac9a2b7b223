package io.starling.server.runtime;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.starling.cluster.env.RecentShare;
import io.starling.server.net.Sockets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A thread for one or more actors, with their sockets and timers. Each turn reads the sockets, runs the tasks that were
 * waiting, and then ends the burst of each actor that did anything.
 */
final class ActorLoop extends SingleThreadIoEventLoop {
    private static final long BUSY_MEMORY_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

    final ThreadCpu cpu = new ThreadCpu();

    private final List<ActorEnv> actors = new ArrayList<>();
    private final RecentShare busy = new RecentShare(BUSY_MEMORY_NANOS);
    private boolean working;
    private long workStartNanos;
    private long workedNanos;
    private long sampledNanos = System.nanoTime();

    ActorLoop(String name) {
        super(null, new DefaultThreadFactory(name, true), Sockets.ioHandlers());
    }

    void add(ActorEnv actor) {
        actors.add(actor);
    }

    /** Netty would go on until no task is left, and so an actor that works in small steps would starve its sockets. */
    @Override
    protected boolean runAllTasks(long timeoutNanos) {
        startWork();
        runScheduledAndExecutorTasks(1);
        for (int i = 0; i < actors.size(); i++) {
            actors.get(i).endBurst();
        }
        working = false;
        workedNanos += System.nanoTime() - workStartNanos;
        return true;
    }

    void startWork() {
        if (!working) {
            working = true;
            workStartNanos = System.nanoTime();
        }
    }

    /** By the wall clock, not by CPU time: a thread that waits for a disk or a core has no time to spare either. */
    float busy() {
        long nowNanos = System.nanoTime();
        if (working) {
            workedNanos += nowNanos - workStartNanos;
            workStartNanos = nowNanos;
        }
        long elapsedNanos = nowNanos - sampledNanos;
        if (elapsedNanos > 0) {
            busy.add(Math.min(1, (double) workedNanos / elapsedNanos), elapsedNanos);
            workedNanos = 0;
            sampledNanos = nowNanos;
        }
        return busy.get();
    }
}
