package io.starling.cluster.queries.streams;

import io.starling.cluster.queries.plans.Extent;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a late write may touch of a query with {@code of}, beside its present extent: its centre, and the extents that it has just left. */
final class Wake {
    /** The centre's, those of the last lap, and those of this one. */
    final List<Extent> extents = new ArrayList<>();

    private int ofLastLap;

    Wake(Extent ofCentre, @Nullable Extent left) {
        extents.add(ofCentre);
        if (left != null) {
            extents.add(left);
        }
    }

    /** Returns whether it has forgotten any. */
    boolean beginLap() {
        boolean forgets = ofLastLap > 0;
        extents.subList(1, 1 + ofLastLap).clear();
        ofLastLap = extents.size() - 1;
        return forgets;
    }
}
