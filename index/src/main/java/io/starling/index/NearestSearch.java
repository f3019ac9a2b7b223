package io.starling.index;

import io.starling.model.geo.Box;
import io.starling.model.geo.Projection;
import io.starling.model.geo.Sphere;
import java.util.Arrays;

/** Finds the objects nearest to a query's centre, from nothing. */
final class NearestSearch extends DiscSearch {
    private static final double LEAST_GUESS_METERS = 0.5;
    /** Past this, one search that shrinks as it finds objects is cheaper than more guesses. */
    private static final double MOST_GUESS_METERS = 30_000;

    /** Judging this many label sets takes about as long as reading one block of a grid. */
    private static final int SETS_PER_BLOCK = 16;

    private static final int PICKY_ONE_IN = 8;

    long[] found = Ranking.create(0);

    private final Projection projection = new Projection();
    private NearestQuery query;
    private int wanted;
    private double reachMeters;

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
        found = wanted > Ranking.capacity(found) ? Ranking.create(wanted) : found;
        Tag[] anchors = nearest.filter.anchors();
        double objects = fleet.size();
        double tagged = anchors.length == 0 ? objects : Math.min(objects, (double) LabelFilter.objectsWith(anchors));
        long firstBlock = blocksRead;
        boolean counted = false;
        double meters = tagged <= wanted ? MOST_GUESS_METERS : guessMeters(objects / tagged);
        while (true) {
            // Common tags may seldom meet. Counting tells, and is done once it costs less than the search has so far.
            long affordableSets = SETS_PER_BLOCK * (1 + blocksRead - firstBlock);
            if (!counted && (areFew(tagged) || fleet.labels.setsUnder(anchors) <= affordableSets)) {
                counted = true;
                int matches = countMatches(nearest.filter, anchors);
                nearest.picky = PICKY_ONE_IN * (double) matches < tagged;
                if (areFew(matches)) {
                    start(nearest.limitMeters);
                    offerMatches();
                    break;
                }
                meters = matches < tagged ? Math.max(meters, guessMeters(objects / matches)) : meters;
            }
            boolean last = meters >= Math.min(query.limitMeters, MOST_GUESS_METERS);
            start(last ? query.limitMeters : meters);
            searchGrids(query, reachMeters);
            if (last || 2 * Ranking.size(found) >= query.k + wanted) {
                break;
            }
            meters *= Ranking.size(found) == 0 ? 4 : 2;
        }
        return Ranking.size(found) == wanted ? reachMeters : Math.nextUp(reachMeters);
    }

    /** A listed object costs about 16 times as much as one that is skipped in a cell. */
    private boolean areFew(double matches) {
        return 16 * matches * matches <= (double) fleet.size() * wanted;
    }

    private double guessMeters(double objectsPerMatch) {
        // Look-ahead objects come from all around, so the crowd at the centre says less, and a second try costs more.
        double objects = wanted * objectsPerMatch * (query.aheadSeconds > 0 ? 3 : 1.5);
        double room = fleet.grids.roomPerObject(query.lonE7, query.latE7) * query.cosLat;
        Box box = fleet.grids.box;
        double gapMeters =
                box.contains(query.lonE7, query.latE7) ? 0 : Sphere.leastMeters(query.lonE7, query.latE7, box);
        return gapMeters + Math.sqrt(objects * room / Math.PI) * Sphere.METERS_PER_E7 + LEAST_GUESS_METERS;
    }

    private void start(double meters) {
        Ranking.truncate(found, 0);
        reachMeters = meters;
    }

    @Override
    void order(long[] objects, int count) {
        Arrays.sort(objects, 0, count);
    }

    @Override
    boolean offer(int slot, long place) {
        long motion = query.aheadSeconds > 0 ? fleet.table.motion(slot) : Motion.NONE;
        double meters = query.meters(place, motion, projection);
        if (meters > reachMeters
                || (Ranking.size(found) == wanted && !Ranking.beatsLast(found, slot, meters, fleet.ids))) {
            return false;
        }
        if (!query.excludes(slot, fleet.ids)) {
            Ranking.truncate(found, Math.min(Ranking.size(found), wanted - 1));
            Ranking.insert(found, slot, meters, 0, fleet.ids);
            if (Ranking.size(found) == wanted) {
                reachMeters = Ranking.meters(found, wanted - 1);
                shrink(reachMeters);
            }
        }
        return true;
    }
}
