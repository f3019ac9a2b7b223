package io.starling.cluster.port;

import java.util.Optional;

/**
 * How a request of writes came to the gateway.
 *
 * @param earliestNanos by {@link WritePort#nanos}, the earliest at which it may have reached this machine whole, or have
 *     been held back from doing so
 */
public record Arrival(long earliestNanos, Kind kind) {
    public enum Kind {
        /** Results are stale while it is late. */
        LIVE,
        /** A restore or a file's load. Nobody waits for it. */
        BULK,
        /** Live, but the gateway may have left it waiting for longer than its sender's patience. */
        OVERDUE,
        /** Live, but it waited behind its sender's own unread replies or other traffic. */
        OBSTRUCTED,
        /** Live, but results were called fresh while it waited at a node that stands by. */
        DELAYED,
        /** It was sent before its space was made, and may be meant for a former one of that name. */
        OLDER_THAN_SPACE
    }

    public static Arrival live(long earliestNanos) {
        return new Arrival(earliestNanos, Kind.LIVE);
    }

    /** Whether results must be stale while its writes are missing. */
    public boolean isAwaited() {
        return kind != Kind.BULK;
    }

    /** Why the request must be refused unopened, or empty. {@link Intake} has not waited for such a one. */
    public Optional<String> refusal() {
        return switch (kind) {
            case LIVE, BULK -> Optional.empty();
            case OVERDUE -> Optional.of("The writes waited too long at this gateway. Send them again, or to another.");
            case DELAYED -> Optional.of("The writes waited too long at the node that passed them on. Send them again.");
            case OLDER_THAN_SPACE ->
                Optional.of("The writes may be meant for a former space of this name. Send them again with a new stamp,"
                        + " as the clients do, or without one once the space is a minute old.");
            case OBSTRUCTED ->
                Optional.of("The writes waited behind unread replies or other traffic on their connection. Send them"
                        + " again, read the replies, and give live writes a connection of their own.");
        };
    }
}
