package io.starling.server.api;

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
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.starling.server.api.grpc.GrpcService;
import io.starling.server.api.http.HttpApi;
import io.starling.server.api.intake.Connection;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives each new connection to gRPC, to HTTP/1.1 or to another node, by its first bytes, and then leaves its pipeline. gRPC
 * owns the listener, but sees only its own connections, so neither side pays for a copy, a change of threads or the other's state.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed close or last write leaves nothing to do.
final class SharedPort {
    /** How the preface of HTTP/2 starts. No method of HTTP/1.1 has this name. */
    private static final int PRI = 0x50524920;

    private static final int SILENT_SECONDS = 30;
    private static final int PARTING_SECONDS = 1;
    private static final AttributeKey<Boolean> SERVED_HERE = AttributeKey.valueOf("servedHere");

    private final ChannelGroup connections = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE, true);
    private final @Nullable SslContext tls;
    private final int mostConnections;
    private final Consumer<ChannelPipeline> http;
    private final Standby standby;
    private final AtomicInteger passed = new AtomicInteger();
    private boolean stoodBy;

    SharedPort(@Nullable SslContext tls, int mostConnections, Consumer<ChannelPipeline> http, Standby standby) {
        this.standby = standby;
        this.tls = tls;
        this.mostConnections = mostConnections;
        this.http = http;
    }

    void setUp(Connection connection) {
        connection.config().setKeepAlive(true);
        connection.pipeline().addLast(new FirstBytes(connection));
    }

    /**
     * Called now and then. A gateway that has come to stand by lets its callers finish for a moment and hangs up, so that
     * they connect again and are passed on. Returns whether any connection may be passed on.
     */
    boolean followDuty() {
        boolean standsBy = standby.isOn();
        if (standsBy && !stoodBy) {
            connections.stream()
                    .filter(connection -> connection.hasAttr(SERVED_HERE))
                    .forEach(connection -> {
                        HttpApi.closeSoon(connection);
                        connection
                                .eventLoop()
                                .schedule(
                                        () -> connection.unsafe().close(connection.voidPromise()),
                                        PARTING_SECONDS,
                                        TimeUnit.SECONDS);
                    });
        }
        stoodBy = standsBy;
        return standsBy || passed.get() > 0;
    }

    void hangUp() {
        connections.close();
    }

    private final class FirstBytes extends ByteToMessageDecoder {
        private final Connection connection;
        private @Nullable Future<?> timeout;
        private boolean surplus;
        private boolean refused;
        private boolean mayPass = true;
        private boolean dialling;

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
            super.userEventTriggered(
                    context,
                    event instanceof ProtocolNegotiationEvent start
                            ? InternalProtocolNegotiationEvent.withAttributes(
                                    start, GrpcService.attributesOf(connection))
                            : event);
        }

        /** A decoder that has handed nothing on would ask for more. */
        @Override
        public void channelReadComplete(ChannelHandlerContext context) throws Exception {
            if (!dialling) {
                super.channelReadComplete(context);
            }
        }

        /** A port scan or a failed TLS handshake is not worth the stack trace that gRPC would log. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
            if (in.readableBytes() < Integer.BYTES || dialling) {
                return;
            }
            if (mayPass && in.getInt(in.readerIndex()) == Standby.PASSED) {
                mayPass = false;
                in.skipBytes(Integer.BYTES);
                return;
            }
            boolean isGrpc = in.getInt(in.readerIndex()) == PRI;
            if (surplus) {
                in.skipBytes(in.readableBytes());
                refuse(context, isGrpc);
                return;
            }
            if (!mayPass || !standby.isOn()) {
                serve(isGrpc);
            } else if (in.readableBytes() >= Standby.FIRST_BYTES) {
                String start = in.toString(in.readerIndex(), Standby.FIRST_BYTES, StandardCharsets.ISO_8859_1);
                if (standby.passes(start)) {
                    pass(start, isGrpc);
                } else {
                    serve(isGrpc);
                }
            }
        }

        private void serve(boolean isGrpc) {
            connection.attr(SERVED_HERE).set(true);
            if (isGrpc) {
                connection.giveToBootstrap();
            } else {
                http.accept(connection.pipeline());
            }
            connection.pipeline().remove(this);
        }

        /** If no gateway answers, this node refuses the caller in its own words. */
        private void pass(String start, boolean isGrpc) {
            dialling = true;
            standby.pass(connection, start, taken -> {
                if (!connection.isActive()) {
                    return;
                }
                if (taken) {
                    passed.incrementAndGet();
                    connection.closeFuture().addListener(unused -> passed.decrementAndGet());
                    connection.pipeline().remove(this);
                } else {
                    serve(isGrpc);
                }
            });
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
