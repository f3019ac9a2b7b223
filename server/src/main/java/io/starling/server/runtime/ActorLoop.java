package io.starling.server.runtime;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ScheduledFuture;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Meters;
import io.starling.cluster.env.NoMeters;
import io.starling.cluster.wire.Envelope;
import io.starling.server.net.Sockets;
import io.starling.server.net.Wakes;
import io.starling.server.transport.Endpoint;
import io.starling.server.transport.Frame;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A thread for one or more actors, with their sockets. Each pass reads the sockets, and then gives a turn to each actor
 * that has something to do. An actor that is {@linkplain Sharing apart} takes its turns elsewhere, and keeps the sockets.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Their tasks cannot fail.
final class ActorLoop extends SingleThreadIoEventLoop {
    final Endpoint endpoint;
    final Workload workload = new Workload();

    private final ThreadPlatform platform;
    private final @Nullable Sharing sharing;
    private final List<ActorRunner> actors = new ArrayList<>();
    private final Carriers carriers;
    private final Wakes wakes = new Wakes();
    private @Nullable ScheduledFuture<?> alarm;
    private long alarmNanos;
    private long turnsNanos;

    ActorLoop(ThreadPlatform platform, int slot) {
        super(null, new DefaultThreadFactory(Slots.loopName(slot), true), Sockets.ioHandlers());
        this.platform = platform;
        sharing = slot == Slots.ROUNDS && platform.cores > 1 ? new Sharing(workload, actors) : null;
        Meters meters = platform.metersOf.apply(Slots.loopName(slot));
        endpoint = platform.transport.open(slot, this, meters, this::receive);
        carriers = new Carriers(this, endpoint, platform.cores / 2, platform::newCarrier, System.nanoTime());
        if (!(meters instanceof NoMeters)) {
            DoubleConsumer bytes = meters.gauge("transport_queued_bytes", "Bytes that wait to be sent to other nodes.");
            scheduleWithFixedDelay(() -> bytes.accept((double) endpoint.queuedBytes()), 1, 1, TimeUnit.SECONDS);
        }
    }

    void add(ActorRunner actor) {
        actors.add(actor);
        actors.sort(Comparator.comparingInt(each -> Slots.urgency(each.self.slot())));
    }

    /** Gives no more turns to an actor that another has replaced. It must not be apart. */
    void remove(ActorRunner actor) {
        actors.remove(actor);
    }

    /** Whether the loop's actors must share its thread, however busy they are. */
    boolean isOnlyThread() {
        return sharing == null;
    }

    /** Any thread may call. */
    void wake() {
        wakeup(inEventLoop());
    }

    private void receive(String fromNode, Frame frame, Envelope message) {
        workload.begin();
        ActorRunner actor = platform.actor(frame.toSlot());
        if (actor != null) {
            var from = new Address(fromNode, frame.fromSlot());
            actor.deliver(from, frame, message, null);
            platform.spread(from, frame.toSlot(), message, true);
            actor.holdBackIfSwamped();
        }
    }

    /** Netty lets a poll sleep only when this is false. */
    @Override
    protected boolean hasTasks() {
        if (inEventLoop()) {
            for (int i = 0; i < actors.size(); i++) {
                if (!actors.get(i).isApart() && actors.get(i).hasMail()) {
                    return true;
                }
            }
        }
        return super.hasTasks();
    }

    /** Netty would go on until no task is left, and so an actor that works in small steps would starve its sockets. */
    @Override
    protected boolean runAllTasks(long timeoutNanos) {
        workload.begin();
        runScheduledAndExecutorTasks(1);
        boolean started = !actors.isEmpty(); // The thread starts before it has its endpoint.
        if (started) {
            takeTurns();
        }
        long now = workload.end();
        if (started && sharing != null && !platform.stopped()) {
            carriers.review(workload.workedNanos() - turnsNanos, now);
        }
        if (sharing != null) {
            sharing.review(now);
        }
        setAlarm(now);
        return true;
    }

    /** The actors for queries follow each other, and what they send costs no more packets and wake-ups than one's would. */
    private void takeTurns() {
        boolean queriesAreSlow = false;
        endpoint.flush();
        for (int i = 0; i < actors.size(); i++) {
            ActorRunner actor = actors.get(i);
            if (actor.isApart()) {
                continue;
            } else if (actor.self.isQueries() && queriesAreSlow) {
                actor.goApart(); // All get the same news, so its turn would be as long.
                continue;
            } else if (actor.self.isQueries()) {
                wakes.hold();
            } else {
                letGo();
            }
            long beforeNanos = actor.workload.workedNanos();
            actor.turnIfDue();
            long turnNanos = actor.workload.workedNanos() - beforeNanos;
            turnsNanos += turnNanos;
            queriesAreSlow |= actor.self.isQueries()
                    && turnNanos > Sharing.LONG_TURN_NANOS
                    && sharing != null
                    && actor.hadLongTurnSince(System.nanoTime() - turnNanos);
        }
        letGo();
    }

    private void letGo() {
        wakes.release();
        endpoint.flush();
    }

    private void setAlarm(long nowNanos) {
        long delayNanos = Timers.NEVER;
        for (int i = 0; i < actors.size(); i++) {
            if (!actors.get(i).isApart()) {
                delayNanos = Math.min(delayNanos, actors.get(i).timers.delayNanos(nowNanos));
            }
        }
        if (alarm != null && !alarm.isDone()) {
            if (alarmNanos == nowNanos + delayNanos) {
                return;
            }
            alarm.cancel(false);
        }
        alarmNanos = nowNanos + delayNanos;
        alarm = delayNanos == Timers.NEVER || isShuttingDown()
                ? null
                : schedule(() -> {}, delayNanos, TimeUnit.NANOSECONDS);
    }
}
