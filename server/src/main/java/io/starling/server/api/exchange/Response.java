package io.starling.server.api.exchange;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.intake.Connection;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.atomic.AtomicInteger;

/** The answer to one request. It has a length when it goes out in one piece, and is chunked otherwise. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which ends the exchange.
public final class Response {
    public static final String JSON = "application/json";
    public static final String JSON_LINES = "application/x-ndjson";

    private static final int MOST_UNSENT_BYTES = 2 * LineOutput.PIECE_BYTES;

    private final Connection channel;
    private final Budget.Account memory;
    private final Runnable onRoom;
    private final HttpRequest request;
    private final Runnable sent;
    private final HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    private volatile boolean keepAlive;
    private volatile boolean started;
    private volatile boolean ended;
    private final AtomicInteger postedWrites = new AtomicInteger();
    private boolean awaitsContinue;
    private long withheldBytes;
    private long unsentBytes;
    private boolean withinBudget = true;
    private boolean roomAwaited;

    /**
     * Both callbacks run on the event loop.
     *
     * @param onRoom runs when there is room again after {@link #hasRoom} has said no
     * @param sent runs once the last byte has left
     */
    Response(Connection channel, HttpRequest request, Budget.Account memory, Runnable onRoom, Runnable sent) {
        this.memory = memory;
        this.onRoom = onRoom;
        this.channel = channel;
        this.request = request;
        this.sent = sent;
        keepAlive = HttpUtil.isKeepAlive(request);
        awaitsContinue = HttpUtil.is100ContinueExpected(request);
        headers()
                .set(HttpHeaderNames.CONTENT_TYPE, JSON)
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                .set("x-content-type-options", "nosniff")
                .set("cross-origin-resource-policy", "same-origin");
    }

    public HttpHeaders headers() {
        return head.headers();
    }

    public Response status(HttpResponseStatus status) {
        head.setStatus(status);
        return this;
    }

    public Response type(String contentType) {
        headers().set(HttpHeaderNames.CONTENT_TYPE, contentType);
        return this;
    }

    /** Tells a client that waits for leave to send its body. */
    void inviteBody() {
        if (awaitsContinue) {
            awaitsContinue = false;
            inOrder(() -> channel.writeAndFlush(
                    new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE)));
        }
    }

    public void closeAfterwards() {
        keepAlive = false;
    }

    public boolean keepsAlive() {
        return keepAlive;
    }

    public boolean isStarted() {
        return started;
    }

    boolean isEnded() {
        return ended;
    }

    /** When the node is short of memory, there is room for one piece at a time. */
    public synchronized boolean hasRoom() {
        boolean room = unsentBytes < (withinBudget ? MOST_UNSENT_BYTES : 1);
        roomAwaited |= !room;
        return room;
    }

    /** Sends a piece. A worker first waits for a slow client, so the event loop should have little to send. */
    public void send(byte[] piece) throws IOException {
        if (!channel.eventLoop().inEventLoop()) {
            awaitRoom();
        }
        sendNow(piece);
    }

    /** For a caller that must never wait. */
    public void sendNow(byte[] piece) {
        if (isBodiless()) {
            withheldBytes += piece.length;
            return;
        }
        if (!started) {
            boolean chunked = request.protocolVersion().equals(HttpVersion.HTTP_1_1);
            HttpUtil.setTransferEncodingChunked(head, chunked);
            sendHead(chunked);
        }
        onQueued(piece.length);
        inOrder(() -> channel.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(piece)))
                .addListener(unused -> onLeft(piece.length)));
    }

    /** Sends the last piece without waiting. The connection's next request waits for it instead. */
    public void end(byte[] piece) {
        ended = true;
        if (!started) {
            HttpUtil.setContentLength(head, withheldBytes + piece.length);
            sendHead(true);
        }
        onQueued(piece.length);
        inOrder(() -> channel.writeAndFlush(new DefaultLastHttpContent(
                        isBodiless() ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(piece)))
                .addListener(unused -> sent.run()));
    }

    /** Until the kernel takes them, the bytes lie outside the heap. */
    private synchronized void onQueued(int bytes) {
        unsentBytes += bytes;
        withinBudget = memory.add(bytes);
    }

    /** Also called for a piece that failed, so nobody waits on a closed channel. */
    private void onLeft(int bytes) {
        memory.give(bytes);
        synchronized (this) {
            unsentBytes -= bytes;
            if (!roomAwaited || !hasRoom()) {
                return;
            }
            roomAwaited = false;
            notifyAll();
        }
        onRoom.run();
    }

    private synchronized void awaitRoom() throws IOException {
        while (!hasRoom()) {
            try {
                wait();
            } catch (InterruptedException interrupted) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException();
            }
        }
        if (!channel.isActive()) {
            throw new ClosedChannelException();
        }
    }

    /** Netty's encoder does not see the request, so it would send a body for HEAD too. */
    private boolean isBodiless() {
        return request.method().equals(HttpMethod.HEAD);
    }

    private void sendHead(boolean delimited) {
        started = true;
        // A client that was not invited may or may not send its body, so what comes next cannot be told apart.
        keepAlive = keepAlive && delimited && !awaitsContinue;
        headers().set(HttpHeaderNames.CONNECTION, keepAlive ? "keep-alive" : "close");
        inOrder(() -> channel.write(head));
    }

    /** Netty queues a write from another thread and makes one from the loop at once, which would overtake it. */
    private void inOrder(Runnable write) {
        if (channel.eventLoop().inEventLoop() && postedWrites.get() == 0) {
            write.run();
            return;
        }
        postedWrites.incrementAndGet();
        channel.post(() -> {
            write.run();
            postedWrites.decrementAndGet();
        });
    }
}
