package io.starling.cluster.ledger.catalog;

import io.starling.model.geo.Effort;
import io.starling.model.geo.Place;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Finds the first fences by name whose shape holds a place, as they were when it was made. It can stop and go on. */
public final class FencesAt {
    private static final int NANOS_PER_LISTING = 10;
    private static final int NANOS_PER_LOOK = 100;
    private static final int NANOS_PER_FIND = 500;

    private final Edition[] candidates;
    private final long count;
    private final String before;
    private final long place;
    private final int most;

    /** A shape at the 180th meridian has several boxes, and is here once. */
    private final NavigableMap<String, Edition> first = new TreeMap<>(Catalog::byUtf8);

    private int next;

    /** Those of all spaces, until their time has been counted. */
    private int listed;

    /** Takes the name, with its prefix, that they must follow, and a {@link Place}. */
    FencesAt(Editions editions, int space, String before, long place, int most) {
        var hits = new Hits();
        editions.grid.find(Place.lon(place), Place.lat(place), hits);
        listed = hits.size();
        // Each space may have a search under way, so none may hold on to the fences of all.
        hits.keepIf(editions, edition -> edition.space == space);
        candidates = new Edition[hits.size()];
        for (int hit = 0; hit < candidates.length; hit++) {
            candidates[hit] = hits.get(hit, editions);
        }
        count = editions.count();
        this.before = before;
        this.place = place;
        this.most = most;
    }

    public boolean isDone() {
        return next == candidates.length;
    }

    /** Returns the nanoseconds that it should have taken, which are about so many at most. */
    public long search(long mostNanos) {
        var effort = new Effort();
        long nanos = (long) NANOS_PER_LISTING * listed;
        listed = 0;
        while (!isDone()) {
            Edition edition = candidates[next++];
            nanos += NANOS_PER_LOOK;
            if (mayBeAmongTheFirst(edition) && edition.contains(Place.lon(place), Place.lat(place), effort)) {
                nanos += NANOS_PER_FIND;
                first.put(edition.name, edition);
                if (first.size() > most) {
                    first.pollLastEntry();
                }
            }
            if (nanos + effort.nanos() >= mostNanos) {
                break;
            }
        }
        return nanos + effort.nanos();
    }

    /** By name. */
    public Collection<Edition> found() {
        return first.values();
    }

    private boolean mayBeAmongTheFirst(Edition edition) {
        return edition.holdsAt(count)
                && Catalog.byUtf8(edition.name, before) > 0
                && (first.size() < most || Catalog.byUtf8(edition.name, first.lastKey()) < 0);
    }
}
