package io.starling.index.matching;

import static io.starling.index.matching.Visits.FLAG_BITS;
import static io.starling.index.matching.Visits.FROM;
import static io.starling.index.matching.Visits.HELD;
import static io.starling.index.matching.Visits.TO;

import io.starling.index.cells.Cells;
import io.starling.index.cells.Cover;
import io.starling.index.cells.CoverList;
import io.starling.index.cells.Track;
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
    private final Hits hits;
    private final Int2IntOpenHashMap visitsByLeaf = new Int2IntOpenHashMap(0);
    private final Track track = new Track();

    CoverScan(Cells cells, ChangeLog log, Hits hits) {
        this.cells = cells;
        this.log = log;
        this.hits = hits;
    }

    void scanPlaces(Visits visits) {
        for (int visit = 0; visit < visits.size(); visit++) {
            int subject = visits.subject(visit);
            int[] covers = cells.covers(visits.leaf(visit));
            scanPlaces(covers, end(visits.leaf(visit), covers, subject), subject);
        }
    }

    void scanTracks(Visits visits) {
        for (int visit = 0; visit < visits.size(); visit++) {
            int subject = visits.subject(visit);
            int change = subject >>> FLAG_BITS;
            int leaf = visits.leaf(visit);
            int[] covers = cells.covers(leaf);
            if ((subject & FROM) != 0) {
                scanTrack(
                        covers, end(leaf, covers, subject & ~TO), change, log.oldPlace(change), log.oldMotion(change));
            }
            if ((subject & TO) != 0) {
                scanTrack(covers, end(leaf, covers, subject), change, log.place(change), log.motion(change));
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
                hits.flood(Cover.query(covers, at));
            }
        }
        return before >= FLOOD_VISITS;
    }

    private void scanPlaces(int[] covers, int end, int subject) {
        int change = subject >>> FLAG_BITS;
        long from = log.oldPlace(change);
        long to = log.place(change);
        // Only the sign bits of these masks, and of the differences below, count.
        int hasFrom = -(subject & FROM);
        int hasTo = -(subject & TO);
        int sameLabels = Integer.numberOfLeadingZeros(log.oldLabels(change) ^ log.labels(change)) << 26 & 1 << 31;
        long[] found = hits.reserve(end);
        int size = hits.size();
        long hit = Packed.of(change, 0);
        for (int at = CoverList.START; at < end; at += Cover.INTS) {
            int before = Cover.reach(covers, at, Place.lon(from), Place.lat(from));
            int after = Cover.reach(covers, at, Place.lon(to), Place.lat(to));
            int core = Cover.core(covers, at);
            int covered = ((before - Cover.RIM) & hasFrom) | ((after - Cover.RIM) & hasTo);
            found[size] = hit | Cover.query(covers, at);
            size += (covered & ~((before - core) & (after - core) & sameLabels)) >>> 31;
        }
        hits.setSize(size);
    }

    private void scanTrack(int[] covers, int end, int change, long place, long motion) {
        if (end == CoverList.START) {
            return;
        }
        track.lay(place, motion);
        float lonPerSecond = (float) track.lonPerSecond();
        float latPerSecond = (float) track.latPerSecond();
        int always = track.isStraight() ? 0 : 1;
        long[] found = hits.reserve(end);
        int size = hits.size();
        long hit = Packed.of(change, 0);
        for (int at = CoverList.START; at < end; at += Cover.INTS) {
            int reach = Cover.reach(covers, at, Place.lon(place), Place.lat(place), lonPerSecond, latPerSecond);
            found[size] = hit | Cover.query(covers, at);
            size += (reach - Cover.RIM) >>> 31 | always;
        }
        hits.setSize(size);
    }
}
