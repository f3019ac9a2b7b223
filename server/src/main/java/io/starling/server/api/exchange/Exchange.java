package io.starling.server.api.exchange;

import com.google.common.primitives.Longs;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Copies;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.Tickets.Ticket;
import io.starling.model.BadInput;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.OpenWrites;
import io.starling.server.api.guard.Repeats;
import io.starling.server.api.guard.Scope;
import io.starling.server.api.guard.Workers;
import io.starling.server.api.intake.Connection;
import io.starling.server.api.intake.Writer;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request and its response. Its work runs on its {@link Lane}, which is the event loop while there is little of the
 * body to work through. Any other task that may take long or wait for the client needs {@link #leaveLoop} first.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing can be done about a close that fails.
public final class Exchange implements Budget.Holder {
    /** The most input that is worked through on the event loop at a time, which takes about a millisecond. */
    public static final int LIGHT_BYTES = 64 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);
    /** A message of many small fields takes so many times its encoded size. */
    private static final int PARSED_TIMES = 8;

    /** The buffer of a worker that writes an answer of several pieces. It counts until the exchange ends. */
    private static final int LONG_ANSWER_BYTES = 2 * LineOutput.PIECE_BYTES;

    /** So much of a body is worked through in one turn on a worker, while others wait. */
    private static final int TURN_BYTES = 2 * LIGHT_BYTES;

    private static final byte[] END = new byte[0];
    private static final Task NOTHING = () -> {};
    private static final long DROP_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MOST_DROP_PERIODS = 10;

    public interface Task {
        void run() throws IOException;
    }

    public interface Use<T> {
        void accept(T value) throws IOException;
    }

    public final Connection channel;
    public final HttpRequest request;
    public final Response response;
    public final Budget.Account memory;
    public final Workers workers;

    private final Lane lane;
    private volatile @Nullable Writer writer;
    private final BodyQueue chunks;
    private final CompletableFuture<@Nullable Void> over = new CompletableFuture<>();
    private volatile Runnable onRoom = () -> run(NOTHING);
    private volatile @Nullable Consumer<String> onEvicted;
    private volatile @Nullable LongConsumer onDropped;
    private volatile long nextDropNanos = Long.MIN_VALUE;
    private final AtomicInteger dropPeriods = new AtomicInteger();
    private volatile long bodyAwaitedSince = Budget.NOT_WAITING;
    private volatile long lineAwaitedSince = Budget.NOT_WAITING;
    private volatile long frameAwaitedSince = Budget.NOT_WAITING;
    private volatile long readerAwaitedSince = Budget.NOT_WAITING;
    private long hungrySince = Budget.NOT_WAITING;
    private volatile boolean offLoop;
    private volatile @Nullable Scope scope;
    private @Nullable Body body;
    /** Set until a body of writes has ended or been stopped. */
    private @Nullable OpenWrites openWrites;

    /** Set once the node has stopped the body in order to hang up. Its sender will send the rest elsewhere. */
    private volatile @Nullable RestOfWrites turnedAway;

    private boolean stopped;
    private boolean sent;
    private boolean received;
    private boolean admitted;
    private BooleanSupplier inputEnded = () -> false;

    /** @param changed runs on the event loop when the response has left, or there is room for more of the body */
    public Exchange(Connection channel, HttpRequest request, Budget budget, Workers workers, Runnable changed) {
        this.channel = channel;
        this.request = request;
        this.workers = workers;
        memory = budget.open(this);
        chunks = new BodyQueue(channel, memory, changed);
        lane = new Lane(channel, task -> onWorker(kind(), task), this::isHeavy);
        response = new Response(channel, request, memory, () -> onRoom.run(), () -> {
            sent = true;
            changed.run();
        });
    }

    /** Only a request that has shown its role has one. */
    public Scope scope() {
        return Objects.requireNonNull(scope);
    }

    public void setScope(Scope checked) {
        scope = checked;
    }

    /** Those of its space. */
    public Ports ports() {
        return scope().ports;
    }

    /** Runs a task on the lane, unless the response has ended. */
    public void run(Task task) {
        lane.execute(() -> {
            guarded(task);
            guarded(this::feed);
            if (turnedAway != null) {
                for (BodyQueue.Chunk chunk = chunks.take(); chunk != null; chunk = chunks.take()) {
                    drop(chunk);
                }
                chunks.onHanded();
            } else if (response.isEnded()) {
                chunks.abandon(this::drop); // Or they would hold the time back until the caller has read the response.
            }
        });
    }

    /** Runs a task beside the lane, in a turn of its space's. What the exchange holds stays counted until then. */
    public void onWorker(Workers.Kind kind, Runnable task) {
        Scope known = scope;
        memory.pin();
        workers.execute(known == null ? Workers.Line.COMMON : new Workers.Line(known.space, kind), () -> {
            try {
                task.run();
            } finally {
                memory.unpin();
            }
        });
    }

    private Workers.Kind kind() {
        return writer != null && writer.isLive() ? Workers.Kind.WRITES : Workers.Kind.CALLS;
    }

    /** From the next task on, all run on workers. */
    public void leaveLoop() {
        offLoop = true;
    }

    /** While it is, its tasks on the event loop give way to other callers'. That is for work that comes by the thousand. */
    public void setPatient(boolean patient) {
        lane.patient = patient;
    }

    /**
     * Leaves only its own space waiting for the body that has arrived, if that has waited since before this time. Its writes must
     * then be refused: all that has not gone to the gateway, the present chunk's too.
     */
    public Optional<Arrival> passOver(long beforeNanos) {
        Optional<Arrival> passed = chunks.passOver(beforeNanos);
        if (passed.isPresent() && writer != null) {
            writer.giveWay();
        }
        return passed;
    }

    private boolean isHeavy() {
        return offLoop || chunks.weight() + (body == null ? 0 : body.begunBytes()) > LIGHT_BYTES;
    }

    /** While it is, the memory that the exchange holds is waiting for its caller. */
    void setBodyAwaited(boolean awaited) {
        bodyAwaitedSince = awaited ? memory.nanos() : Budget.NOT_WAITING;
    }

    /** Since when part of a WebSocket's frame has been held, or {@link Budget#NOT_WAITING}. */
    public void setFrameAwaited(long sinceNanos) {
        frameAwaitedSince = sinceNanos;
    }

    @Override
    public long waitingSince() {
        return Longs.min(
                bodyAwaitedSince, lineAwaitedSince, frameAwaitedSince, readerAwaitedSince, response.waitingSince());
    }

    /** Since when lines have been kept back for a reader who is behind, or {@link Budget#NOT_WAITING}. */
    public void setReaderAwaited(long sinceNanos) {
        readerAwaitedSince = sinceNanos;
    }

    /** For a response that has begun and can still end with a reason. */
    public void whenEvicted(Consumer<String> end) {
        onEvicted = end;
    }

    @Override
    public void evict(String reason) {
        Consumer<String> end = onEvicted;
        // A writer's earlier lines may have applied, which a status of 503 would deny.
        if (!response.isStarted() && writer == null) {
            run(() -> refuse(Refusal.unavailable(reason)));
        } else if (end == null || response.hasWaited(Budget.GRACE_NANOS)) {
            channel.abortAfter(0);
        } else {
            end.accept(reason);
        }
    }

    @Override
    public void cutOff() {
        channel.abortAfter(0);
    }

    /** Runs on the event loop when the response has room again. By default the body hears of that, as a lull. */
    public void whenRoom(Runnable task) {
        onRoom = task;
    }

    /** Parses an input on the lane, unless the client has gone by the time that a large one has its turn. */
    public void parse(long bytes, Runnable parsing) {
        workers.parse(bytes, () -> {
            if (!over.isDone()) {
                parsing.run();
            }
        });
    }

    /** Runs when the response has left or the client has gone. */
    public void whenOver(Runnable cleanUp) {
        over.thenRunAsync(cleanUp, lane);
    }

    /** Starts to hand the body over. Without this call it is thrown away. */
    public void read(Body reader) {
        body = reader;
        response.inviteBody();
    }

    /** The same for a body that changes data. It stops with its space, or when the node sends its callers away. */
    public void readWrites(Body reader) {
        openWrites = OpenWrites.of(channel);
        whenOver(openWrites.add(() -> run(NOTHING)));
        read(reader);
    }

    /** Takes what hears, once a second at most, that a part of the body is thrown away, and when that arrived. */
    public void whenDropped(LongConsumer listener) {
        onDropped = listener;
    }

    /** A part of the body is thrown away unread. */
    public void onDropped(@Nullable Arrival arrival) {
        LongConsumer listener = onDropped;
        long nowNanos = memory.nanos();
        if (listener == null || nowNanos < nextDropNanos) {
            return;
        }
        boolean endless = !HttpUtil.isContentLengthSet(request) && (writer == null || writer.isLive());
        if (endless) {
            response.closeAfterwards(); // Or a sender who has missed the response's end would lose all its further
            // writes.
        }
        if (endless && dropPeriods.incrementAndGet() > MOST_DROP_PERIODS) {
            channel.abortAfter(0); // The response never leaves if its sender reads only once it has sent all.
        }
        nextDropNanos = nowNanos + DROP_PERIOD_NANOS;
        listener.accept(arrival == null ? nowNanos : arrival.earliestNanos());
    }

    private void drop(BodyQueue.Chunk chunk) {
        RestOfWrites rest = turnedAway;
        if (rest != null && writer != null && chunk.arrival() != null) {
            rest.settle(writer.openTicket(chunk.arrival()), chunk.bytes());
        } else if (chunk.bytes().length > 0) {
            onDropped(chunk.arrival());
        }
    }

    public boolean hasUnreadBody() {
        return !chunks.isEmpty();
    }

    /** A reply that is used on the lane, or that gives status 503. */
    public <T> Reply<T> reply(Use<T> use) {
        return new Reply<>() {
            @Override
            public void done(T value) {
                run(() -> use.accept(value));
            }

            @Override
            public void outdated(String reason) {
                run(() -> {
                    throw new Refusal(HttpResponseStatus.CONFLICT, reason);
                });
            }

            @Override
            public void unavailable(String reason) {
                run(() -> refuse(Refusal.unavailable(reason)));
            }

            @Override
            public boolean isShownIds() {
                return scope != null && scope.isShownIds();
            }

            @Override
            public boolean isAbandoned() {
                return over.isDone();
            }
        };
    }

    /** For a worker. Makes a message that may be large in its turn, counts it for as long as the response takes, and writes it. */
    public void answerWith(Supplier<Message> making) throws IOException {
        Message message = workers.make(() -> isGone() ? Empty.getDefaultInstance() : making.get());
        // An ordinary status is given however full the memory is, since that is when it is needed.
        if (message.getSerializedSize() > LIGHT_BYTES
                && !memory.shareAnswer(message, (long) PARSED_TIMES * message.getSerializedSize())) {
            throw Refusal.unavailable(memory.refusal());
        }
        answer(output -> output.results().status(message));
    }

    /** Whether its caller has gone, or has had the whole response. */
    public boolean isGone() {
        return over.isDone();
    }

    /** Writes the whole response. */
    public void answer(Use<LineOutput> writer) throws IOException {
        LineOutput output = new LineOutput((piece, length) -> {
            if (!response.isStarted()) {
                memory.add(LONG_ANSWER_BYTES);
            }
            response.send(piece, length);
        });
        writer.accept(output);
        output.finish(response::end);
    }

    /** Runs a task here, and turns what it throws into a response. */
    public void guarded(Task task) {
        if (isDone()) {
            return;
        }
        memory.pin();
        try {
            try {
                task.run();
            } catch (BadInput bad) {
                refuse(new Refusal(HttpResponseStatus.BAD_REQUEST, bad.getMessage()));
            } catch (Refusal refusal) {
                refuse(refusal);
            } catch (RuntimeException bug) {
                LOG.error("A request for {} failed", BadInput.quote(request.uri()), bug);
                refuse(new Refusal(HttpResponseStatus.INTERNAL_SERVER_ERROR, "internal error; see the node's log"));
            }
        } catch (IOException gone) {
            channel.close();
        } finally {
            memory.unpin();
        }
    }

    private boolean isDone() {
        return response.isEnded() || over.isDone();
    }

    private void refuse(Refusal refusal) throws IOException {
        if (body == null && refusal.status.codeClass() == HttpStatusClass.CLIENT_ERROR) {
            onDropped = null; // Nobody misses the body of an invalid request.
        }
        if (!response.isStarted()) {
            body = null; // The client may go on sending for long, and what was gathered is no longer counted.
        }
        if (response.isStarted()) {
            channel.close(); // The missing last chunk tells the client that the response is not whole.
        } else {
            response.status(refusal.status).type(Response.JSON);
            answer(output -> output.results().error(refusal.reason));
        }
    }

    private void feed() throws IOException {
        if (channel.eventLoop().inEventLoop() && isHeavy()) {
            run(NOTHING);
            return;
        }
        Optional<String> end = openWrites == null || body == null
                ? Optional.empty()
                : openWrites.stopped().or(ports().writes()::end).or(body::deadEnd);
        if (openWrites != null && body != null && end.isPresent()) {
            if (openWrites.stopped().isPresent() && writer != null && writer.isLive()) {
                turnedAway = new RestOfWrites(this, body.begunLine());
            }
            body.stop(end.get());
            openWrites = null;
            stopped = true;
        }
        long fedBytes = 0;
        boolean givesWay = false;
        do {
            BodyQueue.Chunk chunk;
            while (!givesWay && (body == null || body.hungry()) && !isDone() && (chunk = chunks.take()) != null) {
                fedBytes += chunk.bytes().length;
                if (body != null && !stopped) {
                    pass(chunk, body);
                } else {
                    drop(chunk);
                }
                givesWay = fedBytes >= TURN_BYTES && Workers.shouldGiveWay();
            }
            if (body != null && !response.isEnded()) {
                body.lull();
            }
            chunks.onHanded();
        } while (!givesWay && body != null && !isDone() && body.hungry() && !chunks.isEmpty());
        if (givesWay) {
            run(NOTHING);
        }
        if (body != null) {
            // The time for which the node took nothing is not the caller's.
            hungrySince = body.hungry() && !givesWay ? Math.min(hungrySince, memory.nanos()) : Budget.NOT_WAITING;
            lineAwaitedSince = Math.max(hungrySince, body.begunNanos());
        }
    }

    private void pass(BodyQueue.Chunk chunk, Body reader) throws IOException {
        if (chunk.arrival() != null) {
            reader.arriving(chunk.arrival());
        }
        if (chunk.bytes().length == 0) {
            openWrites = null;
            reader.end();
        } else {
            reader.chunk(chunk.bytes());
        }
    }

    // The rest is for the event loop.

    /** Its caller has shown the role that it needs. Without this call, none of the body is kept. */
    public void onAdmitted() {
        admitted = true;
        channel.onAdmitted();
    }

    /** Call it before any of the body has come, and only for a caller who may write. */
    public void expectWrites(boolean live, LongFunction<Ticket> tickets) {
        writer = new Writer(channel, live, Writer.ENDLESS_PATIENCE, tickets);
        chunks.expectWrites(writer);
    }

    public void onContent(ByteBuf bytes, boolean last) {
        received = last;
        if (last && writer != null) {
            writer.onWhole();
        }
        if (!admitted || (response.isEnded() && turnedAway == null)) {
            if (bytes.isReadable()) {
                onDropped(arrival());
            }
            return;
        }
        if (bytes.isReadable()) {
            chunks.add(ByteBufUtil.getBytes(bytes), arrival());
        }
        if (last) {
            chunks.add(END, arrival());
        }
        run(NOTHING);
    }

    private @Nullable Arrival arrival() {
        return writer == null ? null : writer.arrival();
    }

    public boolean hasRoomForContent() {
        return (sent && turnedAway == null) || received || !chunks.isFull();
    }

    public boolean isReceived() {
        return received;
    }

    /** Takes what tells whether the caller has closed its side of the connection. */
    public void followInput(BooleanSupplier ended) {
        inputEnded = ended;
    }

    boolean hasInputEnded() {
        return inputEnded.getAsBoolean();
    }

    public boolean isSent() {
        return sent;
    }

    public void close() {
        if (writer != null) {
            writer.close();
        }
        if (turnedAway == null) {
            chunks.abandon(this::drop);
        }
        memory.close();
        over.complete(null);
    }

    /** Which of its writes a proxy may also have sent to another node. */
    public Copies copies() {
        return Repeats.possible(request.headers()::get, channel.localAddress());
    }
}
