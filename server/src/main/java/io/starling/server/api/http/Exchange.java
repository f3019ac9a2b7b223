package io.starling.server.api.http;

import com.google.common.util.concurrent.MoreExecutors;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.starling.cluster.port.Reply;
import io.starling.model.BadInput;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.Workers;
import io.starling.server.api.intake.Connection;
import io.starling.server.api.intake.Writer;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request and its response. Its work runs on its lane: one task at a time, in order, on a worker thread that it
 * holds only while it has work. So a task may take long or wait for the client, and delays nobody else.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing can be done about a close that fails.
final class Exchange {
    private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);
    private static final byte[] END = new byte[0];

    interface Task {
        void run() throws IOException;
    }

    interface Use<T> {
        void accept(T value) throws IOException;
    }

    final Connection channel;
    final HttpRequest request;
    final Response response;
    final Budget.Account memory;
    final Workers workers;

    private final Executor lane;
    private final @Nullable Writer writer;
    private final BodyQueue chunks;
    private final CompletableFuture<@Nullable Void> over = new CompletableFuture<>();
    private volatile Runnable onRoom = () -> run(() -> {});
    private @Nullable Body body;
    private boolean sent;
    private boolean received;

    /** @param changed runs on the event loop when the response has left, or there is room for more of the body */
    Exchange(Connection channel, HttpRequest request, Budget budget, Workers workers, Runnable changed) {
        this.channel = channel;
        this.request = request;
        this.workers = workers;
        memory = budget.open();
        writer = WriteBody.writerOf(channel, request);
        chunks = new BodyQueue(channel, writer, memory, changed);
        lane = MoreExecutors.newSequentialExecutor(workers);
        response = new Response(channel, request, memory, () -> onRoom.run(), () -> {
            sent = true;
            changed.run();
        });
    }

    /** Runs a task on the lane, unless the response has ended. */
    void run(Task task) {
        lane.execute(() -> {
            guarded(task);
            guarded(this::feed);
        });
    }

    /** Runs on the event loop when the response has room again. By default the body hears of that, as a lull. */
    void whenRoom(Runnable task) {
        onRoom = task;
    }

    /** Parses an input on the lane, unless the client has gone by the time that a large one has its turn. */
    void parse(long bytes, Runnable parsing) {
        workers.parse(bytes, () -> {
            if (!over.isDone()) {
                parsing.run();
            }
        });
    }

    /** Runs when the response has left or the client has gone. */
    void whenOver(Runnable cleanUp) {
        over.thenRunAsync(cleanUp, lane);
    }

    /** Starts to hand the body over. Without this call it is thrown away. */
    void read(Body reader) {
        body = reader;
        response.inviteBody();
    }

    boolean hasUnreadBody() {
        return !chunks.isEmpty();
    }

    /** A reply that is used on the lane, or that gives status 503. */
    <T> Reply<T> reply(Use<T> use) {
        return new Reply<>() {
            @Override
            public void done(T value) {
                run(() -> use.accept(value));
            }

            @Override
            public void unavailable(String reason) {
                run(() -> refuse(Refusal.unavailable(reason)));
            }
        };
    }

    /** Writes the whole response. */
    void answer(Use<LineOutput> writer) throws IOException {
        LineOutput output = new LineOutput(response::send);
        writer.accept(output);
        response.end(output.rest());
    }

    /** Runs a task here, and turns what it throws into a response. */
    void guarded(Task task) {
        if (response.isEnded() || over.isDone()) {
            return;
        }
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
        }
    }

    private void refuse(Refusal refusal) throws IOException {
        if (response.isStarted()) {
            channel.close(); // The missing last chunk tells the client that the response is not whole.
        } else {
            response.status(refusal.status).type(Response.JSON);
            answer(output -> output.results.error(refusal.reason));
        }
    }

    private void feed() throws IOException {
        BodyQueue.Chunk chunk;
        while ((body == null || body.hungry()) && (chunk = chunks.take()) != null) {
            if (body != null) {
                pass(chunk, body);
            }
        }
        if (body != null && !response.isEnded()) {
            body.lull();
        }
        chunks.onHanded();
    }

    private static void pass(BodyQueue.Chunk chunk, Body reader) throws IOException {
        if (chunk.arrival() != null) {
            reader.arriving(chunk.arrival());
        }
        if (chunk.bytes().length == 0) {
            reader.end();
        } else {
            reader.chunk(chunk.bytes());
        }
    }

    // The rest is for the event loop.

    void onContent(ByteBuf bytes, boolean last) {
        received = last;
        if (response.isEnded()) {
            return;
        }
        if (bytes.isReadable()) {
            chunks.add(ByteBufUtil.getBytes(bytes));
        }
        if (last) {
            chunks.add(END);
        }
        run(() -> {});
    }

    /** What waits behind a response that its client does not read is late by the client's own doing. */
    void onUnwritable() {
        if (writer != null && received) {
            writer.close();
        }
    }

    boolean hasRoomForContent() {
        return sent || received || !chunks.isFull();
    }

    boolean isReceived() {
        return received;
    }

    boolean isSent() {
        return sent;
    }

    void close() {
        if (writer != null) {
            writer.close();
        }
        chunks.abandon();
        memory.close();
        over.complete(null);
    }
}
