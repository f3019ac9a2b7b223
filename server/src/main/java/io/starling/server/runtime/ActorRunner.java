package io.starling.server.runtime;

import io.netty.util.internal.PlatformDependent;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.links.Flow;
import io.starling.cluster.links.Flows;
import io.starling.cluster.wire.Envelope;
import io.starling.model.Invariant;
import io.starling.server.transport.Frame;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Gives one actor its turns, on its loop or apart from it. A turn takes the messages and tasks that were waiting, then
 * the timers that are due, and ends with {@link Actor#onIdle}. Every call into the actor is made here, so that no failure
 * goes unseen.
 *
 * <p>Only the thread that has the actor hands it over, between turns, and it then wakes the other. So a caller that
 * queues something and wakes the wrong thread has queued it in time for the right one.
 */
final class ActorRunner {

    /** A rough cost of a message's objects, so that tiny ones cannot queue by the million. */
    private static final int MESSAGE_OVERHEAD_BYTES = 256;

    final Address self;
    final String name;
    final ActorLoop loop;
    final Workload workload = new Workload();
    final Timers timers = new Timers();
    final Outbox outbox;
    final Loans loans;
    final Flows flows;

    private final ThreadPlatform platform;
    private final Queue<Runnable> mail = PlatformDependent.newMpscQueue();
    private final LongTurns longTurns = new LongTurns(new YoungCollections()::count, System.nanoTime());
    private final AtomicLong mailBytes = new AtomicLong();
    private final AtomicBoolean swamped = new AtomicBoolean();
    private Actor actor = (from, message) -> {};

    private @Nullable ThreadLane lane;
    private volatile @Nullable Thread ownThread;
    private volatile boolean apart;
    private volatile boolean recalled;

    ActorRunner(ThreadPlatform platform, Address self, ActorLoop loop) {
        this.platform = platform;
        this.self = self;
        this.loop = loop;
        name = Slots.name(self.slot());
        flows = new Flows(self, this::post, () -> actor);
        outbox = new Outbox(loop, !self.isQueries());
        loans = new Loans(platform.transport.pool());
    }

    /** Must be called on the loop. */
    void start(Actor constructed) {
        actor = constructed;
        loop.add(this);
        post(() -> {});
    }

    /** Any thread may call. Only a message from this node comes with its flow. */
    void deliver(Address from, Frame frame, Envelope message, @Nullable Flow flow) {
        int bytes = frame.length() + MESSAGE_OVERHEAD_BYTES;
        mailBytes.addAndGet(bytes);
        post(() -> {
            mailBytes.addAndGet(-bytes);
            resumeIfDrained();
            if (flow != null) {
                flow.onGone(frame.length());
            }
            loans.add(message, frame.array());
            actor.onMessage(from, message);
        });
    }

    /** Any thread may call. */
    void leave(Address from, Envelope message) {
        mail.add(() -> actor.onMessage(from, message));
    }

    /** Any thread may call. */
    void post(Runnable task) {
        if (!platform.stopped()) {
            mail.add(task);
            wake();
        }
    }

    boolean hasMail() {
        return !mail.isEmpty() && !platform.stopped();
    }

    int mailCount() {
        return mail.size();
    }

    /** Must be called on the loop. Only an actor that is apart can fall behind its sockets. */
    void holdBackIfSwamped() {
        if (apart && mailBytes.get() > Flows.MOST_MAIL_BYTES) {
            loop.endpoint.holdBack(self.slot());
            swamped.set(true);
            resumeIfDrained();
        }
    }

    private void resumeIfDrained() {
        if (swamped.get() && mailBytes.get() <= Flows.MOST_MAIL_BYTES / 2 && swamped.compareAndSet(true, false)) {
            loop.execute(() -> loop.endpoint.resume(self.slot()));
        }
    }

    boolean isApart() {
        return apart;
    }

    void checkThread() {
        Invariant.check(
                apart ? Thread.currentThread().equals(ownThread) : loop.inEventLoop(),
                "Another thread has used what belongs to the actor %s.",
                name);
    }

    boolean hadLongTurnSince(long nanos) {
        return longTurns.anySince(nanos);
    }

    /** The thread that has the actor, if that is its own. */
    @Nullable
    Thread ownThread() {
        return apart ? ownThread : null;
    }

    /** Must be called on the loop, while the actor is there. */
    void goApart() {
        lane = lane == null ? new ThreadLane(name) : lane;
        recalled = false;
        apart = true;
        lane.execute(this::runApart);
    }

    /** Asks an actor that is apart to come back after its turn. */
    void recall() {
        recalled = true;
        wake();
    }

    /** Waits until a recalled actor's own thread has let go of it. */
    void awaitReturn() {
        while (apart) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
    }

    void turnIfDue() {
        long beganNanos = System.nanoTime();
        if (mail.isEmpty() && timers.delayNanos(beganNanos) > 0) {
            return;
        }
        longTurns.beforeTurn(beganNanos);
        workload.begin();
        try {
            turn(beganNanos);
        } catch (Throwable failure) {
            platform.fail(name, failure);
        }
        longTurns.afterTurn(beganNanos, workload.end());
    }

    private void turn(long beganNanos) {
        for (int left = mail.size(); left > 0; left--) {
            run(mail.remove());
        }
        for (Runnable task = timers.takeDue(beganNanos); task != null; task = timers.takeDue(beganNanos)) {
            run(task);
        }
        if (!platform.stopped()) {
            outbox.flush();
            actor.onIdle();
            outbox.flush();
        }
    }

    private void run(Runnable task) {
        if (!platform.stopped()) {
            task.run();
        }
    }

    private void runApart() {
        ownThread = Thread.currentThread();
        while (!recalled && !platform.stopped()) {
            turnIfDue();
            if (mail.isEmpty() && !recalled) {
                LockSupport.parkNanos(timers.delayNanos(System.nanoTime()));
            }
        }
        apart = false;
        if (!platform.stopped()) {
            loop.execute(() -> {});
        }
    }

    /** Any thread may call. */
    void wake() {
        if (!apart) {
            loop.wake();
        } else if (!Thread.currentThread().equals(ownThread)) {
            LockSupport.unpark(ownThread);
        }
    }
}
