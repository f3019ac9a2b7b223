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
 * read counts until its protocol is done with it. After that its lasting calls draw on a share of their own, so that they
 * can neither fill the buffers nor be ended for what others hold. To free the bytes is to end the connection.
 */
public final class Holdings extends ChannelInboundHandlerAdapter implements Budget.Holder {
    /** A handshake and an ordinary request fit into this, so they get in whatever others hold. */
    public static final int FREE_BYTES = 8 << 10;

    /** A caller with a role who holds less goes on even when others have used up the room. More counts as waiting. */
    private static final int MODEST_BYTES = 256 << 10;

    private static final int RECOUNT_MS = 500;
    private static final AttributeKey<Holdings> KEY = AttributeKey.valueOf("holdings");

    /** What a protocol holds. It is asked on the connection's loop. */
    public interface Gauge {
        long heldBytes();

        /** Whether, at the last count, some of it waited for the caller to send or to read. */
        boolean awaitsCaller();

        /** How much of the last count was for calls that may stay open for as long as their caller likes. */
        default long lastingBytes() {
            return 0;
        }
    }

    /** All the callers' buffers, and the parts of them that connections draw on. */
    public record Shares(Budget callers, Budget strangers, Budget lastingCalls) {
        public static Shares of(Budget callers) {
            return new Shares(callers, callers.part(4), callers.part(2));
        }
    }

    private final class Lasting implements Budget.Holder {
        @Override
        public long waitingSince() {
            return Budget.NOT_WAITING;
        }

        @Override
        public void evict(String reason) {
            Holdings.this.evict(reason);
        }
    }

    private final Connection connection;
    private final Budget callers;
    private final List<Gauge> gauges = new ArrayList<>(2);
    private final AtomicLong addedBytes = new AtomicLong();
    private final Budget.Account lastingAccount;
    private Budget.Account account;
    private boolean stranger = true;
    private boolean slicesReads;
    private long readBytes;
    private long lastReadBytes;
    private long countedBytes;
    private long countedLastingBytes;
    private boolean reading;
    private boolean recountDue;
    private volatile long waitingSince = Budget.NOT_WAITING;

    private Holdings(Connection connection, Shares shares) {
        this.connection = connection;
        callers = shares.callers;
        account = shares.strangers.open(this);
        lastingAccount = shares.lastingCalls.open(new Lasting());
    }

    /** Call it before any other handler is added. */
    public static void install(Connection connection, Shares shares) {
        var holdings = new Holdings(connection, shares);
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
        lastingAccount.close();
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
        long lastingBytes = 0;
        for (Gauge gauge : gauges) {
            bytes += gauge.heldBytes();
            waits |= gauge.awaitsCaller();
            lastingBytes += stranger ? 0 : gauge.lastingBytes();
        }
        bytes = Math.max(0, bytes + addedBytes.get() - FREE_BYTES);
        lastingBytes = Math.min(lastingBytes, bytes);
        lastingAccount.add(lastingBytes - countedLastingBytes);
        countedLastingBytes = lastingBytes;
        charge(bytes - lastingBytes, waits || bytes - lastingBytes > MODEST_BYTES);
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
        } else if (bytes + countedLastingBytes > 0) {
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
