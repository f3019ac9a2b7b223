package io.starling.server.api.intake;

import io.starling.cluster.env.Freshness;
import io.starling.cluster.port.Tickets.Ticket;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/**
 * Has the spaces in which a caller may write wait for the bytes in its socket that are not known to be part of a body. Any of
 * them may be a live write. It has them read before they are late, so only a queue that is too long for that makes results stale.
 * Only the connection's loop may call.
 */
public final class UnreadRequests implements Backlog {
    private static final long READ_AHEAD_NANOS = Freshness.GRACE_NANOS / 4;

    /** A caller who keeps its space stale for longer is sent away. */
    private static final long MOST_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** What reads the connection. */
    public interface Reader {
        /** Whether it holds requests on which it has not begun, or is in the middle of a long one. */
        boolean hasQueue();

        /** How many of the next bytes belong to a long body, by its declared length. */
        long declaredBytes();

        /** Whether the socket's bytes are taken to be the rest of a body that cannot be counted, or of a load that is not live. */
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
    private final LongFunction<Ticket> ticketsOfOthers;

    private List<Ticket> open = List.of();
    private boolean bringsLiveWrites;
    private boolean skimming;
    private boolean over;

    /** All that had come by this time has been read. */
    private long readNanos;

    /** The same will hold for a later time, once the connection has read so many bytes. */
    private long markNanos;

    private long markBytes;

    /**
     * @param tickets opens one in the space of the caller's requests, from the given time
     * @param ticketsOfOthers the same for all further spaces in which it may write
     */
    public UnreadRequests(
            Connection connection, Reader reader, LongFunction<Ticket> tickets, LongFunction<Ticket> ticketsOfOthers) {
        this.ticketsOfOthers = ticketsOfOthers;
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
        if (connection.isClosing()) {
            return connection.hasUnreadBytes()
                    ? OptionalLong.of(polledNanos)
                    : end(); // Its last reader finds the writes.
        }
        long declaredBytes = skimming ? 0 : reader.declaredBytes();
        long knownBytes = connection.readBytes() + declaredBytes;
        boolean hasPassedMark = knownBytes >= markBytes;
        if (hasPassedMark && skimming) {
            reader.hangUp();
            return end();
        }
        long arrivedBytes = connection.arrivedBytes();
        boolean isEmpty = arrivedBytes <= knownBytes;
        if (isEmpty && !reader.hasQueue()) {
            return end();
        }
        if (hasPassedMark) {
            readNanos = isEmpty ? polledNanos : markNanos;
            markNanos = polledNanos;
            markBytes = arrivedBytes;
        }
        long avoidableNanos = bringsLiveWrites ? 0 : polledNanos - readNanos;
        boolean isStuck = avoidableNanos > READ_AHEAD_NANOS && !reader.readAhead() && declaredBytes == 0;
        if (isEmpty || reader.isUploading()) {
            replaceTickets(List.of());
        } else if (hasPassedMark || open.isEmpty()) {
            // A live writer's backlog may last for as long as its space's limits say, and those must not touch others.
            Ticket own = tickets.apply(readNanos);
            replaceTickets(bringsLiveWrites ? List.of(own) : List.of(own, ticketsOfOthers.apply(readNanos)));
        } else if (!skimming && isStuck && avoidableNanos > MOST_NANOS) {
            skimming = true;
            markBytes = arrivedBytes;
            reader.skim();
        }
        return OptionalLong.of(polledNanos);
    }

    private OptionalLong end() {
        over = true;
        replaceTickets(List.of());
        return OptionalLong.empty();
    }

    private void replaceTickets(List<Ticket> next) {
        open.forEach(Ticket::close);
        open = next;
    }
}
