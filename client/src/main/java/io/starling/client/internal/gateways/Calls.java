package io.starling.client.internal.gateways;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.starling.api.CallHeaders;
import io.starling.api.WriteHeaders;
import io.starling.api.v1.Answer;
import io.starling.api.v1.Query;
import io.starling.client.StarlingException;
import io.starling.client.internal.transport.Addresses;
import io.starling.client.internal.transport.Failure;
import io.starling.client.internal.transport.Inbox;
import io.starling.client.internal.transport.Loop;
import io.starling.client.internal.transport.Settings;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Calls that are safe to repeat. One that fails goes to the next gateway, and so does one whose gateway is silent.
 * Repeats have a budget, so that an overloaded cluster gets little more than the callers ask.
 */
public final class Calls {
    private static final long SECOND_TRY_NANOS = 500 * Loop.MILLI;

    /** A gateway that answers other calls is only slow. It gives up a query by itself before this. */
    private static final long SLOW_SECOND_TRY_NANOS = 3_500 * Loop.MILLI;

    /** Each call earns a share of a repeat. The most that is saved covers what a lost gateway had under way. */
    private static final double REPEATS_PER_CALL = 0.2;

    private static final double MOST_SAVED_REPEATS = 5_000;

    /** A few callers can always repeat theirs. */
    private static final double REPEATS_PER_TICK = 5;

    private static final int MAX_ATTEMPTS_AT_ONCE = 2;
    private static final int MAX_CALLS = 100_000;

    /** Starts an attempt, and returns what cancels it. */
    private interface Sender<A> {
        Runnable send(Gateway gateway, long timeoutNanos, ClientCall.Listener<A> listener);
    }

    /** Has the last word on an answer, given how long ago the attempt left that has brought it. */
    public interface Judge<R> {
        R judge(R answer, long ageNanos);
    }

    private enum Kind {
        USUAL,

        /** These all take about as long, so one that others overtake shows a bad gateway. */
        SMALL,
        NEEDS_NO_CLUSTER
    }

    /** A busy caller's questions are gathered for this long. They wait for the next snapshot in any case. */
    private static final long GATHER_NANOS = 3 * Loop.MILLI;

    private final Loop loop;
    private final Inbox<Call<Answer, Answer>> questions;
    private final Directory directory;
    private final Settings settings;
    private final Set<Call<?, ?>> open = new LinkedHashSet<>();
    private final Set<Runnable> stops = new LinkedHashSet<>();
    private final Allowance repeats = new Allowance();

    /** When the newest of the small queries that have been answered was asked. */
    private final Front answered;

    private boolean closed;

    public Calls(Loop loop, Directory directory, Settings settings) {
        this.loop = loop;
        questions = new Inbox<>(loop, GATHER_NANOS, Call::start);
        this.directory = directory;
        this.settings = settings;
        this.answered = new Front(loop);
    }

    public void start() {
        loop.startTicking(5 * Loop.TICK_NANOS, () -> {
            repeats.earn(REPEATS_PER_TICK);
            List.copyOf(open).forEach(Call::tick);
        });
    }

    /** Any thread may call. The parts of the first whole answer are assembled on the options' executor. */
    public <Q, A, R> CompletableFuture<R> call(
            MethodDescriptor<Q, A> method, Q request, Function<List<A>, R> assemble) {
        return submit(new Call<>(sender(method, request, gateway -> loop.headers()), Kind.USUAL, assemble));
    }

    /** The same for an answer that says whether it is fresh. */
    public <Q, A, R> CompletableFuture<R> call(
            MethodDescriptor<Q, A> method, Q request, Function<List<A>, R> assemble, Judge<R> judge) {
        return submit(new Call<>(sender(method, request, gateway -> loop.headers()), Kind.USUAL, assemble, judge));
    }

    /** A reply, and whether the request was sent more than once. Another attempt may then have applied. */
    public record Replied<A>(A reply, boolean wasRepeated) {}

    /** The same for a call that changes something, and has one reply. */
    public <Q, A> CompletableFuture<Replied<A>> change(MethodDescriptor<Q, A> method, Q request) {
        return change(method, request, new Metadata());
    }

    public <Q, A> CompletableFuture<Replied<A>> change(MethodDescriptor<Q, A> method, Q request, Metadata more) {
        var attempts = new AtomicInteger();
        Sender<A> sender = sender(method, request, gateway -> {
            attempts.incrementAndGet();
            Metadata headers = loop.headers();
            headers.merge(more);
            headers.put(WriteHeaders.DIALED, Addresses.dialed(gateway.address));
            return headers;
        });
        return submit(new Call<>(sender, Kind.USUAL, parts -> new Replied<>(parts.get(0), attempts.get() > 1)));
    }

    /** The same for a call that makes sense while no cluster is known. Once one is, it goes only there. */
    public <Q, A, R> CompletableFuture<R> callEvenWithoutCluster(
            MethodDescriptor<Q, A> method, Q request, Function<List<A>, R> assemble) {
        Function<Gateway, Metadata> headers = gateway -> {
            Metadata usual = loop.headers();
            if (directory.conflict() == null) {
                usual.remove(CallHeaders.CLUSTER, Identity.UNSETTLED);
            }
            return usual;
        };
        return submit(new Call<>(sender(method, request, headers), Kind.NEEDS_NO_CLUSTER, assemble));
    }

    private <Q, A> Sender<A> sender(MethodDescriptor<Q, A> method, Q request, Function<Gateway, Metadata> headers) {
        return (gateway, timeoutNanos, listener) -> {
            var callOptions = CallOptions.DEFAULT.withDeadline(loop.deadlineAfter(timeoutNanos));
            var call = gateway.call(method, callOptions, headers.apply(gateway), request, listener);
            call.request(Integer.MAX_VALUE);
            return () -> call.cancel("No longer needed", null);
        };
    }

    /** The same for a query that an {@link AskLink} takes. */
    public CompletableFuture<Answer> ask(Query query, Judge<Answer> judge) {
        Sender<Answer> sender = (gateway, timeoutNanos, listener) -> {
            gateway.ask(query, listener);
            return () -> {};
        };
        Call<Answer, Answer> call = new Call<>(sender, Kind.SMALL, parts -> parts.get(0), judge);
        if (!questions.add(call)) {
            call.result.completeExceptionally(Failure.closed());
        }
        return call.result;
    }

    /** Gives, on the loop, a gateway that answers, and one that has not been tried if it can. Any thread may call. */
    public void withGateway(Set<Gateway> tried, Consumer<Gateway> use, Consumer<StarlingException> onNone) {
        Runnable start = () -> {
            Gateway gateway = directory.conflict() == null && directory.isCallable(true) ? pick(tried) : null;
            if (gateway != null && gateway.answering) {
                use.accept(gateway);
            } else {
                onNone.accept(directory.notCallable());
            }
        };
        if (!loop.execute(() -> directory.whenSurveyed(start))) {
            throw Failure.closed();
        }
    }

    boolean mayBeBalancer(Gateway gateway) {
        return directory.mayBeBalancer(gateway.address);
    }

    /** For work that is no call of these. It is stopped, on the loop, if the client closes before it is done. */
    void failAtClose(CompletableFuture<?> work, Runnable stop) {
        if (!loop.execute(() -> {
            if (closed) {
                stop.run();
            } else {
                stops.add(stop);
            }
        })) {
            throw Failure.closed();
        }
        var unused = work.whenComplete((result, failure) -> loop.execute(() -> stops.remove(stop)));
    }

    public void close() {
        closed = true;
        List.copyOf(stops).forEach(Runnable::run);
        questions.close();
        List.copyOf(open).forEach(call -> call.fail(Failure.closed()));
    }

    private <R> CompletableFuture<R> submit(Call<?, R> call) {
        if (!loop.execute(call::start)) {
            call.result.completeExceptionally(Failure.closed());
        }
        return call.result;
    }

    private boolean spendRepeat() {
        return repeats.spend(1, MOST_SAVED_REPEATS);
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

    public static boolean isWorthRetrying(Status status) {
        return switch (status.getCode()) {
            case UNAVAILABLE, CANCELLED, INTERNAL, UNKNOWN, ABORTED -> true;
            case RESOURCE_EXHAUSTED -> Failure.isLackOfRoom(status);
            default -> false;
        };
    }

    private final class Call<A, R> {
        final CompletableFuture<R> result = new CompletableFuture<>();
        private final Sender<A> sender;
        private final boolean small;
        private final boolean needsCluster;
        private final Function<List<A>, R> assemble;
        private final Judge<R> judge;
        private final long deadlineNanos = loop.now() + settings.timeout.toNanos();
        private final Map<Gateway, Runnable> attempts = new LinkedHashMap<>();
        private final Set<Gateway> tried = new HashSet<>();

        /** Attempts on connections that were given up. They may only be slow, so they stay until the call ends. */
        private final List<Runnable> stranded = new ArrayList<>(0);

        private int connection;
        private long heardNanos;
        private boolean begun;
        private int failures;
        private @Nullable Failure lastFailure;

        Call(Sender<A> sender, Kind kind, Function<List<A>, R> assemble) {
            this(sender, kind, assemble, (answer, ageNanos) -> answer);
        }

        Call(Sender<A> sender, Kind kind, Function<List<A>, R> assemble, Judge<R> judge) {
            this.judge = judge;
            this.small = kind == Kind.SMALL;
            this.needsCluster = kind != Kind.NEEDS_NO_CLUSTER;
            this.sender = sender;
            this.assemble = assemble;
        }

        void start() {
            if (closed) {
                fail(Failure.closed());
            } else if (open.size() >= MAX_CALLS) {
                fail(new StarlingException(
                        Status.Code.RESOURCE_EXHAUSTED, MAX_CALLS + " calls are open already. Wait for some to end"));
            } else {
                open.add(this);
                repeats.earn(REPEATS_PER_CALL);
                directory.whenSurveyed(this::tryToBegin);
            }
        }

        private void tryToBegin() {
            if (begun || !open.contains(this)) {
                return;
            }
            boolean inConflict = directory.conflict() != null;
            if (!inConflict && directory.isCallable(needsCluster)) {
                begun = true;
                attempt(pick(tried));
            } else if (inConflict || loop.now() >= deadlineNanos) {
                fail(directory.notCallable());
            }
        }

        void tick() {
            if (attempts.isEmpty()) {
                tryToBegin();
                return;
            }
            Gateway gateway = attempts.keySet().iterator().next();
            long lagNanos = small ? answered.lagNanos(heardNanos) : 0;
            if (lagNanos >= Front.LATE_NANOS && gateway.answeredNanos <= heardNanos) {
                directory.probation.impose(gateway.address);
            }
            if (loop.now() >= deadlineNanos) {
                onFailure(gateway, Status.DEADLINE_EXCEEDED);
            } else if (attempts.size() < MAX_ATTEMPTS_AT_ONCE && hasWaitedEnoughFor(gateway, lagNanos)) {
                Gateway other = directory.next(attempts.keySet());
                if (other != null && spendRepeat()) {
                    directory.suspect(gateway);
                    attempt(other);
                } else if (other == null && gateway.answersAfter(connection) && spendRepeat()) {
                    // The new connection may lead to another node.
                    stranded.add(attempts.remove(gateway));
                    attempt(gateway);
                }
            }
        }

        private boolean hasWaitedEnoughFor(Gateway gateway, long lagNanos) {
            return (lagNanos >= Front.LOST_NANOS && gateway.heardNanos <= heardNanos)
                    || loop.awakeNanosSince(Math.max(heardNanos, gateway.heardNanos)) >= SECOND_TRY_NANOS
                    || loop.awakeNanosSince(heardNanos) >= SLOW_SECOND_TRY_NANOS;
        }

        private void attempt(Gateway gateway) {
            long askedNanos = loop.now();
            heardNanos = askedNanos;
            int strandedBefore = stranded.size();
            var listener = new ClientCall.Listener<A>() {
                private final List<A> parts = new ArrayList<>(1);

                @Override
                public void onMessage(A part) {
                    if (small) {
                        answered.reach(askedNanos);
                        gateway.answeredNanos = Math.max(gateway.answeredNanos, askedNanos);
                    }
                    heardNanos = loop.now();
                    gateway.heardNanos = heardNanos;
                    parts.add(part);
                }

                @Override
                public void onClose(Status status, Metadata trailers) {
                    boolean isStranded = stranded.size() > strandedBefore;
                    if (!isStranded) {
                        attempts.remove(gateway);
                    }
                    if (open.contains(Call.this) && status.isOk() && !parts.isEmpty()) {
                        onAnswer(parts, askedNanos);
                    } else if (open.contains(Call.this) && !isStranded) {
                        onFailure(gateway, status);
                    }
                }
            };
            attempts.put(gateway, sender.send(gateway, deadlineNanos - heardNanos, listener));
            connection = gateway.connection();
        }

        private void onAnswer(List<A> parts, long askedNanos) {
            finish();
            var unused = result.completeAsync(
                    () -> judge.judge(assemble.apply(parts), loop.now() - askedNanos), settings.executor);
        }

        private void onFailure(Gateway gateway, Status status) {
            var failure = new Failure(gateway.address, status).orIfMoreTelling(lastFailure);
            boolean onlyHere = Failure.isDenial(status) && !directory.isDeniedByAll(status);
            if (!isWorthRetrying(status) && !onlyHere) {
                fail(failure.asException());
                return;
            }
            lastFailure = failure;
            directory.suspect(gateway);
            if (attempts.isEmpty()) {
                long delay = tried.size() < directory.addresses().size() ? 0 : Backoff.delayNanos(loop, ++failures, 0);
                if (delay >= deadlineNanos - loop.now() || !spendRepeat()) {
                    fail(failure.asException());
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
            settings.executor.execute(() -> result.completeExceptionally(failure));
        }

        private void finish() {
            open.remove(this);
            attempts.values().forEach(Runnable::run);
            stranded.forEach(Runnable::run);
        }
    }
}
