package io.starling.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.util.concurrent.Future;
import io.starling.cluster.env.Address;
import io.starling.server.net.HostPort;
import io.starling.server.net.Sockets;
import io.starling.server.net.Tls;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The sending end, from one endpoint to one other. It connects only while it has something to send, and each failure drops
 * what was waiting, so a peer that returns gets no backlog of stale messages.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A channel's failures reach its pipeline.
final class Link {
    /** Attempts overlap, since TCP itself waits a whole second before it repeats a lost request to connect. */
    private static final long REDIAL_MS = 100;

    private static final long REDIAL_AFTER_REFUSAL_MS = 1000;

    /** A rough cost of a queued frame's objects, so that tiny messages cannot queue by the million. */
    private static final int FRAME_OVERHEAD_BYTES = 256;

    private final Transport transport;
    private final Endpoint endpoint;
    private final Address to;
    private final Dialer dialer;
    private final Queue<ByteBuf> waiting = new ArrayDeque<>(2);
    private @Nullable Channel channel;
    private boolean welcomed;
    private int pauses;
    private boolean unflushed;
    private long waitingBytes;
    private int usedAtSweep;

    Link(Transport transport, Endpoint endpoint, Address to) {
        this.transport = transport;
        this.endpoint = endpoint;
        this.to = to;
        dialer = new Dialer(to.node(), endpoint.loop, transport.resolver);
    }

    /** Returns whether this is the first frame to wait for a {@link #flush}. */
    boolean write(ByteBuf frame) {
        usedAtSweep = endpoint.sweeps();
        if (channel == null || !welcomed) {
            waiting.add(frame);
            waitingBytes += frame.readableBytes() + FRAME_OVERHEAD_BYTES;
            dialIfDue();
            return false;
        }
        channel.write(frame, channel.voidPromise());
        boolean first = !unflushed;
        unflushed = true;
        return first;
    }

    void flush() {
        unflushed = false;
        if (channel != null) {
            channel.flush();
        }
    }

    long queuedBytes() {
        return channel == null || !welcomed
                ? waitingBytes
                : Math.max(0, Endpoint.LINK_QUEUE_BYTES - channel.bytesBeforeUnwritable());
    }

    int usedAtSweep() {
        return usedAtSweep;
    }

    void close() {
        dropWaiting();
        if (channel != null) {
            channel.close();
        }
    }

    private void dropWaiting() {
        waiting.forEach(ByteBuf::release);
        waiting.clear();
        waitingBytes = 0;
    }

    private void dialIfDue() {
        if (channel != null || pauses > 0 || waiting.isEmpty()) {
            return;
        }
        pauseDialing(REDIAL_MS);
        if (!dialer.resolving()) {
            Future<Channel> attempt = dialer.dial();
            attempt.addListener(done -> onDialed(attempt));
        }
    }

    private void pauseDialing(long millis) {
        pauses++;
        Runnable resume = () -> {
            pauses--;
            dialIfDue();
        };
        endpoint.loop.schedule(resume, millis, TimeUnit.MILLISECONDS);
    }

    private void onDialed(Future<Channel> attempt) {
        if (attempt.isSuccess() && channel == null) {
            greet(attempt.getNow());
        } else if (attempt.isSuccess()) {
            attempt.getNow().close();
        } else if (channel == null) {
            dropWaiting();
            transport.failedLinks.add(to.node());
            transport.complaints.log("Cannot reach " + to.node() + ": " + Sockets.reason(attempt.cause()));
        }
    }

    private void greet(Channel fresh) {
        channel = fresh;
        // Netty counts what the socket has not taken, and says so as the distance from this mark.
        int limit = Endpoint.LINK_QUEUE_BYTES;
        fresh.config().setWriteBufferWaterMark(new WriteBufferWaterMark(limit, limit));
        Tls tls = transport.tls;
        fresh.write(new Preface(Preface.VERSION, tls != null, to.slot()).encode());
        if (tls != null) {
            HostPort peer = HostPort.parse(to.node());
            fresh.pipeline().addLast(tls.toNodes().newHandler(fresh.alloc(), peer.bareHost(), peer.port()));
        }
        var reply = new Reply();
        fresh.pipeline().addLast(new FrameDecoder(transport.pool), reply);
        fresh.writeAndFlush(Frames.encode(new Hello(transport.cluster, endpoint.self, to.node()).text()));
        Runnable giveUp = () -> {
            if (!reply.arrived && fresh.isOpen()) {
                transport.failedLinks.add(to.node());
                fresh.close();
            }
        };
        endpoint.loop.schedule(giveUp, Transport.HANDSHAKE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
        fresh.closeFuture().addListener(closed -> {
            channel = null;
            welcomed = false;
            dropWaiting();
        });
    }

    private void onWelcome(Channel open) {
        welcomed = true;
        for (ByteBuf frame = waiting.poll(); frame != null; frame = waiting.poll()) {
            open.write(frame, open.voidPromise());
        }
        waitingBytes = 0;
        open.flush();
    }

    private void onRefusal(String reason) {
        transport.complaints.log("No connection to " + to.node() + ": " + reason + ".");
        pauseDialing(REDIAL_AFTER_REFUSAL_MS);
    }

    /** Reads the one frame that the receiver ever sends. */
    private final class Reply extends SimpleChannelInboundHandler<Frame> {
        boolean arrived;

        @Override
        protected void channelRead0(ChannelHandlerContext context, Frame frame) {
            arrived = true;
            if (frame.length() == 0) {
                onWelcome(context.channel());
            } else {
                onRefusal(Frames.text(frame));
                context.close();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            transport.failedLinks.add(to.node());
            if (!(failure instanceof IOException)) {
                onRefusal(Sockets.reason(failure));
            }
            context.close();
        }
    }
}
