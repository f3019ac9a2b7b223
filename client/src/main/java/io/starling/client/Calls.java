package io.starling.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.starling.api.v1.ExportRequest;
import io.starling.api.v1.StarlingGrpc;
import io.starling.client.Directory.Gateway;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Calls that are safe to repeat. One that fails goes to the next gateway, and a slow one goes there as well. */
final class Calls {
    private static final long SECOND_TRY_NANOS = 500 * Loop.MILLI;
    private static final int MAX_ATTEMPTS_AT_ONCE = 2;
    private static final int MAX_CALLS = 100_000;

    private final Loop loop;
    private final Directory directory;
    private final ClientOptions options;
    private final Set<Call<?, ?, ?>> open = new HashSet<>();
    private boolean closed;

    Calls(Loop loop, Directory directory, ClientOptions options) {
        this.loop = loop;
        this.directory = directory;
        this.options = options;
    }

    void start() {
        loop.startTicking(5 * Loop.TICK_NANOS, () -> List.copyOf(open).forEach(Call::tick));
    }

    /** Any thread may call. The parts of the first whole answer are assembled on the options' executor. */
    <Q, A, R> CompletableFuture<R> call(MethodDescriptor<Q, A> method, Q request, Function<List<A>, R> assemble) {
        var call = new Call<>(method, request, assemble);
        if (!loop.execute(call::start)) {
            call.result.completeExceptionally(StarlingException.closed());
        }
        return call.result;
    }

    /** Starts an export at a gateway that has not been tried, or at any once all have. */
    void export(Export export, Set<Gateway> tried) {
        Runnable start = () -> {
            Gateway gateway = pick(tried);
            var listener = export.listenerFor(gateway.address);
            export.started(gateway.call(
                    StarlingGrpc.getExportMethod(), CallOptions.DEFAULT, ExportRequest.getDefaultInstance(), listener));
        };
        if (!loop.execute(start)) {
            throw StarlingException.closed();
        }
    }

    void close() {
        closed = true;
        List.copyOf(open).forEach(call -> call.fail(StarlingException.closed()));
    }

    private Gateway pick(Set<Gateway> tried) {
        Gateway gateway = directory.next(tried);
        if (gateway == null) {
            tried.clear();
            return pick(tried);
        }
        tried.add(gateway);
        return gateway;
    }

    static boolean isWorthRetrying(Status status) {
        return switch (status.getCode()) {
            case UNAVAILABLE, CANCELLED, INTERNAL, UNKNOWN, ABORTED -> true;
            default -> false;
        };
    }

    private final class Call<Q, A, R> {
        final CompletableFuture<R> result = new CompletableFuture<>();
        private final MethodDescriptor<Q, A> method;
        private final Q request;
        private final Function<List<A>, R> assemble;
        private final Deadline deadline = Deadline.after(options.timeout.toNanos(), TimeUnit.NANOSECONDS);
        private final Map<Gateway, ClientCall<Q, A>> attempts = new HashMap<>();
        private final Set<Gateway> tried = new HashSet<>();
        private long heardNanos;
        private int failures;
        private @Nullable StarlingException lastFailure;

        Call(MethodDescriptor<Q, A> method, Q request, Function<List<A>, R> assemble) {
            this.method = method;
            this.request = request;
            this.assemble = assemble;
        }

        void start() {
            if (closed) {
                fail(StarlingException.closed());
            } else if (open.size() >= MAX_CALLS) {
                fail(new StarlingException(
                        Status.Code.RESOURCE_EXHAUSTED, MAX_CALLS + " calls are open already. Wait for some to end"));
            } else {
                open.add(this);
                attempt(pick(tried));
            }
        }

        void tick() {
            if (attempts.isEmpty() || attempts.size() >= MAX_ATTEMPTS_AT_ONCE) {
                return;
            }
            if (loop.awakeNanosSince(heardNanos) >= SECOND_TRY_NANOS) {
                Gateway other = directory.next(attempts.keySet());
                if (other != null) {
                    attempts.keySet().forEach(directory::suspect);
                    attempt(other);
                }
            }
        }

        private void attempt(Gateway gateway) {
            heardNanos = loop.now();
            var listener = new ClientCall.Listener<A>() {
                private final List<A> parts = new ArrayList<>(1);

                @Override
                public void onMessage(A part) {
                    heardNanos = loop.now();
                    parts.add(part);
                }

                @Override
                public void onClose(Status status, Metadata trailers) {
                    attempts.remove(gateway);
                    if (open.contains(Call.this)) {
                        onAttemptEnded(gateway, status, parts);
                    }
                }
            };
            var call = gateway.call(method, CallOptions.DEFAULT.withDeadline(deadline), request, listener);
            attempts.put(gateway, call);
            call.request(Integer.MAX_VALUE);
        }

        private void onAttemptEnded(Gateway gateway, Status status, List<A> parts) {
            if (status.isOk() && !parts.isEmpty()) {
                finish();
                var unused = result.completeAsync(() -> assemble.apply(parts), options.executor);
                return;
            }
            var failure = new StarlingException(gateway.address, status);
            if (!isWorthRetrying(status)) {
                // The last gateway that gave a reason says more than the clock does.
                boolean late = status.getCode() == Status.Code.DEADLINE_EXCEEDED;
                fail(late && lastFailure != null ? lastFailure : failure);
                return;
            }
            lastFailure = failure;
            directory.suspect(gateway);
            if (attempts.isEmpty()) {
                long delay = tried.size() < directory.addresses().size() ? 0 : Backoff.delayNanos(++failures, 0);
                if (delay >= deadline.timeRemaining(TimeUnit.NANOSECONDS)) {
                    fail(failure);
                } else {
                    loop.schedule(delay, this::retry);
                }
            }
        }

        private void retry() {
            if (open.contains(this)) {
                attempt(pick(tried));
            }
        }

        void fail(StarlingException failure) {
            finish();
            options.executor.execute(() -> result.completeExceptionally(failure));
        }

        private void finish() {
            open.remove(this);
            attempts.values().forEach(call -> call.cancel("No longer needed", null));
        }
    }
}
