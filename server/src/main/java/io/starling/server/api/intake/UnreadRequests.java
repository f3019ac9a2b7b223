package io.starling.server.api.intake;

import io.starling.cluster.env.Freshness;
import io.starling.cluster.port.Tickets.Ticket;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Has a space wait for the bytes in a socket whose caller may write there, and sends requests without waiting for replies. Any of
 * them may be a live write. It has them read before they are late, so only a queue that is too long for that makes results stale.
 * Only the connection's loop may call.
 */
public final class UnreadRequests implements Backlog {
    private static final long READ_AHEAD_NANOS = Freshness.GRACE_NANOS / 4;

    /** A caller who keeps its space stale for longer is sent away. */
    private static final long MOST_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** What reads the connection. */
    public interface Reader {
        /** Whether it holds requests on which it has not begun. */
        boolean hasQueue();

        /** Whether the socket's bytes are taken to be the rest of one long request, or of a load that is not live. */
        boolean isUploading();

        /** It should read what has come. Returns whether it has room for that. */
        boolean readAhead();

        /** It must begin on no further request, and read on only to find the writes. */
        void skim();

        /** It has skimmed all that had come by then. */
        void hangUp();
    }

    private final Connection connection;
    private final Reader reader;
    private final LongFunction<Ticket> tickets;
    private @Nullable Ticket ticket;
    private boolean bringsLiveWrites;
    private boolean skimming;
    private boolean over;

    /** All that had come by this time has been read. */
    private long readNanos;

    /** The same will hold for a later time, once the connection has read so many bytes. */
    private long markNanos;

    private long markBytes;

    /** @param tickets opens one in that space, from the given time */
    public UnreadRequests(Connection connection, Reader reader, LongFunction<Ticket> tickets) {
        this.connection = connection;
        this.reader = reader;
        this.tickets = tickets;
        readNanos = connection.earliestNanos();
        markNanos = readNanos;
        connection.track(this);
    }

    /** The space waits for this caller anyway. To read ahead would date all its later writes by this one. */
    public void onLiveWrite() {
        bringsLiveWrites = true;
    }

    /** Whether the caller has caught up, or has gone. */
    public boolean isOver() {
        return over;
    }

    @Override
    public OptionalLong waitingSince(long polledNanos) {
        if (!connection.isOpen()) {
            if (ticket != null && connection.hasLostBytes()) {
                ticket.fail();
                ticket = null;
            }
            return end();
        }
        boolean hasPassedMark = connection.readBytes() >= markBytes;
        if (hasPassedMark && skimming) {
            reader.hangUp();
            return end();
        }
        long arrivedBytes = connection.arrivedBytes();
        boolean isEmpty = arrivedBytes == connection.readBytes();
        if (isEmpty && !reader.hasQueue()) {
            return end();
        }
        if (hasPassedMark) {
            readNanos = isEmpty ? polledNanos : markNanos;
            markNanos = polledNanos;
            markBytes = arrivedBytes;
        }
        long avoidableNanos = bringsLiveWrites ? 0 : polledNanos - readNanos;
        boolean isStuck = avoidableNanos > READ_AHEAD_NANOS && !reader.readAhead();
        if (isEmpty || reader.isUploading()) {
            replaceTicket(null);
        } else if (hasPassedMark || ticket == null) {
            replaceTicket(tickets.apply(readNanos));
        } else if (!skimming && isStuck && avoidableNanos > MOST_NANOS) {
            skimming = true;
            markBytes = arrivedBytes;
            reader.skim();
        }
        return OptionalLong.of(polledNanos);
    }

    private OptionalLong end() {
        over = true;
        replaceTicket(null);
        return OptionalLong.empty();
    }

    private void replaceTicket(@Nullable Ticket next) {
        if (ticket != null) {
            ticket.close();
        }
        ticket = next;
    }
}
