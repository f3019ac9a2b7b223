package io.starling.cluster.ledger.table;

import io.starling.cluster.wire.ImageHead;
import io.starling.cluster.wire.Step;
import io.starling.model.ObjectState;

/**
 * The time in which a table keeps the expiries of marks and the timers of fences: snapshot time less all downtime so far.
 * So an outage moves them all at once, and rewrites none. It never goes back.
 */
record MarkClock(long downMicros) {
    static final MarkClock START = new MarkClock(0);

    static MarkClock of(ImageHead head) {
        return new MarkClock(head.getDownMicros());
    }

    ImageHead.Builder addTo(ImageHead.Builder head) {
        return head.setDownMicros(downMicros);
    }

    MarkClock after(Step step) {
        return step.getDownMicros() == 0 ? this : new MarkClock(downMicros + step.getDownMicros());
    }

    long timeAt(long snapshot) {
        return snapshot == ObjectState.NEVER ? snapshot : snapshot - downMicros;
    }

    /** The snapshot at which this time comes, unless there is more downtime. */
    long snapshotAt(long time) {
        return time == ObjectState.NEVER ? time : time + downMicros;
    }
}
