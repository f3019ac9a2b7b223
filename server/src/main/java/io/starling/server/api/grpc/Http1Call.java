package io.starling.server.api.grpc;

import com.google.common.base.Ascii;
import com.google.common.net.PercentEscaper;
import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.starling.model.Limits;
import io.starling.server.api.intake.Connection;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;

/**
 * One gRPC call as an HTTP/1.1 request with a chunked response, after which the connection closes. That is what a proxy
 * sends when it has offered both versions of HTTP in its TLS handshake, and the node has chosen the one for JSON.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which cancels the call.
final class Http1Call<Q, A> extends ServerCall<Q, A> {
    static final String TYPE = "application/grpc";

    private static final int PREFIX_BYTES = 5;
    private static final int READY_BYTES = 64 << 10;

    /** A close with unread input could lose the status. */
    private static final int LINGER_SECONDS = 10;

    /** The names that gRPC allows for metadata that is text. */
    private static final Pattern TEXT_KEY = Pattern.compile("(?!connection$)[a-z0-9_.-]+(?<!-bin)");

    private static final PercentEscaper ESCAPER = new PercentEscaper(" !#$&'()*,-./:;=?@_", false);

    private final ServerMethodDefinition<Q, A> method;
    private final Arrivals arrivals;
    private final Context.CancellableContext context;
    private final ByteBuf unread = Unpooled.buffer(0);
    private final AtomicLong unsentBytes = new AtomicLong();
    private Listener<Q> listener = new Listener<>() {};

    @SuppressWarnings("NullAway.Init") // Set before the call starts.
    private Connection connection;

    private int wanted;
    private boolean gzipped;
    private boolean delivering = true;
    private boolean inputEnded;
    private volatile boolean closed;

    Http1Call(ServerMethodDefinition<Q, A> method, Arrivals arrivals, Context base) {
        this.method = method;
        this.arrivals = arrivals;
        context = arrivals.filterContext(base).withCancellation();
    }

    /** A message that is not {@link Packed}. */
    private static final class Plain extends ByteBufInputStream implements KnownLength {
        Plain(ByteBuf message) {
            super(message);
        }
    }

    /** Takes the request and all that follows it. */
    ChannelHandler handler() {
        return new SimpleChannelInboundHandler<HttpObject>() {
            @Override
            protected void channelRead0(ChannelHandlerContext channel, HttpObject part) {
                if (part.decoderResult().isFailure()) {
                    channel.close();
                } else if (part instanceof HttpContent content) {
                    onContent(content);
                } else if (connection == null) {
                    connection = (Connection) channel.channel();
                    start((HttpRequest) part);
                }
            }

            @Override
            public void userEventTriggered(ChannelHandlerContext channel, Object event) {
                if (event instanceof IdleStateEvent || event instanceof ChannelInputShutdownEvent) {
                    channel.close();
                }
            }

            @Override
            public void channelInactive(ChannelHandlerContext channel) {
                closed = true;
                arrivals.streamClosed(Status.CANCELLED);
                listener.onCancel();
                context.cancel(null);
            }

            @Override
            public void exceptionCaught(ChannelHandlerContext channel, Throwable cause) {
                channel.close();
            }
        };
    }

    private void start(HttpRequest request) {
        var head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        head.headers().set(HttpHeaderNames.CONTENT_TYPE, TYPE).set(HttpHeaderNames.CONNECTION, "close");
        HttpUtil.setTransferEncodingChunked(head, true);
        connection.writeAndFlush(head);
        gzipped = request.headers().contains("grpc-encoding", "gzip", false);
        var headers = new Metadata();
        request.headers().forEach(header -> {
            String name = Ascii.toLowerCase(header.getKey());
            if (TEXT_KEY.matcher(name).matches()) {
                headers.put(Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER), header.getValue());
            }
        });
        context.run(() -> listener = method.getServerCallHandler().startCall(this, headers));
        delivering = false;
        listener.onReady();
    }

    private void onContent(HttpContent content) {
        if (closed) {
            return;
        }
        int bytes = content.content().readableBytes();
        unread.discardSomeReadBytes().writeBytes(content.content());
        arrivals.inboundWireSize(bytes);
        inputEnded = content instanceof LastHttpContent;
        deliver();
        if (unread.readableBytes() > PREFIX_BYTES + Limits.MESSAGE_BYTES && !holdsBack()) {
            close(
                    Status.RESOURCE_EXHAUSTED.withDescription(
                            "over " + Limits.MESSAGE_BYTES + " bytes of requests wait; send less at a time"),
                    new Metadata());
        }
    }

    private void deliver() {
        if (delivering) {
            return;
        }
        delivering = true;
        while (!closed && wanted > 0 && hasWholeMessage()) {
            wanted--;
            boolean compressed = unread.readBoolean();
            int length = unread.readInt();
            arrivals.inboundMessageRead(0, length, length);
            if (compressed && !gzipped) {
                close(
                        Status.UNIMPLEMENTED.withDescription("compressed messages need grpc-encoding: gzip"),
                        new Metadata());
            } else {
                ByteBuf sent = unread.readSlice(length);
                InputStream stream = compressed ? new ByteBufInputStream(sent) : new Plain(sent);
                Q message = method.getMethodDescriptor().parseRequest(stream);
                context.run(() -> listener.onMessage(message));
            }
        }
        if (!closed && inputEnded && !hasWholeMessage()) {
            inputEnded = false;
            if (unread.isReadable()) {
                close(Status.INVALID_ARGUMENT.withDescription("the last message is cut short"), new Metadata());
            } else {
                context.run(listener::onHalfClose);
            }
        }
        delivering = false;
        connection.setReading(!holdsBack());
    }

    /** The socket is all the flow control that there is. A live writer who waited in it would make results stale. */
    private boolean holdsBack() {
        return !closed && hasWholeMessage() && !connection.hasLiveWriter();
    }

    private boolean hasWholeMessage() {
        return unread.readableBytes() >= PREFIX_BYTES
                && unread.readableBytes() - PREFIX_BYTES >= unread.getUnsignedInt(unread.readerIndex() + 1);
    }

    @Override
    public void request(int messages) {
        if (connection.eventLoop().inEventLoop()) {
            wanted += messages;
            deliver();
        } else {
            connection.post(() -> request(messages));
        }
    }

    /** They have gone already. */
    @Override
    public void sendHeaders(Metadata headers) {}

    @Override
    public void sendMessage(A message) {
        ByteBuf framed = Unpooled.buffer().writeZero(PREFIX_BYTES);
        try (InputStream encoded = method.getMethodDescriptor().streamResponse(message)) {
            var out = new ByteBufOutputStream(framed);
            if (encoded instanceof Drainable whole) {
                whole.drainTo(out);
            } else {
                encoded.transferTo(out);
            }
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        int bytes = framed.readableBytes();
        framed.setInt(1, bytes - PREFIX_BYTES);
        unsentBytes.addAndGet(bytes);
        // Always as a task, or one from the loop could overtake one from another thread.
        connection.post(() -> connection
                .writeAndFlush(new DefaultHttpContent(framed))
                .addListener(unused -> {
                    if (unsentBytes.getAndAdd(-bytes) >= READY_BYTES && isReady()) {
                        context.run(listener::onReady);
                    }
                }));
    }

    @Override
    public boolean isReady() {
        return !closed && unsentBytes.get() < READY_BYTES;
    }

    @Override
    public void close(Status status, Metadata trailers) {
        if (closed) {
            return;
        }
        closed = true;
        if (status.getCode() == Status.Code.UNAVAILABLE) {
            connection.ignoreRest();
        }
        var last = new DefaultLastHttpContent();
        last.trailingHeaders()
                .set("grpc-status", status.getCode().value())
                .set("grpc-message", ESCAPER.escape(Objects.requireNonNullElse(status.getDescription(), "")));
        connection.post(() -> connection.setReading(true));
        connection.post(() -> connection
                .writeAndFlush(last)
                .addListener(unused ->
                        connection.eventLoop().schedule(() -> connection.close(), LINGER_SECONDS, TimeUnit.SECONDS)));
    }

    @Override
    public boolean isCancelled() {
        return context.isCancelled();
    }

    @Override
    public Attributes getAttributes() {
        return GrpcService.attributesOf(connection);
    }

    @Override
    public MethodDescriptor<Q, A> getMethodDescriptor() {
        return method.getMethodDescriptor();
    }
}
