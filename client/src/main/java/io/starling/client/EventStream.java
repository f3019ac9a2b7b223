package io.starling.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import io.grpc.Status;
import io.starling.api.v1.EventsFrame;
import io.starling.api.v1.EventsRequest;
import io.starling.api.v1.StarlingGrpc;
import io.starling.client.internal.gateways.Backoff;
import io.starling.client.internal.gateways.Calls;
import io.starling.client.internal.gateways.Gateway;
import io.starling.client.internal.transport.Failure;
import io.starling.client.internal.transport.Loop;
import io.starling.client.internal.writes.OwnWrites;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A channel's events, read frame by frame on one thread. When its gateway fails or stands still, it goes on at another
 * from its cursor, so each event comes once and in order.
 */
public final class EventStream implements AutoCloseable {
    /** Begins with the oldest event that is kept. */
    public static final String OLDEST = "";

    /** Begins with the writes that follow the call, also if the first gateway fails. */
    public static final String NOW = "now";

    private static final int FRAMES_AHEAD = 4;
    private static final long PATIENCE_NANOS = 1_000 * Loop.MILLI;
    private static final int MOST_DOUBLINGS = 3;

    /** More than a failover takes. */
    private static final int FAILURES_TO_TELL = 6;

    private static final String SINCE = "since-";

    /** The pace of the cluster's time while it catches up with the voters' clocks. */
    private static final double FASTEST_CLOCK = 1 + SnapshotTimes.CLOCK_DRIFT;

    /** It may also run slow by that much. The rest lets an estimate that is too early catch up. */
    private static final double MOST_TIME_PER_CLUSTER_TIME = 1.1;

    private final Loop loop;
    private final Calls calls;
    private final OwnWrites own;
    private final SnapshotTimes times;
    private final String channel;
    private final long openedNanos;
    private final Set<Gateway> tried = new HashSet<>();
    private volatile Attempt attempt;
    private volatile boolean closed;
    private String cursor;
    private int failures;
    private @Nullable StarlingException failure;

    EventStream(Loop loop, Calls calls, OwnWrites own, String channel, String after) {
        this.own = own;
        this.loop = loop;
        this.calls = calls;
        this.channel = channel;
        times = new SnapshotTimes(loop, calls);
        cursor = after;
        openedNanos = loop.now();
        attempt = new Attempt();
    }

    /**
     * Waits for the next frame, which may have no events. Returns null if none came in time, and the stream then goes on.
     *
     * @throws StarlingException if no gateway would do better: with {@code OUT_OF_RANGE} if the next events are no longer kept
     */
    public @Nullable EventsFrame next(Duration timeout) throws InterruptedException {
        long untilNanos = loop.now() + timeout.toNanos();
        do {
            if (closed || failure != null) {
                throw failure != null ? failure : Failure.closed();
            }
            long patienceNanos = PATIENCE_NANOS << Math.min(failures, MOST_DOUBLINGS);
            Object news = attempt.await(Math.min(untilNanos - loop.now(), patienceNanos - attempt.stillNanos));
            if (news instanceof Since since) {
                cursor = SINCE + since.time;
                attempt.cancel();
                tried.clear();
                attempt = new Attempt();
            } else if (news instanceof Timed timed) {
                long ageNanos = Math.max(loop.now() - timed.leftNanos, times.ageNanos(timed.frame.getProgress()));
                EventsFrame frame = own.judge(timed.frame, ageNanos);
                if (!frame.getCursor().equals(cursor)) {
                    cursor = frame.getCursor();
                    attempt.stillNanos = 0;
                    failures = 0;
                }
                attempt.onLoop(call -> call.request(1));
                return frame;
            } else if (news instanceof StarlingException lasting) {
                failure = lasting;
                throw lasting;
            } else if (!closed && (news != null || attempt.stillNanos >= patienceNanos)) {
                attempt.cancel();
                if (failures == FAILURES_TO_TELL) {
                    Loop.LOG.log(
                            System.Logger.Level.WARNING,
                            "The events of " + channel + " do not come, and their reader keeps trying: "
                                    + attempt.trouble);
                }
                TimeUnit.NANOSECONDS.sleep(Backoff.delayNanos(loop, ++failures, 0));
                attempt = new Attempt();
            }
        } while (loop.now() < untilNanos);
        return null;
    }

    /** The place after the last frame. Store it with what was made of the events, and a new stream can go on from it. */
    public String cursor() {
        return cursor;
    }

    /** Any thread may call it. */
    @Override
    public void close() {
        closed = true;
        attempt.cancel();
    }

    /** The cluster's time at the call, or a little earlier. To a gateway, "now" is only when the request arrives. */
    private record Since(long time) {}

    /** A frame, and when it left its gateway at the latest. It may have waited since, on the way or for the reader. */
    private record Timed(EventsFrame frame, long leftNanos) {}

    /** One call to one gateway. */
    private final class Attempt extends ClientCall.Listener<EventsFrame> {
        /** Frames, and then a status that is worth another attempt, or an exception that is not. */
        final BlockingQueue<Object> news = new LinkedBlockingQueue<>();

        /** For how long the reader has had nothing to read, since the cursor last moved or part of a frame came. */
        long stillNanos;

        volatile String trouble = "No gateway has made progress";

        private @Nullable Timed last;
        private boolean foundNothing;
        private long lookedNanos;
        private final AtomicBoolean frameGrew = new AtomicBoolean();

        private final String after = cursor;
        private @Nullable ClientCall<?, ?> call;
        private String address = "";
        private volatile boolean cancelled;

        Attempt() {
            calls.withGateway(tried, this::start, none -> {
                trouble = String.valueOf(none.getMessage());
                news.add(
                        Calls.isWorthRetrying(none.code().toStatus()) || none.code() == Status.Code.DEADLINE_EXCEEDED
                                ? Status.UNAVAILABLE
                                : none);
            });
        }

        /** The caller's own time counts only after a look that has found nothing. */
        @Nullable
        Object await(long nanos) throws InterruptedException {
            long beganNanos = foundNothing ? lookedNanos : loop.now();
            Object next = news.poll(nanos, TimeUnit.NANOSECONDS);
            foundNothing = next == null;
            lookedNanos = loop.now();
            stillNanos = foundNothing && frameGrew.getAndSet(false) ? 0 : stillNanos + lookedNanos - beganNanos;
            return next;
        }

        private CallOptions noticingBytes() {
            return CallOptions.DEFAULT.withStreamTracerFactory(new ClientStreamTracer.Factory() {
                @Override
                public ClientStreamTracer newClientStreamTracer(ClientStreamTracer.StreamInfo info, Metadata headers) {
                    return new ClientStreamTracer() {
                        @Override
                        public void inboundWireSize(long bytes) {
                            if (bytes > 0) {
                                frameGrew.set(true);
                            }
                        }
                    };
                }
            });
        }

        private void start(Gateway gateway) {
            if (!cancelled && !closed) {
                var request = EventsRequest.newBuilder()
                        .setChannel(channel)
                        .setAfter(after)
                        .build();
                address = gateway.address;
                call = gateway.call(StarlingGrpc.getEventsMethod(), noticingBytes(), loop.headers(), request, this);
                call.request(FRAMES_AHEAD);
            }
        }

        @Override
        public void onMessage(EventsFrame frame) {
            long passedMs = (long) Math.ceil(FASTEST_CLOCK * (double) (loop.now() - openedNanos) / Loop.MILLI);
            news.add(frame.getTime() == 0 ? timed(frame) : new Since(frame.getTime() - passedMs));
            frameGrew.set(false);
        }

        /** No more time lies between two frames than their snapshots show, unless the gateway itself fell behind. */
        private Timed timed(EventsFrame frame) {
            long leftNanos = loop.now();
            if (last != null) {
                double gapNanos = 1000 * MOST_TIME_PER_CLUSTER_TIME * (frame.getProgress() - last.frame.getProgress());
                leftNanos = (long) Math.min((double) leftNanos, last.leftNanos + gapNanos);
            }
            last = new Timed(frame, leftNanos);
            return last;
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            if (status.isOk() || Calls.isWorthRetrying(status)) {
                trouble = new Failure(address, status).message();
                news.add(status);
            } else {
                news.add(new Failure(address, status).asException());
            }
        }

        void cancel() {
            cancelled = true;
            onLoop(open -> open.cancel("No longer needed", null));
        }

        void onLoop(Consumer<ClientCall<?, ?>> use) {
            loop.execute(() -> {
                if (call != null) {
                    use.accept(call);
                }
            });
        }
    }
}
