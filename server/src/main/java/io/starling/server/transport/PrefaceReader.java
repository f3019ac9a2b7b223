package io.starling.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.starling.server.net.Sockets;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads a new connection's preface, and moves the connection to the loop of the endpoint that it is for. */
@SuppressWarnings("FutureReturnValueIgnored") // A channel's failures reach its pipeline.
final class PrefaceReader extends ByteToMessageDecoder {
    private final Transport transport;
    private @Nullable Future<?> deadline;
    private boolean decided;

    PrefaceReader(Transport transport) {
        this.transport = transport;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        // Large reads save system calls, and few in a row let the other senders and the actors have their turn.
        // A channel keeps the policy that it had at its first read.
        RecvByteBufAllocator reads = new AdaptiveRecvByteBufAllocator(1024, 2048, 256 << 10).maxMessagesPerRead(4);
        context.channel().config().setRecvByteBufAllocator(reads);
        deadline = context.executor()
                .schedule(() -> context.close(), Transport.HANDSHAKE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (decided || in.readableBytes() < Preface.BYTES) {
            return;
        }
        decided = true;
        if (deadline != null) {
            deadline.cancel(false);
        }
        Channel channel = context.channel();
        Preface preface = Preface.read(in);
        Endpoint endpoint = transport.endpoint(preface.slot());
        if (preface.slot() == Preface.INQUIRY) {
            channel.writeAndFlush(new Preface(Preface.VERSION, transport.tls != null, Preface.INQUIRY).encode())
                    .addListener(ChannelFutureListener.CLOSE);
            return;
        }
        transport.versions.onCall(Transport.hostOf(channel), preface.version());
        if (!preface.isOfNeighbour()) {
            transport.turnAway(
                    channel,
                    "it speaks wire version " + preface.version() + " and this node " + Preface.VERSION
                            + ". These releases cannot share a cluster: stop all nodes, and start them on one release");
        } else if (preface.tls() != (transport.tls != null)) {
            transport.turnAway(channel, "only one of the two nodes uses TLS. Give --tls to all nodes or to none");
        } else if (endpoint == null) {
            channel.close();
        } else {
            move(channel, endpoint, preface);
        }
    }

    private void move(Channel channel, Endpoint endpoint, Preface preface) {
        channel.config().setAutoRead(false);
        channel.deregister()
                .addListener(left -> endpoint.loop.register(channel).addListener(arrived -> {
                    if (!arrived.isSuccess() || !channel.isOpen()) {
                        return;
                    }
                    Inbound.install(channel, transport, endpoint, preface);
                    channel.pipeline().remove(this); // This passes on any bytes that came after the preface.
                    channel.config().setAutoRead(true);
                }));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        if (failure instanceof DecoderException) {
            transport.turnAway(context.channel(), Sockets.reason(failure));
        }
        context.close();
    }
}
