package io.starling.cluster.ledger.fences;

import io.starling.cluster.ledger.catalog.Edition;
import io.starling.cluster.ledger.catalog.Editions;
import io.starling.cluster.ledger.catalog.Hits;
import io.starling.model.geo.Box;
import io.starling.model.geo.Effort;
import io.starling.model.geo.Place;
import java.util.Objects;

/** Finds the editions with {@code cross} that lie between two places, and hold neither. */
final class Crossings {
    private final Hits near = new Hits();
    private final Hits crossed = new Hits();
    private final Effort effort = new Effort();

    /** How many the last call has tested. */
    int tests;

    /**
     * Takes two {@link Place}s, and how many editions have been made. The line takes the short way, so over the 180th meridian it
     * is two. The result is valid until the next call.
     */
    Hits between(long start, long end, Editions editions, long seen) {
        crossed.clear();
        tests = 0;
        if (isInOnePiece(start, end)) {
            add(start, end, start, end, editions, seen);
        } else {
            int edge = Integer.signum(Place.lon(start)) * Box.GLOBE.east();
            long whole = 2L * edge + Place.lon(end) - Place.lon(start);
            long north = whole == 0
                    ? 0
                    : ((long) edge - Place.lon(start)) * ((long) Place.lat(end) - Place.lat(start)) / whole;
            add(start, Place.of(edge, (int) (Place.lat(start) + north)), start, end, editions, seen);
            add(Place.of(-edge, (int) (Place.lat(start) + north)), end, start, end, editions, seen);
        }
        crossed.sort(editions);
        return crossed;
    }

    static boolean isInOnePiece(long start, long end) {
        return Math.abs((long) Place.lon(end) - Place.lon(start)) <= Box.GLOBE.east();
    }

    private void add(long from, long to, long start, long end, Editions editions, long seen) {
        near.clear();
        editions.findAlong(from, to, near);
        for (int i = 0; i < near.size(); i++) {
            Edition edition = near.get(i, editions);
            if (edition.holdsAt(seen)) {
                tests++;
                if (!edition.contains(Place.lon(end), Place.lat(end), effort)
                        && !edition.contains(Place.lon(start), Place.lat(start), effort)
                        && Objects.requireNonNull(edition.shape).isCrossedBy(from, to)) {
                    crossed.add(edition);
                }
            }
        }
    }
}
