package io.starling.server.api;

import io.grpc.Attributes;
import io.grpc.netty.InternalProtocolNegotiationEvent;
import io.grpc.netty.ProtocolNegotiationEvent;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.starling.server.api.grpc.GrpcService;
import io.starling.server.api.intake.Connection;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives each new connection to gRPC or to HTTP/1.1, by its first bytes, and then leaves its pipeline. gRPC owns the
 * listener, but sees only its own connections, so neither side pays for a copy, a change of threads or the other's state.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed close or last write leaves nothing to do.
final class SharedPort {
    /** How the preface of HTTP/2 starts. No method of HTTP/1.1 has this name. */
    private static final int PRI = 0x50524920;

    private static final int SILENT_SECONDS = 30;

    private final ChannelGroup connections = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE, true);
    private final @Nullable SslContext tls;
    private final int mostConnections;
    private final Consumer<ChannelPipeline> http;

    SharedPort(@Nullable SslContext tls, int mostConnections, Consumer<ChannelPipeline> http) {
        this.tls = tls;
        this.mostConnections = mostConnections;
        this.http = http;
    }

    void setUp(Connection connection) {
        connection.config().setKeepAlive(true);
        connection.pipeline().addLast(new FirstBytes(connection));
    }

    void hangUp() {
        connections.close();
    }

    private final class FirstBytes extends ByteToMessageDecoder {
        private final Connection connection;
        private @Nullable Future<?> timeout;
        private boolean surplus;
        private boolean refused;

        FirstBytes(Connection connection) {
            this.connection = connection;
        }

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            connections.add(context.channel());
            surplus = connections.size() > mostConnections;
            if (tls != null) {
                context.pipeline().addFirst(tls.newHandler(context.alloc()));
            }
            timeout =
                    context.executor().schedule(() -> context.close(), surplus ? 1 : SILENT_SECONDS, TimeUnit.SECONDS);
        }

        @Override
        protected void handlerRemoved0(ChannelHandlerContext context) {
            if (timeout != null) {
                timeout.cancel(false);
            }
        }

        /** gRPC starts with an event whose attributes reach its calls. */
        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
            Attributes own = Attributes.newBuilder()
                    .set(GrpcService.CONNECTION, connection)
                    .build();
            super.userEventTriggered(
                    context,
                    event instanceof ProtocolNegotiationEvent start
                            ? InternalProtocolNegotiationEvent.withAttributes(start, own)
                            : event);
        }

        /** A port scan or a failed TLS handshake is not worth the stack trace that gRPC would log. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws Exception {
            if (in.readableBytes() < Integer.BYTES) {
                return;
            }
            boolean isGrpc = in.getInt(in.readerIndex()) == PRI;
            if (surplus) {
                in.skipBytes(in.readableBytes());
                refuse(context, isGrpc);
                return;
            }
            ChannelPipeline pipeline = context.pipeline();
            if (isGrpc) {
                connection.giveToBootstrap();
            } else {
                http.accept(pipeline);
            }
            pipeline.remove(this);
        }

        /** Leaves the close to the caller or the timeout, since a close with unread input would lose the answer. */
        private void refuse(ChannelHandlerContext context, boolean isGrpc) {
            if (refused) {
                return;
            }
            refused = true;
            String reason = "this node is at its limit of " + mostConnections + " connections; use another node";
            context.writeAndFlush(isGrpc ? goAway(reason) : unavailable(reason));
        }
    }

    /** An empty SETTINGS frame, which must come first, and a GOAWAY frame with the code REFUSED_STREAM. */
    private static ByteBuf goAway(String reason) {
        ByteBuf frames = Unpooled.buffer();
        frames.writeMedium(0).writeByte(4).writeByte(0).writeInt(0);
        frames.writeMedium(8 + reason.length()).writeByte(7).writeByte(0).writeInt(0);
        return frames.writeInt(0).writeInt(7).writeBytes(reason.getBytes(StandardCharsets.US_ASCII));
    }

    private static ByteBuf unavailable(String reason) {
        String body = "{\"error\":\"" + reason + "\"}\n";
        return Unpooled.copiedBuffer(
                "HTTP/1.1 503 Service Unavailable\r\nconnection: close\r\ncontent-type: application/json\r\n"
                        + "content-length: " + body.length() + "\r\n\r\n" + body,
                StandardCharsets.US_ASCII);
    }
}
