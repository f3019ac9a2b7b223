package io.starling.cluster.queries.oneshots;

import io.starling.api.v1.Answer;
import io.starling.api.v1.StaleCause;
import io.starling.cluster.queries.plans.Extent;
import io.starling.cluster.timeline.Causes;
import io.starling.cluster.timeline.Leave;
import io.starling.cluster.timeline.Spot;
import io.starling.cluster.timeline.Spots;
import io.starling.cluster.timeline.Timeline;
import io.starling.cluster.timeline.Touch;
import java.util.function.Supplier;

/** Says which of one caller's answers are stale now and why, and how soon the others will be. */
final class Verdicts {
    private final Timeline timeline;
    private final int space;
    private final boolean showsIds;
    private final long nowNanos;
    private final long askedNanos;
    private final Leave leave;

    /** The same for writes that are not yet due. Nothing waits for their lists. */
    private final Leave earlyLeave;

    Verdicts(Timeline timeline, int space, boolean showsIds, long askedNanos, long nowNanos) {
        this.askedNanos = askedNanos;
        this.timeline = timeline;
        this.space = space;
        this.showsIds = showsIds;
        this.nowNanos = nowNanos;
        leave = timeline.leave(space, Timeline.strict(nowNanos).dueNanos(), nowNanos);
        earlyLeave = timeline.leave(space, askedNanos, nowNanos);
    }

    /** An answer at a later snapshot waits for the lists of late writes. */
    long through() {
        return timeline.lacksWritesBefore(space, timeline.newest(), leave.dueNanos()) ? leave.through() : Leave.ENDLESS;
    }

    /**
     * Gives an answer's head. Takes the steps of a {@link Touch} that making the extent is worth. An answer that is too dear to
     * judge counts as touched by every late write.
     */
    Answer of(long snapshot, Supplier<Extent> extent, long extentSteps) {
        if (timeline.isStale(space, snapshot, leave, nowNanos)) {
            return stale(snapshot, timeline.whyStale(space, snapshot, nowNanos));
        }
        Spots spots = timeline.lists.spotsOf(space);
        boolean anyIsDue = timeline.lacksWritesBefore(space, snapshot, leave.dueNanos());
        long allNanos = timeline.answersPingsThrough(space, snapshot, Leave.none(askedNanos), nowNanos);
        long unlistedNanos = timeline.answersPingsThrough(
                space, snapshot, earlyLeave.covers(snapshot) ? earlyLeave : leave, nowNanos);
        if (spots == null || (!anyIsDue && unlistedNanos == allNanos)) {
            return fresh(snapshot, allNanos);
        }
        Touch touch = spots.touchForOneShot(nowNanos);
        if (!touch.isSpent()) {
            touch.spend(extentSteps);
            spots.search(extent.get(), 0, snapshot, nowNanos, touch);
        }
        if (touch.isSpent()) {
            return anyIsDue ? stale(snapshot, timeline.whyStale(space, snapshot, nowNanos)) : fresh(snapshot, allNanos);
        }
        Spot spot = touch.oldest;
        if (spot != null && anyIsDue && spot.triedNanos - leave.dueNanos() < 0) {
            return stale(snapshot, Causes.write(spot, showsIds));
        }
        return fresh(snapshot, spot != null && spot.triedNanos - unlistedNanos < 0 ? spot.triedNanos : unlistedNanos);
    }

    private Answer fresh(long snapshot, long throughNanos) {
        return Answer.newBuilder()
                .setSnapshot(snapshot)
                .setMissingMs(Timeline.missingMillis(askedNanos, throughNanos))
                .build();
    }

    private static Answer stale(long snapshot, StaleCause cause) {
        return Answer.newBuilder()
                .setSnapshot(snapshot)
                .setStale(true)
                .setStaleBecause(cause)
                .build();
    }
}
