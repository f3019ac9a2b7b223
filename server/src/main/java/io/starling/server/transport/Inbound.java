package io.starling.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.starling.cluster.env.Address;
import io.starling.cluster.links.Receipt;
import io.starling.cluster.links.SendQueue;
import io.starling.cluster.wire.Envelope;
import io.starling.server.net.Sockets;
import io.starling.server.net.Tls;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The receiving end of a connection. While its loop is busy, messages wait in the socket, or no more than the sender's window in that loop's tasks. */
@SuppressWarnings("FutureReturnValueIgnored") // A channel's failures reach its pipeline.
final class Inbound extends SimpleChannelInboundHandler<Frame> {
    private final Transport transport;
    private final Endpoint endpoint;
    private final Channel channel;
    private final Lodger lodger;
    private final Preface preface;

    /** What the present read has brought, away from home. Only the channel's loop uses it. */
    private List<Runnable> read = new ArrayList<>();

    private @Nullable Address from;
    private int heardAtSweep;
    private int unansweredAsks;
    private int toldSwamped;

    private Inbound(Transport transport, Endpoint endpoint, Channel channel, Preface preface) {
        this.preface = preface;
        this.transport = transport;
        this.endpoint = endpoint;
        this.channel = channel;
        lodger = new Lodger(channel, endpoint.loop);
    }

    static void install(Channel channel, Transport transport, Endpoint endpoint, Preface preface) {
        Tls tls = transport.tls;
        if (tls != null) {
            channel.pipeline().addLast(tls.fromNodes().newHandler(channel.alloc()));
        }
        var inbound = new Inbound(transport, endpoint, channel, preface);
        channel.pipeline().addLast(new FrameDecoder(transport.pool, preface.hasChecksums()), inbound);
        endpoint.loop.schedule(inbound::closeUnlessGreeted, Transport.HANDSHAKE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Frame frame) {
        if (endpoint.loop.inEventLoop()) {
            onFrame(frame, null);
        } else {
            Envelope message = frame.toSlot() == Frames.OWN_SLOT ? null : frame.parse();
            read.add(() -> onFrame(frame, message));
        }
    }

    private void onFrame(Frame frame, @Nullable Envelope parsed) {
        heardAtSweep = endpoint.sweeps();
        if (from == null) {
            greet(Hello.parse(preface, frame));
        } else if (frame.toSlot() == Frames.OWN_SLOT) {
            unansweredAsks++;
            if (frame.fromSlot() != 0) {
                transport.fullLinks.onLate(System.nanoTime());
            }
        } else if (endpoint.isCurrent(from, this)) {
            endpoint.receiver.receive(from.node(), frame, parsed == null ? frame.parse() : parsed);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        List<Runnable> frames = read.isEmpty() ? List.of() : read;
        read = read.isEmpty() ? read : new ArrayList<>();
        lodger.atHome(() -> {
            frames.forEach(Runnable::run);
            onRead();
        });
    }

    private void onRead() {
        if (from != null) {
            transport.fullLinks.onHeard(from.node(), System.nanoTime());
        }
        answerAsks();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        lodger.atHome(this::answerAsks);
    }

    void moveTo(EventLoop loop) {
        lodger.moveTo(loop);
    }

    private void answerAsks() {
        if (unansweredAsks > 0 && channel.isWritable()) {
            giveReceipt();
        }
    }

    /** Lets the sender go on, if it was told that this slot is swamped. */
    void resume(int slot) {
        if ((toldSwamped & SendQueue.bitOf(slot)) != 0) {
            giveReceipt();
        }
    }

    private void giveReceipt() {
        toldSwamped = endpoint.swampedSlots();
        var receipt = new Receipt(unansweredAsks, toldSwamped, transport.fullLinks.isPressed(System.nanoTime()));
        unansweredAsks = 0;
        lodger.write(Frames.encode(receipt, preface.hasChecksums()));
        lodger.flush();
    }

    private void greet(Hello hello) {
        String caller = hello.from().node();
        if (!hello.cluster().equals(transport.cluster)) {
            refuse("node " + caller + " belongs to the cluster '" + hello.cluster() + "' and node " + transport.node
                    + " to '" + transport.cluster + "'. Check --cluster and --seeds");
        } else if (!hello.toNode().equals(transport.node)) {
            refuse("node " + caller + " called " + hello.toNode() + " and reached " + transport.node
                    + ". Spell each seed as that node's --name does");
        } else {
            from = hello.from();
            endpoint.adopt(from, this);
            channel.writeAndFlush(Frames.welcome(preface.hasChecksums()));
        }
    }

    private void refuse(String reason) {
        channel.writeAndFlush(Frames.encode(reason));
        transport.turnAway(channel, reason);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        lodger.atHome(this::close);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        if (!(failure instanceof IOException)) { // A sender that dies is ordinary.
            transport.turnAway(channel, Sockets.reason(failure));
        }
        lodger.atHome(this::close);
    }

    int heardAtSweep() {
        return heardAtSweep;
    }

    /** No message counts from here on, although TLS may take a while to close. */
    void close() {
        if (from != null) {
            endpoint.forget(from, this);
        }
        lodger.close();
    }

    private void closeUnlessGreeted() {
        if (from == null) {
            close();
        }
    }
}
