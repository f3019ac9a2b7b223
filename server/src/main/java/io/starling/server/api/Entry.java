package io.starling.server.api;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Server;
import io.netty.channel.Channel;
import io.starling.cluster.port.Door;
import io.starling.cluster.port.Tickets;
import io.starling.server.api.intake.Loops;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The port's listener with its connections. Those can end and begin again, while all else of the port lives on. */
final class Entry implements Door {
    private static final Logger LOG = LoggerFactory.getLogger(Entry.class);

    private static final Duration ANSWERING = Duration.ofMillis(500);
    private static final Duration LOOK = Duration.ofMillis(20);
    private static final Duration BEHIND = Duration.ofMillis(150);
    private static final Duration NEXT_BINDING = Duration.ofSeconds(1);

    /** One spell of listening. */
    record Opening(Server server, SharedPort port) {}

    interface Opener {
        Opening open(InetSocketAddress address) throws IOException;
    }

    private final Opener opener;
    private final Loops loops;
    private final Tickets tickets;
    private final InetSocketAddress address;

    /** It has a thread only while it has work. */
    private final Executor keeper = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new ThreadFactoryBuilder().setNameFormat("door").setDaemon(true).build());

    private volatile Opening opening;
    private volatile boolean isWanted = true;
    private boolean isOpen = true;
    private boolean isOver;

    /** Returns once the port is bound. */
    Entry(InetSocketAddress address, Opener opener, Loops loops, Tickets tickets) throws IOException {
        this.opener = opener;
        this.loops = loops;
        this.tickets = tickets;
        opening = opener.open(address);
        this.address = (InetSocketAddress) opening.server.getListenSockets().get(0);
    }

    InetSocketAddress address() {
        return address;
    }

    Collection<Channel> connections() {
        return opening.port.connections();
    }

    @Override
    public void shut(Runnable then) {
        isWanted = false;
        keeper.execute(() -> {
            stopListening();
            hangUp("this node is too slow, and closes its port. Try another node.", System.nanoTime());
            opening.port.endLink();
            // A starved node may take longer to read its last bytes than a stop would wait.
            while (!isWanted && loops.hasCallers()) {
                Uninterruptibles.sleepUninterruptibly(LOOK);
            }
            then.run();
        });
    }

    @Override
    public void open() {
        isWanted = true;
        keeper.execute(() -> {
            while (isWanted && !tryToListen()) {
                Uninterruptibles.sleepUninterruptibly(NEXT_BINDING);
            }
        });
    }

    /** For good. It blocks, and takes until when open writes may go on, by {@link System#nanoTime}. */
    synchronized void close(long endNanos) {
        isOver = true;
        hangUp("this node is stopping. Try another node.", endNanos);
    }

    /** A node that is behind with its sockets may reset some unread, which then count as failed writes to any space. */
    private synchronized void stopListening() {
        if (isOpen) {
            long handedNanos = loops.handedNanos();
            opening.server.shutdown();
            if (loops.nanos() - handedNanos - loops.allowanceNanos() > BEHIND.toNanos()) {
                tickets.open(Tickets.EVERY_SPACE, handedNanos).fail();
            }
        }
    }

    private synchronized void hangUp(String reason, long endNanos) {
        if (isOpen) {
            isOpen = false;
            opening.server.shutdown();
            opening.port.answerOpenWrites(
                    reason, Duration.ofNanos(endNanos - System.nanoTime()).plus(ANSWERING));
            opening.server.shutdownNow();
            opening.port.hangUp(endNanos + ANSWERING.toNanos());
        }
    }

    private synchronized boolean tryToListen() {
        if (!isOpen && !isOver) {
            try {
                opening = opener.open(address);
                isOpen = true;
            } catch (IOException e) {
                LOG.error("This node cannot listen on {} again, and keeps trying: {}", address, e.toString());
                return false;
            }
        }
        return true;
    }
}
