package io.starling.cluster.queries.oneshots;

import io.starling.api.v1.StaleCause;
import io.starling.cluster.queries.plans.Extent;
import io.starling.cluster.timeline.Causes;
import io.starling.cluster.timeline.Leave;
import io.starling.cluster.timeline.Spot;
import io.starling.cluster.timeline.Spots;
import io.starling.cluster.timeline.Timeline;
import io.starling.cluster.timeline.Touch;
import java.util.Optional;
import java.util.function.Supplier;

/** Says which of one caller's answers are stale now, and why. */
final class Verdicts {
    private final Timeline timeline;
    private final int space;
    private final boolean showsIds;
    private final long nowNanos;
    private final Leave leave;

    Verdicts(Timeline timeline, int space, boolean showsIds, long nowNanos) {
        this.timeline = timeline;
        this.space = space;
        this.showsIds = showsIds;
        this.nowNanos = nowNanos;
        leave = timeline.leave(space, Timeline.strict(nowNanos).dueNanos(), nowNanos);
    }

    /** An answer at a later snapshot waits for the lists of late writes. */
    long through() {
        return timeline.lacksWritesBefore(space, timeline.newest(), leave.dueNanos()) ? leave.through() : Leave.ENDLESS;
    }

    /** Takes the steps of a {@link Touch} that making the extent is worth. An answer that is too dear to judge is stale. */
    Optional<StaleCause> of(long snapshot, Supplier<Extent> extent, long extentSteps) {
        if (timeline.isStale(space, snapshot, leave, nowNanos)) {
            return Optional.of(timeline.whyStale(space, snapshot, nowNanos));
        }
        Spots spots = timeline.lists.spotsOf(space);
        if (spots == null || !timeline.lacksWritesBefore(space, snapshot, leave.dueNanos())) {
            return Optional.empty();
        }
        Touch touch = spots.touchForOneShot(nowNanos);
        if (!touch.isSpent()) {
            touch.spend(extentSteps);
            spots.search(extent.get(), 0, snapshot, nowNanos, touch);
        }
        if (touch.isSpent()) {
            return Optional.of(timeline.whyStale(space, snapshot, nowNanos));
        }
        Spot spot = touch.oldest;
        return spot != null && spot.triedNanos - leave.dueNanos() < 0
                ? Optional.of(Causes.write(spot, showsIds))
                : Optional.empty();
    }
}
