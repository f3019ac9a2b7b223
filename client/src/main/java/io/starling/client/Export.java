package io.starling.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.ExportRequest;
import io.starling.api.v1.StarlingGrpc;
import io.starling.client.internal.gateways.Backoff;
import io.starling.client.internal.gateways.Calls;
import io.starling.client.internal.gateways.Gateway;
import io.starling.client.internal.transport.Failure;
import io.starling.client.internal.transport.Loop;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the cluster holds, at one snapshot, read part by part on one thread. It fails over until the first
 * part has come. After that another gateway would have another snapshot, so a failure ends it.
 */
public final class Export implements AutoCloseable {
    private static final int PARTS_AHEAD = 4;
    private static final Duration LEAST_PATIENCE = Duration.ofSeconds(30);

    private sealed interface Event {}

    private record Part(ExportPart part) implements Event {}

    private record End(@Nullable StarlingException failure, boolean isWorthRetrying) implements Event {
        End(String gateway, Status status) {
            this(status.isOk() ? null : new Failure(gateway, status).asException(), Calls.isWorthRetrying(status));
        }
    }

    private final ExportRequest request;
    private final Loop loop;
    private final Calls calls;
    private final long retryUntilNanos;
    private final long patienceNanos;
    private final Set<Gateway> tried = new HashSet<>();

    /** Bounded by the parts that were requested. */
    private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();

    /** Touched only on the loop. */
    private @Nullable ClientCall<?, ?> call;

    private boolean begun;
    private int failures;
    private @Nullable End end;

    Export(ExportRequest request, Loop loop, Calls calls, Duration timeout) {
        this.request = request;
        this.loop = loop;
        this.calls = calls;
        this.retryUntilNanos = loop.now() + timeout.toNanos();
        this.patienceNanos = Math.max(timeout.toNanos(), LEAST_PATIENCE.toNanos());
        calls.withGateway(tried, this::start, this::onNotStarted);
    }

    /**
     * Waits for the next part, or returns null after the last.
     *
     * @throws StarlingException if the export broke off
     */
    public @Nullable ExportPart next() throws InterruptedException {
        while (end == null) {
            Event event = events.poll(patienceNanos, TimeUnit.NANOSECONDS);
            if (event instanceof Part part) {
                begun = true;
                loop.execute(() -> request(1));
                return part.part;
            }
            End ended = event == null ? new End("the cluster", Status.DEADLINE_EXCEEDED) : (End) event;
            if (!begun && ended.isWorthRetrying && loop.now() < retryUntilNanos) {
                TimeUnit.NANOSECONDS.sleep(Backoff.delayNanos(loop, ++failures, 0));
                calls.withGateway(tried, this::start, this::onNotStarted);
            } else {
                end = ended;
            }
        }
        if (end.failure != null) {
            throw end.failure;
        }
        return null;
    }

    @Override
    public void close() {
        loop.execute(() -> {
            if (call != null) {
                call.cancel("The export was closed", null);
            }
        });
    }

    private ClientCall.Listener<ExportPart> listenerFor(String gateway) {
        return new ClientCall.Listener<>() {
            @Override
            public void onMessage(ExportPart part) {
                events.add(new Part(part));
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
                events.add(new End(gateway, status));
            }
        };
    }

    private void onNotStarted(StarlingException failure) {
        events.add(new End(failure, failure.code() != Status.Code.FAILED_PRECONDITION));
    }

    private void start(Gateway gateway) {
        call = gateway.call(
                StarlingGrpc.getExportMethod(),
                CallOptions.DEFAULT,
                loop.headers(),
                request,
                listenerFor(gateway.address));
        request(PARTS_AHEAD);
    }

    private void request(int parts) {
        if (call != null) {
            call.request(parts);
        }
    }
}
