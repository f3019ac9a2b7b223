package io.starling.cluster.ledger.table;

import io.starling.model.ObjectState;

/**
 * The time in which a table keeps the expiries of marks: snapshot time less all downtime so far. So an outage moves every
 * expiry at once, and rewrites none.
 */
record MarkClock(long downMicros) {
    long timeAt(long snapshot) {
        return snapshot == ObjectState.NEVER ? snapshot : snapshot - downMicros;
    }

    /** The snapshot at which this time comes, unless there is more downtime. */
    long snapshotAt(long time) {
        return time == ObjectState.NEVER ? time : time + downMicros;
    }
}
