package io.starling.cluster.simulation;

import io.starling.api.v1.EventsRequest;
import io.starling.api.v1.FenceEvent;
import io.starling.cluster.port.FencePort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.sim.World;
import io.starling.cluster.simulation.Cluster.Gateway;
import io.starling.cluster.simulation.Violation.Promise;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Reads one channel. It often stops within a batch, stays away for a while, and goes on by its cursor at any gateway. */
final class EventFollower {
    private static final long SILENCE_NANOS = World.millis(1500);

    final String channel;
    final List<FenceEvent> events = new ArrayList<>();
    long progress;
    boolean restless = true;

    private final Cluster cluster;
    private final String space;
    private final SplittableRandom random;
    private String cursor = "";
    private @Nullable Session session;
    private long dueNanos;
    private String failure = "";

    EventFollower(Cluster cluster, String space, String channel) {
        this.space = space;
        this.cluster = cluster;
        this.channel = channel;
        random = cluster.world.random().split();
    }

    void keepUp() {
        if (cluster.world.nanos() >= dueNanos) {
            leave(SILENCE_NANOS);
            cluster.anyGateway().map(cluster::behind).ifPresent(gateway -> {
                var next = new Session(gateway);
                session = next;
                gateway.call(next::open);
            });
        }
    }

    @Override
    public String toString() {
        return "a reader of " + channel + " is at " + progress + ". " + failure;
    }

    private void leave(long awayNanos) {
        Session left = session;
        if (left != null) {
            left.gateway.call(() -> left.stream.ifPresent(FencePort.Events::close));
        }
        session = null;
        dueNanos = cluster.world.nanos() + awayNanos;
    }

    private final class Session implements Reply<FencePort.EventBatch> {
        final Gateway gateway;
        Optional<FencePort.Events> stream = Optional.empty();

        Session(Gateway gateway) {
            this.gateway = gateway;
        }

        void open() {
            stream = Optional.of(gateway.in(space)
                    .fences()
                    .events(EventsRequest.newBuilder()
                            .setChannel(channel)
                            .setAfter(cursor)
                            .build()));
            next();
        }

        private void next() {
            if (session == this) {
                stream.orElseThrow().next(new FencePort.EventsReply(this, this::gone));
            }
        }

        @Override
        public void done(FencePort.EventBatch batch) {
            try {
                batch.forEach((bytes, from, to, after) -> {
                    if (session == this) {
                        take(
                                FenceEvent.parser().parseFrom(bytes, from, to - from),
                                new String(after, StandardCharsets.US_ASCII));
                    }
                });
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            if (session == this) {
                cursor = batch.cursor();
                progress = Math.max(progress, batch.progress());
                dueNanos = cluster.world.nanos() + SILENCE_NANOS;
                cluster.world.after(random.nextLong(World.millis(60)), () -> gateway.call(this::next));
            }
        }

        private void take(FenceEvent event, String after) {
            if (event.getSnapshot() <= progress) {
                throw new Violation(Promise.EXACT, "an event came after all up to " + progress + " had: " + event);
            }
            events.add(event);
            progress = event.getSnapshot() - 1;
            cursor = after;
            if (restless && random.nextInt(60) == 0) {
                leave(random.nextLong(World.millis(1500)));
            }
        }

        @Override
        public void unavailable(String reason) {
            if (session == this) {
                failure = reason;
                leave(0);
            }
        }

        private void gone(String reason) {
            throw new Violation(
                    Promise.DURABLE, "events of " + channel + " after " + progress + " are lost: " + reason);
        }
    }
}
