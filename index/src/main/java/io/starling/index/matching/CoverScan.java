package io.starling.index.matching;

import static io.starling.index.matching.Visits.FLAG_BITS;
import static io.starling.index.matching.Visits.FROM;
import static io.starling.index.matching.Visits.HELD;
import static io.starling.index.matching.Visits.TO;

import io.starling.index.cells.Cells;
import io.starling.index.cells.Cover;
import io.starling.index.cells.CoverList;
import io.starling.index.objects.ChangeLog;
import io.starling.index.store.Packed;
import io.starling.model.geo.Place;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/** Compares each visit with the covers in its leaf, and notes the hits. No branch depends on a cover. */
final class CoverScan {
    /**
     * A leaf is flooded by more visits in one settle than it has room for objects twice over, as when a whole pile
     * changes its tags. Its nearest queries then search again, rather than judge every one.
     */
    private static final int FLOOD_VISITS = 2 * Cells.MOST_OBJECTS;

    /** With no more nearest queries than this, a leaf's visits are not worth counting. */
    private static final int FEW_INTS = 32 * Cover.INTS;

    private final Cells cells;
    private final ChangeLog log;
    private final Hits nearestHits;
    private final Hits areaHits;
    private final Int2IntOpenHashMap visitsByLeaf = new Int2IntOpenHashMap(0);
    private final Tracks tracks;

    CoverScan(Cells cells, ChangeLog log, Tracks tracks, Hits nearestHits, Hits areaHits) {
        this.cells = cells;
        this.log = log;
        this.tracks = tracks;
        this.nearestHits = nearestHits;
        this.areaHits = areaHits;
    }

    void scanPlaces(Visits visits) {
        for (int visit = 0; visit < visits.size(); visit++) {
            int subject = visits.subject(visit);
            int[] covers = cells.covers(visits.leaf(visit));
            int areasEnd = CoverList.areasEnd(covers);
            int end = end(visits.leaf(visit), covers, subject);
            if (areasEnd > CoverList.START) {
                scanAreas(covers, areasEnd, subject);
            }
            if (end > areasEnd) {
                scanNearest(covers, areasEnd, end, subject);
            }
        }
    }

    void scanTracks(Visits visits) {
        for (int visit = 0; visit < visits.size(); visit++) {
            int subject = visits.subject(visit);
            int change = subject >>> FLAG_BITS;
            int leaf = visits.leaf(visit);
            int[] covers = cells.covers(leaf);
            if ((subject & FROM) != 0) {
                scanTrack(covers, end(leaf, covers, subject & ~TO), change, true);
            }
            if ((subject & TO) != 0) {
                scanTrack(covers, end(leaf, covers, subject), change, false);
            }
        }
    }

    void onSettled() {
        if (!visitsByLeaf.isEmpty()) {
            visitsByLeaf.clear();
            visitsByLeaf.trim(1 << 10);
        }
    }

    /** Returns where the covers end that matter to a visit. A nearest query need not hear that a stranger has left. */
    private int end(int leaf, int[] covers, int subject) {
        int areasEnd = CoverList.areasEnd(covers);
        int nearestInts = (CoverList.end(covers) - areasEnd) & -(subject & (TO | HELD)) >> 31;
        return nearestInts > FEW_INTS && isFlooded(leaf, covers) ? areasEnd : areasEnd + nearestInts;
    }

    private boolean isFlooded(int leaf, int[] covers) {
        int before = visitsByLeaf.addTo(leaf, 1);
        if (before == FLOOD_VISITS) {
            for (int at = CoverList.areasEnd(covers); at < CoverList.end(covers); at += Cover.INTS) {
                nearestHits.flood(Cover.ticket(covers, at));
            }
        }
        return before >= FLOOD_VISITS;
    }

    private void scanAreas(int[] covers, int end, int subject) {
        int change = subject >>> FLAG_BITS;
        long from = log.oldPlace(change);
        long to = log.place(change);
        // Only the sign bits of these masks, and of the differences below, count.
        int hasFrom = -(subject & FROM);
        int hasTo = -(subject & TO);
        int sameLabels = Integer.numberOfLeadingZeros(log.oldLabels(change) ^ log.labels(change)) << 26 & 1 << 31;
        long[] found = areaHits.reserve(end);
        int size = areaHits.size();
        long hit = Packed.of(change, 0);
        for (int at = CoverList.START; at < end; at += Cover.INTS) {
            int before = Cover.reach(covers, at, Place.lon(from), Place.lat(from));
            int after = Cover.reach(covers, at, Place.lon(to), Place.lat(to));
            int core = Cover.core(covers, at);
            int covered = ((before - Cover.RIM) & hasFrom) | ((after - Cover.RIM) & hasTo);
            found[size] = hit | Cover.ticket(covers, at);
            size += (covered & ~((before - core) & (after - core) & sameLabels)) >>> 31;
        }
        areaHits.setSize(size);
    }

    private void scanNearest(int[] covers, int start, int end, int subject) {
        int change = subject >>> FLAG_BITS;
        long from = log.oldPlace(change);
        long to = log.place(change);
        int hasFrom = -(subject & FROM);
        int hasTo = -(subject & TO);
        long[] found = nearestHits.reserve(end);
        int size = nearestHits.size();
        long hit = Packed.of(change, 0);
        for (int at = start; at < end; at += Cover.INTS) {
            int before = Cover.reach(covers, at, Place.lon(from), Place.lat(from));
            int after = Cover.reach(covers, at, Place.lon(to), Place.lat(to));
            found[size] = hit | Cover.ticket(covers, at);
            size += (((before - Cover.RIM) & hasFrom) | ((after - Cover.RIM) & hasTo)) >>> 31;
        }
        nearestHits.setSize(size);
    }

    private void scanTrack(int[] covers, int end, int change, boolean old) {
        int areasEnd = CoverList.areasEnd(covers);
        if (areasEnd > CoverList.START) {
            scanTrack(covers, CoverList.START, areasEnd, change, old, areaHits);
        }
        scanTrack(covers, areasEnd, end, change, old, nearestHits);
    }

    private void scanTrack(int[] covers, int start, int end, int change, boolean old, Hits hits) {
        long place = old ? log.oldPlace(change) : log.place(change);
        float lonPerSecond = tracks.lonPerSecond(change, old);
        float latPerSecond = tracks.latPerSecond(change, old);
        int always = Float.isNaN(lonPerSecond) ? 1 : 0;
        long[] found = hits.reserve(end);
        int size = hits.size();
        long hit = Packed.of(change, 0);
        for (int at = start; at < end; at += Cover.INTS) {
            int reach = Cover.reach(covers, at, Place.lon(place), Place.lat(place), lonPerSecond, latPerSecond);
            found[size] = hit | Cover.ticket(covers, at);
            size += (reach - Cover.RIM) >>> 31 | always;
        }
        hits.setSize(size);
    }
}
