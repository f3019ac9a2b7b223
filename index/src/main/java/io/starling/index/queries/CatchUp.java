package io.starling.index.queries;

import io.starling.index.cells.Cover;
import io.starling.index.cells.Zone;
import io.starling.index.objects.ChangeLog;
import io.starling.model.geo.Place;
import io.starling.model.geo.Sphere;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntToLongFunction;

/**
 * All that has changed since one earlier snapshot, for the circles and areas whose subscribers have their results from
 * then. The changes are sorted into bands of latitude, so that a small area reads few of them.
 */
final class CatchUp {
    private static final int CHANGES_PER_BAND = 16;
    private static final int SORTING_NANOS = 40;
    private static final int READING_NANOS = 3;

    /** What a large polygon may take for each change. Past that it is gathered afresh, which can be done in steps. */
    private static final int USUAL_EFFORT_NANOS = 1_000;

    private final Settling settling;
    private final ChangeLog log;
    private final Bands byOldPlace;
    private final Bands byPlace;
    private final Zone zone = new Zone();
    private final int[] cover = new int[Cover.INTS];

    CatchUp(Settling settling, long since) {
        this.settling = settling;
        log = new ChangeLog(settling.fleet.table);
        settling.fleet.changesSince(since, log);
        log.close();
        byOldPlace = new Bands(log::oldPlace);
        byPlace = new Bands(log::place);
        settling.budget.spend((long) SORTING_NANOS * log.size());
    }

    /** Sends what has changed in the query's result. Returns false, and sends nothing, if its polygons are too slow. */
    boolean send(AreaQuery query, AreaUpkeep upkeep) {
        IntArrayList changes = changesNear(query);
        long mostEffortNanos = settling.effort.nanos() + Settling.STEP_NANOS;
        settling.budget.spend(Settling.SEARCH_NANOS + (long) Settling.HIT_NANOS * changes.size());
        for (int i = 0; i < changes.size(); i++) {
            upkeep.apply(query, log, changes.getInt(i));
            if (settling.effort.nanos() > mostEffortNanos + (long) i * USUAL_EFFORT_NANOS) {
                settling.writer.cancel();
                return false;
            }
        }
        settling.send(query, query.members, 0);
        return true;
    }

    /** Returns the changes whose old or new place is within the query's reach, each once. */
    private IntArrayList changesNear(AreaQuery query) {
        query.describe(query.reachMeters(), zone);
        zone.aheadSeconds = 0;
        double travelMeters = Sphere.TOP_SPEED * query.aheadSeconds;
        zone.writeCover(travelMeters, cover);
        long reachE7 = (long) Sphere.latReachE7(zone.meters + travelMeters) + 1;
        IntArrayList changes = new IntArrayList();
        int end = byOldPlace.end(query.latE7 + reachE7);
        int start = byOldPlace.start(query.latE7 - reachE7);
        for (int at = start; at < end; at++) {
            if (isCovered(byOldPlace.places[at])) {
                changes.add(byOldPlace.changes[at]);
            }
        }
        settling.budget.spend(2L * READING_NANOS * (end - start));
        end = byPlace.end(query.latE7 + reachE7);
        for (int at = byPlace.start(query.latE7 - reachE7); at < end; at++) {
            if (isCovered(byPlace.places[at]) && !wasFound(byPlace.changes[at], query.latE7, reachE7)) {
                changes.add(byPlace.changes[at]);
            }
        }
        return changes;
    }

    private boolean wasFound(int change, int latE7, long reachE7) {
        int band = byOldPlace.band(Place.lat(log.oldPlace(change)));
        return isCovered(log.oldPlace(change))
                && band >= byOldPlace.band(latE7 - reachE7)
                && band <= byOldPlace.band(latE7 + reachE7);
    }

    private boolean isCovered(long place) {
        return Cover.reach(cover, 0, Place.lon(place), Place.lat(place)) < Cover.RIM;
    }

    /** The changes in the order of the band that one of their places is in. */
    private final class Bands {
        final long[] places = new long[log.size()];
        final int[] changes = new int[log.size()];

        private final int[] starts = new int[log.size() / CHANGES_PER_BAND + 2];
        private final long south;
        private final double bandsPerE7;

        Bands(IntToLongFunction placeOf) {
            int least = Integer.MAX_VALUE;
            int most = Integer.MIN_VALUE;
            for (int change = 0; change < log.size(); change++) {
                least = Math.min(least, Place.lat(placeOf.applyAsLong(change)));
                most = Math.max(most, Place.lat(placeOf.applyAsLong(change)));
            }
            south = least;
            bandsPerE7 = (starts.length - 1) / Math.max(1.0, 1.0 + most - least);
            for (int change = 0; change < log.size(); change++) {
                starts[band(Place.lat(placeOf.applyAsLong(change)))]++;
            }
            for (int band = 1; band < starts.length; band++) {
                starts[band] += starts[band - 1];
            }
            for (int change = 0; change < log.size(); change++) {
                long place = placeOf.applyAsLong(change);
                int at = --starts[band(Place.lat(place))];
                places[at] = place;
                changes[at] = change;
            }
        }

        int start(long latE7) {
            return starts[band(latE7)];
        }

        int end(long latE7) {
            return starts[band(latE7) + 1];
        }

        int band(long latE7) {
            return Math.max(0, Math.min(starts.length - 2, (int) ((double) (latE7 - south) * bandsPerE7)));
        }
    }
}
