package io.starling.server.api.intake;

import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.NetUtil;
import io.starling.server.net.Networks;
import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Accepts connections, and answers for them while they wait in the kernel or for their loop. */
final class Listener extends NioServerSocketChannel implements Backlog {
    private static final int MOST_AT_ONCE = 1024;

    /**
     * A socket on its way to its loop, which makes the channel. Whatever waits in the kernel counts from when that queue was
     * last empty, so this loop must empty it faster than a crowd can fill it.
     */
    private final class Handover implements Runnable {
        final SocketChannel socket;
        final long openedNanos;
        final Loop reader;
        private volatile @Nullable Connection connection;

        Handover(SocketChannel socket, long openedNanos, Loop reader) {
            this.socket = socket;
            this.openedNanos = openedNanos;
            this.reader = reader;
        }

        @Override
        @SuppressWarnings("FutureReturnValueIgnored") // A failure closes it.
        public void run() {
            var made = new Connection(Listener.this, socket, openedNanos, files);
            connection = made;
            setUp.accept(made);
            reader.register(made);
            made.closeFuture().addListener(unused -> {
                reader.onClosed();
                files.give();
            });
        }

        boolean isAnsweredFor() {
            Connection made = connection;
            return made == null ? !socket.isOpen() : made.isAnsweredFor();
        }
    }

    private final Loop loop;
    private final CallerFiles files;
    private final Runnable onCalled;
    private final Runnable onAccepted;
    private final KernelQueue queue;
    private final ArrayDeque<Handover> handingOver = new ArrayDeque<>();
    private final Supplier<Loop> readers;
    private final Consumer<Connection> setUp;

    private final boolean handshakes;

    Listener(
            Loop loop,
            CallerFiles files,
            Supplier<Loop> readers,
            boolean handshakes,
            Runnable onCalled,
            Runnable onAccepted,
            Consumer<Connection> setUp) {
        this.onAccepted = onAccepted;
        this.handshakes = handshakes;
        this.onCalled = onCalled;
        this.readers = readers;
        this.setUp = setUp;
        this.loop = loop;
        this.files = files;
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

        onCalled.run();
        for (int count = 0; count < MOST_AT_ONCE; count++) {
            long nowNanos = loop.clock.getAsLong();
            if (!files.take(CallerFiles.Use.NEWCOMER)) {
                awaitFile();
                break;
            }
            SocketChannel socket = acceptOrGiveBack();
            if (socket == null) {
                queue.onEmptied(nowNanos, true);
                break;
            }
            var handover = new Handover(socket, queue.emptyNanos(), readers.get());
            if (!handshakes) {
                handingOver.add(handover);
            }
            handover.reader.addNewcomer(Networks.of(socket.socket().getInetAddress()), handover);
        }
        onAccepted.run();
        return 0;
    }

    private @Nullable SocketChannel acceptOrGiveBack() throws IOException {
        SocketChannel socket = null;
        try {
            socket = javaChannel().accept();
            return socket;
        } finally {
            if (socket == null) {
                files.give();
            }
        }
    }

    /** That is soon, since the last files are held only by those who are being refused. */
    private void awaitFile() {
        config().setAutoRead(false);
        files.whenFree(() -> loop.addChore(() -> {
            if (isOpen()) {
                config().setAutoRead(true);
            }
        }));
    }

    /** The kernel would reset the connections that it has made and not yet handed on. */
    @Override
    protected void doClose() throws Exception {
        try {
            if (isActive()) {
                leaveSelector();
                for (int taken = 0; taken <= NetUtil.SOMAXCONN; taken += MOST_AT_ONCE) {
                    doReadMessages(List.of());
                }
            }
        } finally {
            super.doClose();
        }
    }

    /** Java closes a socket that a selector holds only at its next poll, and until then the kernel would accept more callers. */
    private void leaveSelector() throws IOException {
        if (isRegistered()) {
            SelectionKey key = registration().attachment();
            key.cancel();
            key.selector().selectNow(ready -> {}); // Netty's own set of ready keys fails between its polls.
        }
    }

    @Override
    public OptionalLong waitingSince(long polledNanos) {
        // It stops accepting while there is no file for another caller.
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
