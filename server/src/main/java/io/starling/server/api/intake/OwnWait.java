package io.starling.server.api.intake;

import io.starling.cluster.port.Tickets.Ticket;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Has a live writer's own space wait for bytes that the intake does not wait for. Any thread may call. */
public final class OwnWait {
    private final LongFunction<Ticket> tickets;
    private @Nullable Ticket ticket;

    OwnWait(LongFunction<Ticket> tickets) {
        this.tickets = tickets;
    }

    /** A wait that has begun keeps its time. */
    public synchronized void begin(long arrivedNanos) {
        if (ticket == null) {
            ticket = tickets.apply(arrivedNanos);
        }
    }

    /** The bytes' writes must be accounted for by now. */
    public synchronized void end() {
        if (ticket != null) {
            ticket.close();
            ticket = null;
        }
    }
}
