package io.starling.api.flow;

/**
 * How much a sender may have unanswered. Its receiver grants credit as a time, and the window is what that receiver answers
 * in this time. So the receiver always has work, and no write waits much longer, on any link and any machine.
 */
public final class Window {
    private final long least;
    private long earned;
    private long open;

    /**
     * @param least what it has beyond that. Senders start with it, and it makes those that share a receiver end up with
     *     equal shares.
     */
    public Window(long least) {
        this.least = least;
    }

    /** What {@link #take} has let through, with all that was unanswered then. */
    public record Ticket(long weight, long open, long nanos) {}

    /** Any room is enough for anything, so that nothing is too large to ever go. */
    public boolean hasRoom() {
        return room() > 0;
    }

    public long size() {
        return least + earned;
    }

    public long room() {
        return size() - open;
    }

    public Ticket take(long weight, long nowNanos) {
        open += weight;
        return new Ticket(weight, open, nowNanos);
    }

    /** A quick answer may be to a sender who had little to send, so only a late one makes the window smaller. */
    public void onAnswered(Ticket ticket, long creditNanos, long nowNanos) {
        open -= ticket.weight;
        long tookNanos = Math.max(1, nowNanos - ticket.nanos);
        long bearable = (long) ((double) ticket.open * creditNanos / tookNanos);
        earned = tookNanos > creditNanos ? bearable : Math.max(earned, Math.min(bearable, Integer.MAX_VALUE));
    }

    /** The receiver takes nothing at present. */
    public void onTurnedAway(Ticket ticket) {
        open -= ticket.weight;
        earned = Math.max(0, earned - ticket.weight);
    }

    /** A failure earns nothing, however quick. */
    public void onFailed(Ticket ticket, long creditNanos, long nowNanos) {
        long before = earned;
        onAnswered(ticket, creditNanos, nowNanos);
        earned = Math.min(before, earned);
    }
}
