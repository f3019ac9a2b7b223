package io.starling.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.util.concurrent.Future;
import io.starling.cluster.env.Address;
import io.starling.cluster.links.Flow;
import io.starling.cluster.links.SendQueue;
import io.starling.server.net.HostPort;
import io.starling.server.net.Sockets;
import io.starling.server.net.Tls;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The sending end, from one endpoint to one other. It connects only while it has something to send, and each failure drops
 * what was waiting and tells its senders, so a peer that returns gets no backlog of stale messages.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A channel's failures reach its pipeline.
final class Link implements SendQueue.Wire<ByteBuf> {
    /** Attempts overlap, since TCP itself waits a whole second before it repeats a lost request to connect. */
    private static final long REDIAL_MS = 100;

    private static final long REDIAL_AFTER_REFUSAL_MS = 1000;

    /** The kernel notices that a peer has vanished only while it has something to deliver. */
    static final long PROBE_MS = 250;

    /** Only a flood of urgent messages can leave this much that the socket has not taken. It ends the connection. */
    private static final int MOST_UNTAKEN_BYTES = 2 * Frames.MAX_MESSAGE_BYTES;

    private final Transport transport;
    private final Endpoint endpoint;
    private final Address to;
    private final Dialer dialer;
    private SendQueue<ByteBuf> queue;
    private @Nullable Lodger channel;
    private boolean welcomed;

    /** Those at the start of each frame that the receiver would not understand. */
    private int cutBytes;

    private int pauses;
    private boolean unflushed;
    private boolean probing;
    /** Whether bytes have left since a receipt was last asked for. */
    private boolean unasked;
    /** They are counted and not timed, so that a pause of this process is not held against the peer. */
    private int silentProbes;

    private int usedAtSweep;

    Link(Transport transport, Endpoint endpoint, Address to) {
        this.transport = transport;
        this.endpoint = endpoint;
        this.to = to;
        queue = new SendQueue<>(this, transport.fullLinks, to.node());
        dialer = new Dialer(to.node(), endpoint.loop, transport.resolver);
    }

    /** Returns whether this is the first frame to wait for a {@link #flush}. */
    boolean write(Flow flow, ByteBuf frame) {
        usedAtSweep = endpoint.sweeps();
        int givenUp = queue.add(flow, frame, frame.readableBytes(), endpoint.shortOfMemory);
        if (givenUp > 0) {
            endpoint.onGivenUp(givenUp, to.node());
        }
        boolean first = !unflushed;
        unflushed = true;
        return first;
    }

    void flush() {
        unflushed = false;
        Lodger open = channel;
        if (open == null || !welcomed) {
            dialIfDue();
            return;
        }
        queue.pump(System.nanoTime());
        open.flush();
        if (!probing && needsProbe()) {
            probing = true;
            endpoint.loop.schedule(this::probe, PROBE_MS, TimeUnit.MILLISECONDS);
        }
    }

    private boolean needsProbe() {
        return queue.heldBytes() > 0 || (!Dialer.kernelTimesOut() && (unasked || queue.awaitsReceipt()));
    }

    private void probe() {
        probing = false;
        if (!welcomed || !needsProbe()) {
            return;
        }
        silentProbes = queue.awaitsReceipt() ? silentProbes + 1 : 0;
        if (!Dialer.kernelTimesOut() && silentProbes * PROBE_MS >= Dialer.UNACKNOWLEDGED_TIMEOUT_MS) {
            transport.failedLinks.add(to.node());
            Objects.requireNonNull(channel).close();
        } else {
            queue.ask(System.nanoTime());
            flush();
        }
    }

    @Override
    public void carry(Flow flow, ByteBuf frame, int offset, int bytes) {
        unasked = true;
        int end = offset + bytes;
        int start = Math.max(offset, Math.min(cutBytes, end));
        if (bytes < frame.readableBytes()) {
            put(Frames.pieceHeader(flow, end - start).skipBytes(cutBytes));
        }
        put(end < frame.readableBytes() ? frame.retainedSlice(start, end - start) : frame.skipBytes(start));
    }

    @Override
    public void ask(boolean late) {
        unasked = false;
        put(Frames.ask(late).skipBytes(cutBytes));
    }

    @Override
    public void wakeAfter(long nanos) {
        endpoint.loop.schedule(this::flush, nanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public void discard(ByteBuf frame) {
        frame.release();
    }

    private void put(ByteBuf bytes) {
        Objects.requireNonNull(channel).write(bytes);
    }

    void moveTo(EventLoop loop) {
        if (channel != null && welcomed) {
            channel.moveTo(loop);
        }
    }

    long queuedBytes() {
        return queue.heldBytes();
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
        queue.fail(System.nanoTime());
        queue = new SendQueue<>(this, transport.fullLinks, to.node());
    }

    private void dialIfDue() {
        if (channel != null || pauses > 0 || queue.heldBytes() == 0) {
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
        var lodger = new Lodger(fresh, endpoint.loop);
        channel = lodger;
        fresh.config().setWriteBufferWaterMark(new WriteBufferWaterMark(MOST_UNTAKEN_BYTES, MOST_UNTAKEN_BYTES));
        Tls tls = transport.tls;
        var preface = new Preface(Preface.VERSION, tls != null, to.slot());
        fresh.write(preface.encode());
        if (tls != null) {
            HostPort peer = HostPort.parse(to.node());
            fresh.pipeline().addLast(tls.toNodes().newHandler(fresh.alloc(), peer.bareHost(), peer.port()));
        }
        var reply = new Reply(lodger);
        fresh.pipeline().addLast(new FrameDecoder(transport.pool, false), reply);
        fresh.writeAndFlush(new Hello(transport.cluster, endpoint.self, to.node()).encode(preface));
        Runnable giveUp = () -> {
            if (!reply.arrived && fresh.isOpen()) {
                transport.failedLinks.add(to.node());
                fresh.close();
            }
        };
        endpoint.loop.schedule(giveUp, Transport.HANDSHAKE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
        fresh.closeFuture()
                .addListener(closed -> lodger.atHome(() -> {
                    lodger.close();
                    channel = null;
                    welcomed = false;
                    dropWaiting();
                }));
    }

    private void onWelcome(boolean withChecks) {
        cutBytes = withChecks ? 0 : Frames.CHECK_BYTES;
        welcomed = true;
        silentProbes = 0;
        flush();
    }

    private void onRefusal(String reason) {
        transport.complaints.log("No connection to " + to.node() + ": " + reason + ".");
        pauseDialing(REDIAL_AFTER_REFUSAL_MS);
    }

    /** Reads the answer to the greeting, and then the receipts. */
    private final class Reply extends SimpleChannelInboundHandler<Frame> {
        boolean arrived;
        private final Lodger lodger;

        Reply(Lodger lodger) {
            this.lodger = lodger;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Frame frame) {
            lodger.atHome(() -> onFrame(frame));
        }

        private void onFrame(Frame frame) {
            arrived = true;
            if (frame.toSlot() == Frames.OWN_SLOT) {
                if (lodger.equals(channel)) {
                    silentProbes = 0;
                    queue.onReceipt(Frames.receipt(frame), System.nanoTime());
                    flush();
                }
            } else if (frame.length() == 0) {
                onWelcome(frame.fromSlot() == Frames.WITH_CHECKS);
            } else {
                onRefusal(Frames.text(frame));
                lodger.close();
            }
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            lodger.atHome(() -> endpoint.loop.execute(lodger::close));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            lodger.atHome(() -> {
                transport.failedLinks.add(to.node());
                if (!(failure instanceof IOException)) {
                    onRefusal(Sockets.reason(failure));
                }
                lodger.close();
            });
        }
    }
}
