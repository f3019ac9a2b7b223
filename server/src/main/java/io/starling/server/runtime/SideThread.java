package io.starling.server.runtime;

import java.util.concurrent.TimeUnit;
import io.starling.server.net.Wakes;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives turns to actors that are {@linkplain Sharing apart} from their loop. Each actor has one, which runs only while it has
 * some. Those that share one are woken together, and what they send wakes each receiver once.
 */
final class SideThread {
    /** A sudden load shows in this before it does in any share of the time. */
static final long LONG_PASS_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

private final ThreadLane lane;
    private final BooleanSupplier stopped;
    private final Queue<ActorRunner> arrivals = new ConcurrentLinkedQueue<>();

    /** With those that are arriving. */
    private final AtomicInteger count = new AtomicInteger();

    private final List<ActorRunner> actors = new ArrayList<>();
    private final Wakes wakes = new Wakes();
    private volatile @Nullable Thread thread;

    SideThread(String name, BooleanSupplier stopped) {
        this.stopped = stopped;
        lane = new ThreadLane(name);
    }

    @Nullable
    Thread thread() {
        return thread;
    }

    /** The thread that has had the actor calls this, and no longer touches it. */
    void admit(ActorRunner actor) {
        boolean isFirst = count.getAndIncrement() == 0;
        arrivals.add(actor);
        if (isFirst) {
            lane.execute(this::run);
        } else {
            wake();
        }
    }

    /** Any thread may call. */
    void wake() {
        if (!Thread.currentThread().equals(thread)) {
            LockSupport.unpark(thread);
        }
    }

    private void run() {
        thread = Thread.currentThread();
        do {
            LockSupport.parkNanos(idleNanos());
            for (ActorRunner actor = arrivals.poll(); actor != null; actor = arrivals.poll()) {
                actors.add(actor);
            }
            takeTurns();
        } while (keepsAny());
    }

    private long idleNanos() {
        long now = System.nanoTime();
        long idleNanos = arrivals.isEmpty() ? Timers.NEVER : 0;
        for (int i = 0; i < actors.size(); i++) {
            ActorRunner actor = actors.get(i);
            idleNanos = Math.min(idleNanos, actor.hasMail() || isLeaving(actor) ? 0 : actor.timers.delayNanos(now));
        }
        return idleNanos;
    }

    private void takeTurns() {
        long beganNanos = System.nanoTime();
boolean isShared = actors.size() > 1;
        if (isShared) {
            wakes.hold();
        }
        for (int i = 0; i < actors.size(); i++) {
            actors.get(i).turnIfDue();
if (isShared && System.nanoTime() - beganNanos > LONG_PASS_NANOS) {
actors.forEach(ActorRunner::askForOwnThread);
                break;
            }
        }
        wakes.release();
    }

    private boolean keepsAny() {
        for (int i = actors.size() - 1; i >= 0; i--) {
            if (isLeaving(actors.get(i))) {
                actors.remove(i).handOver();
                if (count.decrementAndGet() == 0) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean isLeaving(ActorRunner actor) {
        return !equals(actor.wanted()) || stopped.getAsBoolean();
    }
}
