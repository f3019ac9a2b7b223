package io.starling.server.api.watch;

import com.google.common.base.Splitter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import io.netty.util.ReferenceCountUtil;
import io.starling.model.BadInput;
import io.starling.model.Limits;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.exchange.LineOutput;
import io.starling.server.api.exchange.WholeBody;
import io.starling.server.api.guard.Budget;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes a WebSocket look like a request whose body never ends, so that {@code /v1/watch} is written once. Each message
 * that comes is one or more lines, and what goes is in {@link WebSocketFrames} already. A response other than 200 stays plain HTTP.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which ends the exchange.
public final class WebSocket extends ChannelDuplexHandler {
    private static final String PROTOCOL = "starling";
    private static final String TOKEN_PROTOCOL = "bearer.";
    private static final byte[] LINE_END = {'\n'};

    private final HttpRequest request;
    private final Exchange exchange;
    final Pulse pulse;

    /** Set by the handshake. What is written from here passes HTTP's encoder by, which stays until its response has left. */
    private @Nullable ChannelHandlerContext frames;

    private boolean closing;

    public WebSocket(Exchange exchange) {
        this.exchange = exchange;
        request = exchange.request;
        pulse = new Pulse(exchange);
    }

    public static boolean isAskedFor(HttpRequest request) {
        return request.method().equals(HttpMethod.GET)
                && request.headers().contains(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true)
                && new QueryStringDecoder(request.uri()).rawPath().equals(WatchStream.PATH);
    }

    /** Throws {@link BadInput} for a handshake that could not be answered. */
    public static void check(HttpHeaders headers) {
        if (!headers.containsValue(HttpHeaderNames.CONNECTION, HttpHeaderValues.UPGRADE, true)
                || !headers.contains(HttpHeaderNames.SEC_WEBSOCKET_KEY)
                || !headers.contains(HttpHeaderNames.SEC_WEBSOCKET_VERSION, "13", false)) {
            throw new BadInput("a WebSocket needs the headers 'Connection: Upgrade', 'Sec-WebSocket-Version: 13' and"
                    + " Sec-WebSocket-Key; does a proxy drop them?");
        }
    }

    /** A browser can set no header, and a URL gets into logs. So its token comes as a subprotocol, in base64url. */
    public static @Nullable String authorization(HttpHeaders headers) {
        String offers = String.join(",", headers.getAll(HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL));
        for (String offer : Splitter.on(',').trimResults().split(offers)) {
            if (offer.startsWith(TOKEN_PROTOCOL)) {
                try {
                    byte[] token = Base64.getUrlDecoder().decode(offer.substring(TOKEN_PROTOCOL.length()));
                    return "Bearer " + new String(token, StandardCharsets.UTF_8);
                } catch (IllegalArgumentException broken) {
                    throw BadInput.of("the token after '%s' must be in base64url", TOKEN_PROTOCOL);
                }
            }
        }
        return null;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (!(message instanceof WebSocketFrame frame)) {
            ReferenceCountUtil.release(message); // The end of the request, which is none.
        } else if (frame instanceof PongWebSocketFrame) {
            pulse.onPong(frame.content());
            frame.release();
        } else if (frame instanceof CloseWebSocketFrame) {
            if (closing) {
                frame.release();
                context.close();
            } else {
                closing = true;
                context.writeAndFlush(frame).addListener(ChannelFutureListener.CLOSE);
            }
        } else if (!(frame instanceof PingWebSocketFrame)) {
            // In pieces as short as a body's, since all the lines of a piece are parsed before any is counted.
            ByteBuf rest = frame.content();
            while (rest.readableBytes() > LineOutput.PIECE_BYTES) {
                context.fireChannelRead(new DefaultHttpContent(rest.readRetainedSlice(LineOutput.PIECE_BYTES)));
            }
            context.fireChannelRead(new DefaultHttpContent(
                    frame.isFinalFragment() ? Unpooled.wrappedBuffer(rest, Unpooled.wrappedBuffer(LINE_END)) : rest));
        } else if (context.channel().isWritable()) {
            context.writeAndFlush(new PongWebSocketFrame(frame.content()));
        } else {
            frame.release();
        }
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (message instanceof HttpResponse head && head.status().equals(HttpResponseStatus.OK)) {
            var whole = new DefaultFullHttpRequest(
                    request.protocolVersion(),
                    request.method(),
                    request.uri(),
                    Unpooled.EMPTY_BUFFER,
                    request.headers(),
                    EmptyHttpHeaders.INSTANCE);
            new Handshaker().handshake(context.channel(), whole, null, promise);
            // Only now, since the handshake's own response comes through here.
            frames = context.pipeline().context(WebSocketFrameEncoder.class);
            pulse.start(payload -> {
                if (!closing) {
                    context.writeAndFlush(new PingWebSocketFrame(payload));
                }
            });
        } else if (frames == null || !(message instanceof HttpContent piece)) {
            context.write(message, promise);
        } else if (closing) {
            piece.release();
            promise.setSuccess();
        } else if (piece instanceof LastHttpContent) {
            closing = true;
            frames.write(piece.content(), context.voidPromise());
            context.write(new CloseWebSocketFrame(WebSocketCloseStatus.ENDPOINT_UNAVAILABLE), promise);
        } else {
            frames.write(piece.content(), promise);
        }
    }

    private final class Handshaker extends WebSocketServerHandshaker13 {
        Handshaker() {
            super(WatchStream.PATH, PROTOCOL, false, Limits.MESSAGE_BYTES);
        }

        /** The decoder gathers a frame whole, so that is counted. */
        @Override
        protected WebSocketFrameDecoder newWebsocketDecoder() {
            return new WebSocket13FrameDecoder(decoderConfig()) {
                private int heldBytes;
                private long begunNanos = Budget.NOT_WAITING;

                @Override
                protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws Exception {
                    pulse.onSignOfLife();
                    super.decode(context, in, out);
                    begunNanos = out.isEmpty() ? begunNanos : Budget.NOT_WAITING;
                }

                @Override
                public void channelReadComplete(ChannelHandlerContext context) throws Exception {
                    int before = heldBytes;
                    heldBytes = actualReadableBytes();
                    begunNanos = heldBytes == 0 ? Budget.NOT_WAITING : Math.min(begunNanos, exchange.memory.nanos());
                    exchange.setFrameAwaited(begunNanos);
                    if (!exchange.memory.add((long) heldBytes - before) && heldBytes > WholeBody.FREE_BYTES) {
                        context.channel().writeAndFlush(new CloseWebSocketFrame(WebSocketCloseStatus.TRY_AGAIN_LATER));
                        context.close();
                    }
                    super.channelReadComplete(context);
                }
            };
        }
    }
}
