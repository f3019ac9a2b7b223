package io.starling.server.api.intake;

import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Tickets.Ticket;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** One HTTP request or gRPC call that brings writes, and has shown the role for them. Only its connection's loop may call. */
public final class Writer {
    public static final long ENDLESS_PATIENCE = Long.MAX_VALUE;

    private static final int POLLS_PER_PATIENCE = 4;

    private final Connection connection;
    private final boolean live;
    private final long patienceNanos;
    private final LongFunction<Ticket> tickets;
    private final OwnWait inSocket;
    private @Nullable Future<?> polling;
    private boolean whole;
    private volatile boolean givenWay;

    /**
     * @param patienceNanos after this long, its sender sends a live request elsewhere
     * @param tickets opens one in its space, from the given time
     */
    public Writer(Connection connection, boolean live, long patienceNanos, LongFunction<Ticket> tickets) {
        this.tickets = tickets;
        inSocket = new OwnWait(tickets);
        this.connection = connection;
        this.live = live;
        this.patienceNanos = patienceNanos;
        connection.endPacing();
        if (live) {
            connection.liveWriters().add(this);
        }
        if (live && patienceNanos != ENDLESS_PATIENCE) {
            // Or the first request after a quiet spell might seem to have waited for all of it.
            Loop loop = connection.loop();
            long periodNanos = patienceNanos / POLLS_PER_PATIENCE;
            polling = loop.scheduleWithFixedDelay(loop::pollAgain, periodNanos, periodNanos, TimeUnit.NANOSECONDS);
        }
    }

    /** Of a request whose last byte has just been read. */
    public Arrival arrival() {
        long earliestNanos = connection.earliestNanos();
        return new Arrival(earliestNanos, kind(earliestNanos));
    }

    public boolean isLive() {
        return live;
    }

    /** Its last byte has been read, and the connection's next request waits for its reply to leave. */
    public void onWhole() {
        whole = true;
    }

    /** For writes that will not get to the gateway. Any thread may call. */
    public Ticket openTicket(Arrival arrival) {
        return tickets.apply(arrival.earliestNanos());
    }

    /** For a further place in which its live bytes can wait. */
    public OwnWait newWait() {
        return new OwnWait(tickets);
    }

    /** From now on only its own space waits for its socket. Any thread may call. */
    public void giveWay() {
        givenWay = true;
    }

    boolean hasGivenWay() {
        return givenWay;
    }

    void onPassedOver(long sinceNanos) {
        if (whole) {
            inSocket.end();
        } else {
            inSocket.begin(sinceNanos);
        }
    }

    /** The intake waits for whatever is in its socket. */
    void onAwaited() {
        inSocket.end();
    }

    boolean isWhole() {
        return whole;
    }

    /** The connection no longer waits for its sake. */
    public void close() {
        connection.liveWriters().remove(this);
        inSocket.end();
        if (polling != null) {
            polling.cancel(false);
        }
    }

    long patienceNanos() {
        return patienceNanos;
    }

    private Arrival.Kind kind(long earliestNanos) {
        if (!live) {
            return Arrival.Kind.BULK;
        }
        if (connection.loop().clock.getAsLong() - earliestNanos > patienceNanos) {
            return Arrival.Kind.OVERDUE;
        }
        if (connection.isPassedOver()) {

            return connection.answersForItsBacklog() ? Arrival.Kind.OBSTRUCTED : Arrival.Kind.DELAYED;
        }
        return connection.wasDelayedElsewhere() ? Arrival.Kind.DELAYED : Arrival.Kind.LIVE;
    }
}
