package io.starling.server.api.exchange;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AsciiString;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.Workers;
import io.starling.server.api.intake.Connection;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The answer to one request. It has a length when it goes out in one piece, and is chunked otherwise. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which ends the exchange.
public final class Response {
    public static final AsciiString JSON = HttpHeaderValues.APPLICATION_JSON;
    public static final AsciiString JSON_LINES = AsciiString.cached("application/x-ndjson");

    private static final AsciiString SNIFFING = AsciiString.cached("x-content-type-options");
    private static final AsciiString RESOURCE_POLICY = AsciiString.cached("cross-origin-resource-policy");
    private static final AsciiString NOSNIFF = AsciiString.cached("nosniff");
    private static final AsciiString SAME_ORIGIN = AsciiString.cached("same-origin");

    /** Without validation, since no header holds a caller's text unchecked. */
    private static final HttpHeadersFactory HEADERS =
            DefaultHttpHeadersFactory.headersFactory().withValidation(false);

    private static final int MOST_UNSENT_BYTES = 2 * LineOutput.PIECE_BYTES;

    /** Copies a piece of the body for the socket. */
    public interface Framing {
        void copy(byte[] piece, int length, ByteBuf into);
    }

    private final Connection channel;
    private final Budget.Account memory;
    private final Runnable onRoom;
    private final HttpRequest request;
    private final Runnable sent;
    private final HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK, HEADERS);
    private volatile boolean keepAlive;
    private volatile boolean started;
    private Consumer<HttpHeaders> lastHeaders = headers -> {};
    private volatile boolean ended;
    private final AtomicInteger postedWrites = new AtomicInteger();
    private volatile long waitingSince = Budget.NOT_WAITING;
    private Framing framing = (piece, length, into) -> into.writeBytes(piece, 0, length);
    private boolean awaitsContinue;
    private long withheldBytes;
    private long unsentBytes;
    private final AtomicLong leftBytes = new AtomicLong();
    private boolean withinBudget = true;

    /** Somebody waits until fewer bytes than this are unsent, or 0. */
    private int awaitedBytes;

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
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set(SNIFFING, NOSNIFF)
                .set(RESOURCE_POLICY, SAME_ORIGIN);
    }

    public HttpHeaders headers() {
        return head.headers();
    }

    public Response status(HttpResponseStatus status) {
        head.setStatus(status);
        return this;
    }

    public Response type(CharSequence contentType) {
        headers().set(HttpHeaderNames.CONTENT_TYPE, contentType);
        return this;
    }

    public void frameWith(Framing next) {
        framing = next;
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

    public boolean isEnded() {
        return ended;
    }

    public boolean hasRoom() {
        return hasRoom(MOST_UNSENT_BYTES);
    }

    /** When the node is short of memory, there is room for one piece at a time. */
    public synchronized boolean hasRoom(int mostUnsentBytes) {
        int limit = withinBudget ? mostUnsentBytes : 1;
        awaitedBytes = unsentBytes < limit ? awaitedBytes : limit;
        return unsentBytes < limit;
    }

    /** Since when no piece has left though one waits, or {@link Budget#NOT_WAITING}. Any thread may ask. */
    public long waitingSince() {
        return waitingSince;
    }

    /** Of the pieces that the kernel has taken. Any thread may ask. */
    public long leftBytes() {
        return leftBytes.get();
    }

    /** Whether no piece has left for so long, though one waits. */
    public boolean hasWaited(long nanos) {
        long since = waitingSince;
        return since != Budget.NOT_WAITING && memory.nanos() - since >= nanos;
    }

    /** Sends a copy of a piece. A worker first waits for a slow client, so the event loop should have little to send. */
    public void send(byte[] piece, int length) throws IOException {
        send(piece, length, bytes -> {});
    }

    /** The last look comes on the event loop, just before the piece is written, and may change its bytes. */
    public void send(byte[] piece, int length, Consumer<ByteBuf> lastLook) throws IOException {
        if (!channel.eventLoop().inEventLoop()) {
            awaitRoom();
        }
        sendNow(piece, length, lastLook);
        if (length >= LineOutput.PIECE_BYTES) {
            Workers.giveWay(); // More follows a full piece.
        }
    }

    /** For a caller that must never wait. */
    public void sendNow(byte[] piece, int length) {
        sendNow(piece, length, bytes -> {});
    }

    private void sendNow(byte[] piece, int length, Consumer<ByteBuf> lastLook) {
        if (isBodiless()) {
            withheldBytes += length;
            return;
        }
        if (!started) {
            boolean chunked = request.protocolVersion().equals(HttpVersion.HTTP_1_1);
            HttpUtil.setTransferEncodingChunked(head, chunked);
            start(chunked);
            inOrder(() -> channel.write(head));
        }
        var content = new DefaultHttpContent(queue(piece, length));
        inOrder(() -> {
            lastLook.accept(content.content());
            channel.writeAndFlush(content).addListener(unused -> onLeft(length));
        });
    }

    public void end(byte[] whole) {
        end(whole, whole.length);
    }

    /** Sends the last piece without waiting. The connection's next request waits for it instead. */
    public void end(byte[] piece, int length) {
        ended = true;
        ByteBuf bytes = isBodiless() || length == 0 ? Unpooled.EMPTY_BUFFER : queue(piece, length);
        LastHttpContent last;
        if (started) {
            last = new DefaultLastHttpContent(bytes);
        } else {
            HttpUtil.setContentLength(head, withheldBytes + length);
            start(true);
            last = new DefaultFullHttpResponse(
                    head.protocolVersion(), head.status(), bytes, headers(), EmptyHttpHeaders.INSTANCE);
        }
        inOrder(() -> channel.writeAndFlush(last).addListener(unused -> sent.run()));
    }

    /** Until the kernel takes them, the bytes lie outside the heap. */
    private ByteBuf queue(byte[] piece, int length) {
        ByteBuf bytes = channel.alloc().ioBuffer(length + length / 32 + 16);
        framing.copy(piece, length, bytes);
        boolean fits = memory.add(length);
        synchronized (this) {
            waitingSince = unsentBytes == 0 ? memory.nanos() : waitingSince;
            unsentBytes += length;
            withinBudget = fits;
        }
        return bytes;
    }

    /** Also called for a piece that failed, so nobody waits on a closed channel. */
    private void onLeft(int bytes) {
        memory.give(bytes);
        leftBytes.addAndGet(bytes);
        synchronized (this) {
            unsentBytes -= bytes;
            waitingSince = unsentBytes == 0 ? Budget.NOT_WAITING : memory.nanos();
            if (unsentBytes >= awaitedBytes) {
                return;
            }
            awaitedBytes = 0;
            notifyAll();
        }
        onRoom.run();
    }

    private synchronized void awaitRoom() throws IOException {
        while (!hasRoom()) {
            Workers.endTurn();
            try {
                wait();
            } catch (InterruptedException interrupted) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException();
            }
        }
        if (channel.isClosing()) {
            throw new ClosedChannelException();
        }
    }

    /** Netty's encoder does not see the request, so it would send a body for HEAD too. */
    private boolean isBodiless() {
        return request.method().equals(HttpMethod.HEAD);
    }

    /** For headers that should be as new as they can be. */
    public void beforeStart(Consumer<HttpHeaders> add) {
        lastHeaders = add;
    }

    private void start(boolean delimited) {
        started = true;
        lastHeaders.accept(headers());
        // A client that was not invited may or may not send its body, so what comes next cannot be told apart.
        keepAlive = keepAlive && delimited && !awaitsContinue;
        headers().set(HttpHeaderNames.CONNECTION, keepAlive ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE);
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
