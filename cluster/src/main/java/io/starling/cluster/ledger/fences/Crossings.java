package io.starling.cluster.ledger.fences;

import io.starling.cluster.ledger.catalog.Edition;
import io.starling.cluster.ledger.catalog.Editions;
import io.starling.cluster.ledger.catalog.Hits;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import io.starling.model.geo.Effort;
import io.starling.model.geo.Place;
import java.util.Objects;

/** Finds the editions with {@code cross} that lie between two places, and hold neither. */
final class Crossings {
    private final Hits near = new Hits();
    private final Hits crossed = new Hits();
    private final Effort effort = new Effort();

    /** The line takes the short way, so over the 180th meridian it is two. The result is valid until the next call. */
    Hits between(ObjectState start, ObjectState end, Editions editions) {
        crossed.clear();
        long from = Place.of(start.lonE7, start.latE7);
        long to = Place.of(end.lonE7, end.latE7);
        if (Math.abs((long) end.lonE7 - start.lonE7) <= Box.GLOBE.east()) {
            add(from, to, start, end, editions);
        } else {
            int edge = Integer.signum(start.lonE7) * Box.GLOBE.east();
            long whole = 2L * edge + end.lonE7 - start.lonE7;
            long north = whole == 0 ? 0 : ((long) edge - start.lonE7) * ((long) end.latE7 - start.latE7) / whole;
            add(from, Place.of(edge, (int) (start.latE7 + north)), start, end, editions);
            add(Place.of(-edge, (int) (start.latE7 + north)), to, start, end, editions);
        }
        crossed.sort(editions);
        return crossed;
    }

    private void add(long from, long to, ObjectState start, ObjectState end, Editions editions) {
        near.clear();
        editions.findAlong(from, to, near);
        for (int i = 0; i < near.size(); i++) {
            Edition edition = near.get(i, editions);
            if (!edition.contains(end.lonE7, end.latE7, effort)
                    && !edition.contains(start.lonE7, start.latE7, effort)
                    && Objects.requireNonNull(edition.shape).isCrossedBy(from, to)) {
                crossed.add(edition);
            }
        }
    }
}
