package io.starling.index;

import io.starling.model.geo.Projection;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Finds all the members of a circle or area at once, unless there are too many to do so quickly. */
final class AreaSearch extends DiscSearch {
    private static final int MOST_OFFERS = 8_000;
    private static final int MOST_LISTED = 256;

    final IntArrayList found = new IntArrayList();

    private final Projection projection = new Projection();
    private AreaQuery query;
    private int offers;

    @SuppressWarnings("NullAway.Init") // Each search sets the query.
    AreaSearch(Fleet fleet) {
        super(fleet);
    }

    /** Fills {@link #found} with the members' slots, or returns false. */
    boolean run(AreaQuery area) {
        query = area;
        offers = 0;
        found.clear();
        Tag[] anchors = area.filter.anchors();
        if (anchors.length > 0 && LabelFilter.objectsWith(anchors) <= MOST_LISTED) {
            countMatches(area.filter, anchors);
            offerMatches();
        } else {
            searchGrids(area, area.coverMeters());
        }
        return offers <= MOST_OFFERS;
    }

    /** The objects that the last run judged. */
    int offers() {
        return offers;
    }

    @Override
    boolean offer(int slot, long place) {
        if (++offers > MOST_OFFERS) {
            shrink(-1);
            return false;
        }
        long motion = query.aheadSeconds > 0 ? fleet.table.motion(slot) : Motion.NONE;
        if (!query.contains(place, motion, projection)) {
            return false;
        }
        if (query.admits(slot, fleet)) {
            found.add(slot);
        }
        return true;
    }
}
