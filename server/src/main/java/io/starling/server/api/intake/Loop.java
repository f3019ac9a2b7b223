package io.starling.server.api.intake;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.internal.PlatformDependent;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** An event loop that says, after each poll, up to when its sockets' live writes have been handed over. */
final class Loop extends SingleThreadIoEventLoop {
    /** The JDK takes 1,024 events from one epoll and 256 from one kqueue, its own wake-up included. */
    private static final int FULL_POLL = PlatformDependent.normalizedOs().equals("linux") ? 1023 : 255;

    /** Netty would run tasks for a second before it looked at the sockets again. */
    private static final long MOST_TASK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Chores give way to the sockets and the tasks after this long. */
    private static final long MOST_CHORE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** An answer that is younger than this is not worth a wake-up. */
    private static final long RECENT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    final LongSupplier clock;
    final Allowance allowance;
    private final Set<Backlog> backlogs = new LinkedHashSet<>();
    private final Queue<Runnable> chores = PlatformDependent.newMpscQueue();
    private long turn;
    private long polledNanos;
    private long mostHandedNanos;
    private volatile long handedNanos;
    private volatile long answeredTurn;
    private volatile boolean pollWanted;

    Loop(
            IoEventLoopGroup parent,
            Executor executor,
            IoHandlerFactory handlers,
            LongSupplier clock,
            Allowance allowance) {
        super(parent, executor, handlers);
        this.clock = clock;
        this.allowance = allowance;
        polledNanos = clock.getAsLong();
        handedNanos = polledNanos;
        mostHandedNanos = polledNanos;
    }

    /** Any thread may ask. */
    long handedNanos() {
        return handedNanos;
    }

    /** A poll that sleeps vouches only for when it began, so this ends it and has another begin. Any thread may call. */
    void pollSoon(long nowNanos) {
        if (!pollWanted && nowNanos - handedNanos >= RECENT_NANOS) {
            pollNow();
        }
    }

    void pollNow() {
        pollAgain();
        wakeup(inEventLoop());
    }

    /** Keeps the next poll from sleeping. */
    void pollAgain() {
        pollWanted = true;
    }

    /** The turn that gave {@link #handedNanos}. Any thread may ask. */
    long answeredTurn() {
        return answeredTurn;
    }

    /** Up to when every socket that is not a backlog has been read. */
    long polledNanos() {
        return polledNanos;
    }

    /** The latest that the intake's time can be, as long as a connection of this loop holds the allowance. */
    long mostVouchedNanos() {
        return allowance.mostVouchedNanos(mostHandedNanos);
    }

    /** Counts the polls. */
    long turn() {
        return turn;
    }

    /** Any thread may call. */
    void addChore(Runnable chore) {
        chores.add(chore);
        wakeup(inEventLoop());
    }

    void track(Backlog backlog) {
        backlogs.add(backlog);
    }

    @Override
    protected int runIo() {
        turn++;
        boolean wanted = pollWanted;
        long startNanos = clock.getAsLong();
        int events = super.runIo();
        if (events < FULL_POLL) {
            if (wanted) {
                pollWanted = false;
            }
            polledNanos = startNanos;
            handedNanos = oldestWait(startNanos);
            mostHandedNanos = Math.max(mostHandedNanos, handedNanos);
            answeredTurn = turn;
        }
        return events;
    }

    /** Netty lets a poll sleep only when this is false. */
    @Override
    protected boolean hasTasks() {
        return pollWanted || !chores.isEmpty() || super.hasTasks();
    }

    @Override
    protected boolean runAllTasks(long timeoutNanos) {
        boolean ran = super.runAllTasks(Math.min(timeoutNanos, MOST_TASK_NANOS));
        long endNanos = System.nanoTime() + MOST_CHORE_NANOS;
        for (Runnable chore = chores.poll();
                chore != null;
                chore = System.nanoTime() < endNanos ? chores.poll() : null) {
            safeExecute(chore);
        }
        return ran;
    }

    private long oldestWait(long startNanos) {
        long oldestNanos = startNanos;
        for (Iterator<Backlog> each = backlogs.iterator(); each.hasNext(); ) {
            OptionalLong since = each.next().waitingSince(startNanos);
            if (since.isPresent()) {
                oldestNanos = Math.min(oldestNanos, since.getAsLong());
            } else {
                each.remove();
            }
        }
        return oldestNanos;
    }
}
