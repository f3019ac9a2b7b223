package io.starling.server.api.guard;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.util.AttributeKey;
import io.starling.server.api.intake.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts what a connection holds beside its calls' own accounts, from its first byte. It stands first in the pipeline.
 *
 * <p>Until a request on it has shown a role, it draws on the strangers' share of the buffers, and every byte that it has
 * read counts until its protocol is done with it. To free the bytes is to end the connection.
 */
public final class Holdings extends ChannelInboundHandlerAdapter implements Budget.Holder {
    /** A handshake and an ordinary request fit into this, so they get in whatever others hold. */
    public static final int FREE_BYTES = 8 << 10;

    /** A caller with a role who holds less goes on even when others have used up the room. */
    private static final int MODEST_BYTES = 256 << 10;

    private static final int RECOUNT_MS = 500;
    private static final AttributeKey<Holdings> KEY = AttributeKey.valueOf("holdings");

    /** What a protocol holds. It is asked on the connection's loop. */
    public interface Gauge {
        long heldBytes();

        /** Whether, at the last count, some of it waited for the caller to send or to read. */
        boolean awaitsCaller();
    }

    private final Connection connection;
    private final Budget callers;
    private final List<Gauge> gauges = new ArrayList<>(2);
    private final AtomicLong addedBytes = new AtomicLong();
    private Budget.Account account;
    private boolean stranger = true;
    private boolean slicesReads;
    private long readBytes;
    private long lastReadBytes;
    private long countedBytes;
    private boolean reading;
    private boolean recountDue;
    private volatile long waitingSince = Budget.NOT_WAITING;

    private Holdings(Connection connection, Budget strangers, Budget callers) {
        this.connection = connection;
        this.callers = callers;
        account = strangers.open(this);
    }

    /** Call it before any other handler is added. */
    public static void install(Connection connection, Budget strangers, Budget callers) {
        var holdings = new Holdings(connection, strangers, callers);
        connection.attr(KEY).set(holdings);
        connection.pipeline().addLast(holdings);
    }

    public static Holdings of(Channel connection) {
        return Objects.requireNonNull(connection.attr(KEY).get());
    }

    /** What was written to a channel, and its socket has not taken. */
    public static long unsentBytes(Channel channel) {
        ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
        return unsent == null ? 0 : unsent.totalPendingWriteBytes();
    }

    public void ask(Gauge gauge) {
        gauges.add(gauge);
    }

    /** Takes effect at the next count. Any thread may call. */
    public void add(long bytes) {
        addedBytes.addAndGet(bytes);
    }

    /** For a protocol that keeps slices of what was read, each of which holds its whole buffer. */
    public void countWholeBuffers() {
        slicesReads = true;
    }

    /** Nothing from before the last read is held any more, but for what the gauges say. */
    public void onDigested() {
        readBytes = lastReadBytes;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (!reading && countedBytes > 0) {
            recount(); // Or calls that have ended meanwhile would take the room of this read.
        }
        reading = true;
        var bytes = (ByteBuf) message;
        lastReadBytes = slicesReads ? bytes.capacity() : bytes.readableBytes();
        readBytes += lastReadBytes;
        context.fireChannelRead(bytes);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        reading = false;
        context.fireChannelReadComplete();
        recount();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        context.fireChannelWritabilityChanged();
        recountSoon(0);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        account.close();
        context.fireChannelInactive();
    }

    private void recount() {
        if (!connection.isOpen()) {
            return;
        }
        if (stranger && !connection.isStranger()) {
            stranger = false;
            account.close();
            account = callers.open(this);
            countedBytes = 0;
        }
        long bytes = stranger ? readBytes + unsentBytes(connection) : 0;
        boolean waits = bytes > 0;
        for (Gauge gauge : gauges) {
            bytes += gauge.heldBytes();
            waits |= gauge.awaitsCaller();
        }
        bytes += addedBytes.get();
        // Open calls hold their bytes until the caller ends them.
        charge(Math.max(0, bytes - FREE_BYTES), waits || bytes > MODEST_BYTES);
    }

    private void charge(long bytes, boolean waits) {
        long more = bytes - countedBytes;
        countedBytes = bytes;
        if (!waits || bytes == 0) {
            waitingSince = Budget.NOT_WAITING;
        } else if (more < 0 || waitingSince == Budget.NOT_WAITING) {
            waitingSince = account.nanos();
        }
        if (more != 0 && !account.add(more) && (stranger || bytes > MODEST_BYTES)) {
            connection.abortAfter(0);
        } else if (bytes > 0) {
            recountSoon(RECOUNT_MS);
        }
    }

    private void recountSoon(int ms) {
        if (!recountDue) {
            recountDue = true;
            Runnable task = () -> {
                recountDue = false;
                recount();
            };
            var unused = connection.eventLoop().schedule(task, ms, TimeUnit.MILLISECONDS);
        }
    }

    @Override
    public long waitingSince() {
        return waitingSince;
    }

    @Override
    public void evict(String reason) {
        connection.abortAfter(0);
    }
}
