package io.starling.index;

import io.starling.model.geo.Projection;

/** Finds the objects nearest to a query's centre, from nothing. */
final class NearestSearch extends DiscSearch {
    private static final double WIDENING = 4;
    private static final double GLOBE_METERS = 2.1e7;

    final Ranking found = new Ranking(1);

    private final Projection projection = new Projection();
    private NearestQuery query;
    private int wanted;
    private double reachMeters;

    /** Tracks the median radius per object found, from which the next search takes its first guess. */
    private double typicalMeters = 10;

    @SuppressWarnings("NullAway.Init") // Each search sets the query.
    NearestSearch(Fleet fleet) {
        super(fleet);
    }

    /**
     * Fills {@link #found} with a prefix of the query's ranking, of at most the wanted length. It is shorter than k only
     * if nothing else is within the query's limit.
     *
     * @return a distance such that every nearer object has been found
     */
    double run(NearestQuery nearest, int wantedObjects) {
        query = nearest;
        wanted = wantedObjects;
        Tag[] anchors = nearest.filter.anchors();
        double objects = fleet.size();
        double matches = anchors.length == 0 ? objects : Math.min(objects, (double) LabelFilter.objectsWith(anchors));
        // A listed object costs about 16 times as much as one that is skipped in a cell.
        if (anchors.length > 0 && 16 * matches * matches <= objects * wanted) {
            start(nearest.limitMeters);
            searchTags(nearest, anchors);
        } else {
            double scale = Math.sqrt(wanted * objects / Math.max(1, matches));
            widenUntilEnough(matches <= wanted ? GLOBE_METERS : 2 * typicalMeters * scale);
            if (found.size() >= nearest.k) {
                boolean farther = found.size() < wanted || reachMeters > typicalMeters * scale;
                typicalMeters = Math.max(0.01, Math.min(GLOBE_METERS, typicalMeters * (farther ? 1.05 : 0.95)));
            }
        }
        return found.size() == wanted ? reachMeters : Math.nextUp(reachMeters);
    }

    private void widenUntilEnough(double guessMeters) {
        for (double meters = guessMeters; ; meters *= WIDENING) {
            boolean last = meters >= Math.min(query.limitMeters, GLOBE_METERS);
            start(last ? query.limitMeters : meters);
            searchGrids(query, reachMeters);
            if (last || 2 * found.size() >= query.k + wanted) {
                return;
            }
        }
    }

    private void start(double meters) {
        found.truncate(0);
        reachMeters = meters;
    }

    @Override
    boolean offer(int slot, long place) {
        long motion = query.aheadSeconds > 0 ? fleet.table.motion(slot) : Motion.NONE;
        double meters = query.meters(place, motion, projection);
        if (meters > reachMeters || (found.size() == wanted && !found.beatsLast(slot, meters, fleet.ids))) {
            return false;
        }
        if (!query.excludes(slot, fleet.ids)) {
            found.truncate(Math.min(found.size(), wanted - 1));
            found.insert(slot, meters, 0, fleet.ids);
            if (found.size() == wanted) {
                reachMeters = found.meters(wanted - 1);
                shrink(reachMeters);
            }
        }
        return true;
    }
}
