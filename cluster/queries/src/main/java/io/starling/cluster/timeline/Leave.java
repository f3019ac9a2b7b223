package io.starling.cluster.timeline;

/**
 * What lets a reader pass the late writes that are in lists, if it calls stale the results that their spots touch.
 *
 * @param dueNanos the writes that were tried before this time count. It is no earlier than they make results stale.
 * @param from the lists are complete from this snapshot on
 * @param through and up to this one. Results after it should wait, since the lists are about to reach them.
 * @param since no pong has passed a write at an earlier snapshot, so for those a write counts only once it makes results stale
 */
public record Leave(long dueNanos, long from, long through, long since) {
    /** One less than the greatest value, so that one may be added. */
    public static final long ENDLESS = Long.MAX_VALUE - 1;

    public Leave(long dueNanos, long from, long through) {
        this(dueNanos, from, through, 0);
    }

    public static Leave none(long dueNanos) {
        return new Leave(dueNanos, Long.MAX_VALUE, ENDLESS);
    }

    public boolean covers(long snapshot) {
        return from <= snapshot && snapshot <= through;
    }

    /** The same for no snapshot before this one. */
    public Leave startingAt(long snapshot) {
        return new Leave(dueNanos, Math.max(from, snapshot), through, snapshot);
    }
}
