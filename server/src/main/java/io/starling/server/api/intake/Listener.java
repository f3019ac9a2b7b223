package io.starling.server.api.intake;

import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Accepts connections, and answers for them while they wait in the kernel or for their loop. */
final class Listener extends NioServerSocketChannel implements Backlog {
    private final Loop loop;
    private final KernelQueue queue;
    private final ArrayDeque<Connection> handingOver = new ArrayDeque<>();
    private final Supplier<Loop> readers;
    private final Consumer<Connection> setUp;

    Listener(Loop loop, Supplier<Loop> readers, Consumer<Connection> setUp) {
        this.readers = readers;
        this.setUp = setUp;
        this.loop = loop;
        queue = new KernelQueue(loop, loop.clock.getAsLong());
    }

    @Override
    protected void doBeginRead() throws Exception {
        super.doBeginRead();
        loop.track(this);
    }

    @Override
    protected int doReadMessages(List<Object> forBootstrap) throws IOException {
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
        setUp.accept(connection);
        Loop reader = readers.get();
        reader.count(connection);
        var unused = reader.register(connection); // A failure closes it.
        return 1;
    }

    @Override
    public OptionalLong waitingSince(long polledNanos) {
        // Netty stops accepting for a second when the process is out of files.
        if (config().isAutoRead()) {
            queue.onPolled();
        }
        if (!queue.isKeptEmpty()) {
            loop.hurry();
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
