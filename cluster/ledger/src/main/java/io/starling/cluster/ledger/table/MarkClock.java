package io.starling.cluster.ledger.table;

import io.starling.cluster.env.Level;
import io.starling.cluster.wire.ImageHead;
import io.starling.cluster.wire.Resumption;
import io.starling.cluster.wire.Step;
import io.starling.model.ObjectState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The time in which a table keeps the expiries of marks, keys and visits: snapshot time less all downtime so far.
 * So an outage moves them all at once, and rewrites none. It never goes back.
 */
record MarkClock(long downMicros, List<Resumption> resumptions) {
    static final MarkClock START = new MarkClock(0);

    /** Earlier downtimes count as part of the oldest that is kept, which can only make things last longer. */
    static final int MOST_DOWNTIMES = 1024;

    MarkClock(long downMicros) {
        this(downMicros, List.of());
    }

    static MarkClock of(ImageHead head) {
        return new MarkClock(head.getDownMicros(), head.getResumptionsList());
    }

    ImageHead.Builder addTo(ImageHead.Builder head) {
        return head.setDownMicros(downMicros).addAllResumptions(resumptions);
    }

    /**
     * Below level 6 only the sum is kept. The upgrade counts it as one downtime.
     *
     * @param upSince when the last downtime ended. Without fences a table has 0, so that all of it lies in the far past.
     */
    MarkClock after(long upSince, Step step) {
        long down = downMicros + step.getDownMicros();
        if (step.getLevel() < Level.SIX) {
            return down == downMicros ? this : new MarkClock(down);
        }
        MarkClock before = resumptions.isEmpty() && downMicros > 0 ? resumedAt(upSince, downMicros) : this;
        return down == downMicros ? before : before.resumedAt(step.getSnapshot(), down);
    }

    private MarkClock resumedAt(long snapshot, long down) {
        int count = resumptions.size();
        int kept = count > 0 && timeOf(resumptions.get(count - 1)) >= snapshot - down ? count - 1 : count;
        var next = new ArrayList<>(resumptions.subList(Math.max(0, kept + 1 - MOST_DOWNTIMES), kept));
        next.add(Resumption.newBuilder()
                .setSnapshot(snapshot)
                .setDownMicros(down)
                .build());
        return new MarkClock(down, next);
    }

    /** How much of the downtime came before a moment of the past, such as a fix time. */
    long downMicrosBefore(long snapshot) {
        int next = firstWhere(each -> each.getSnapshot() > snapshot);
        return next == resumptions.size()
                ? downMicros
                : Math.max(downMicrosOfFirst(next), snapshot - timeOf(resumptions.get(next)));
    }

    /** The first snapshot by which the cluster has served for so long since this one, unless there is more downtime. */
    long shifted(long snapshot, long servedMicros) {
        long time = snapshot - downMicrosBefore(snapshot) + servedMicros;
        int next = firstWhere(each -> timeOf(each) >= time);
        return time + (next == resumptions.size() ? downMicros : downMicrosOfFirst(next));
    }

    /** The test holds for all after the first that passes it. Without any, the result is their number. */
    private int firstWhere(Predicate<Resumption> test) {
        int first = resumptions.size();
        while (first > 0 && test.test(resumptions.get(first - 1))) {
            first--;
        }
        return first;
    }

    private long downMicrosOfFirst(int count) {
        return count == 0 ? 0 : resumptions.get(count - 1).getDownMicros();
    }

    private static long timeOf(Resumption resumption) {
        return resumption.getSnapshot() - resumption.getDownMicros();
    }

    /** Takes a snapshot since the last downtime. */
    long timeAt(long snapshot) {
        return snapshot == ObjectState.NEVER ? snapshot : snapshot - downMicros;
    }

    /** The snapshot at which this time comes, unless there is more downtime. */
    long snapshotAt(long time) {
        return time == ObjectState.NEVER ? time : time + downMicros;
    }
}
