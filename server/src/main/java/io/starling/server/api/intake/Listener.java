package io.starling.server.api.intake;

import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;

/** Accepts connections, and answers for them while they wait in the kernel or for their loop. */
final class Listener extends NioServerSocketChannel implements Backlog {
    /** With Netty's 16, a busy loop would take seconds over the callers of a gateway that has failed. */
    private static final int ACCEPTS_PER_TURN = 256;

    private final Loop loop;
    private final KernelQueue queue;
    private final ArrayDeque<Connection> handingOver = new ArrayDeque<>();

    Listener(Loop loop) {
        this.loop = loop;
        queue = new KernelQueue(loop, loop.clock.getAsLong());
        config().setRecvByteBufAllocator(new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(ACCEPTS_PER_TURN));
    }

    @Override
    protected void doBeginRead() throws Exception {
        super.doBeginRead();
        loop.track(this);
    }

    @Override
    protected int doReadMessages(List<Object> accepted) throws IOException {
        queue.doubt();
        loop.track(this);
        long nowNanos = loop.clock.getAsLong();
        SocketChannel socket = javaChannel().accept();
        if (socket == null) {
            queue.onEmptied(nowNanos, true);
            return 0;
        }
        var connection = new Connection(this, socket, queue.emptyNanos());
        handingOver.add(connection);
        accepted.add(connection);
        return 1;
    }

    @Override
    public OptionalLong waitingSince(long polledNanos) {
        // Netty stops accepting for a second when the process is out of files.
        if (config().isAutoRead()) {
            queue.onPolled();
        }
        while (!handingOver.isEmpty() && handingOver.element().isAnsweredFor()) {
            handingOver.remove();
        }
        if (!handingOver.isEmpty()) {
            return OptionalLong.of(handingOver.element().openedNanos);
        }
        return queue.isKeptEmpty() || !isOpen() ? OptionalLong.empty() : OptionalLong.of(queue.emptyNanos());
    }
}
