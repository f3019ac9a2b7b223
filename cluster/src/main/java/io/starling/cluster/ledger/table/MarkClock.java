package io.starling.cluster.ledger.table;

import io.starling.cluster.wire.ImageHead;
import io.starling.cluster.wire.Step;
import io.starling.model.ObjectState;

/**
 * The time in which a table keeps the expiries of marks and the timers of fences: snapshot time less all downtime so far.
 * So an outage moves them all at once, and rewrites none. It never goes back.
 *
 * @param doubtedFrom the clock stands at this snapshot until the cluster is known to serve, or {@link ObjectState#NEVER}
 */
record MarkClock(long downMicros, long doubtedFrom) {
    static final MarkClock START = new MarkClock(0, ObjectState.NEVER);

    static MarkClock of(ImageHead head) {
        return new MarkClock(head.getDownMicros(), head.hasDoubtedFrom() ? head.getDoubtedFrom() : ObjectState.NEVER);
    }

    ImageHead.Builder addTo(ImageHead.Builder head) {
        head.setDownMicros(downMicros);
        return doubtedFrom == ObjectState.NEVER ? head : head.setDoubtedFrom(doubtedFrom);
    }

    MarkClock after(Step step) {
        long from = step.getDoubtedMicros() == 0 ? ObjectState.NEVER : step.getSnapshot() - step.getDoubtedMicros();
        return step.getDownMicros() == 0 && from == doubtedFrom
                ? this
                : new MarkClock(downMicros + step.getDownMicros(), from);
    }

    long timeAt(long snapshot) {
        return snapshot == ObjectState.NEVER ? snapshot : Math.min(snapshot, doubtedFrom) - downMicros;
    }

    /** The snapshot at which this time comes, unless there is more downtime. */
    long snapshotAt(long time) {
        return time == ObjectState.NEVER ? time : time + downMicros;
    }
}
