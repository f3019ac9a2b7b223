package io.starling.index.matching;

import static io.starling.index.matching.Visits.FLAG_BITS;
import static io.starling.index.matching.Visits.FROM;
import static io.starling.index.matching.Visits.HELD;
import static io.starling.index.matching.Visits.TO;

import io.starling.index.cells.Cells;
import io.starling.index.cells.Cover;
import io.starling.index.cells.CoverLists;
import io.starling.index.labels.LabelTable;
import io.starling.index.labels.Thresholds;
import io.starling.index.objects.ChangeLog;
import io.starling.index.objects.Motion;
import io.starling.index.objects.RegionObjects;
import io.starling.index.store.Bits;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Compares each visit with the covers in its leaf, and notes the hits. No branch depends on a place: only the sign bits
 * of the masks and differences here count. The loops over covers are short, and end with {@code !=} so that the compiler
 * does not unroll them.
 */
final class CoverScan {
    /**
     * A leaf is flooded by more visits in one settle than it has room for objects twice over, as when a whole pile
     * changes its tags. Its nearest queries then search again, rather than judge every one.
     */
    private static final int FLOOD_VISITS = 2 * Cells.MOST_OBJECTS;

    /** An object that is new to the grid counts for more. When a tag turns common, a few dozen replace every result. */
    private static final int VISITS_PER_JOINER = 6;

    /** With no more nearest queries than this, a leaf's visits are not worth counting. */
    private static final int FEW_WORDS = 32 * Cover.WORDS;

    private final Cells cells;
    private final CoverLists covers;
    private final PileVisits piles;
    private final ChangeLog log;
    private final LabelTable sets;
    private final Bits onlyFields;
    private final Hits nearestHits;
    private final Hits areaHits;
    private final Tracks tracks;
    private final IntConsumer sieve;

    // By leaf, its visits in this settle; and the leaves that have any.
    private int[] visitCounts = {};
    private final IntArrayList counted = new IntArrayList();

    // The visits that meet covers of areas, and of nearest queries.
    private int[] areaVisits = {};
    private int[] nearestVisits = {};
    private int areaCount;
    private int nearestCount;

    /** The areas' hits before this one have been through the sieve. */
    private int sifted;

    /** Where the lists of covers start whose queries have been flooded for lack of room. */
    private final IntOpenHashSet floodedLists = new IntOpenHashSet(0);

    CoverScan(
            Cells cells,
            RegionObjects fleet,
            Bits onlyFields,
            Tracks tracks,
            Hits nearestHits,
            Hits areaHits,
            IntConsumer sieve,
            PileVisits piles) {
        this.piles = piles;
        this.cells = cells;
        this.sieve = sieve;
        log = fleet.log;
        sets = fleet.labels;
        this.onlyFields = onlyFields;
        this.tracks = tracks;
        this.nearestHits = nearestHits;
        this.areaHits = areaHits;
        covers = cells.covers;
    }

    void scanPlaces(Visits visits) {
        select(visits);
        for (int i = 0; i < areaCount; i++) {
            int leaf = visits.leaf(areaVisits[i]);
            if (!areAreasFlooded(leaf)) {
                scanAreas(leaf, visits.subject(areaVisits[i]));
            }
        }
        for (int i = 0; i < nearestCount; i++) {
            int leaf = visits.leaf(nearestVisits[i]);
            int subject = visits.subject(nearestVisits[i]);
            if (isBusyPile(leaf) && !isCandidateMovingIn(subject)) {
                piles.add(leaf, subject >>> FLAG_BITS, (subject & FROM) != 0);
            } else if (!isFlooded(leaf, subject)) {
                scanNearest(leaf, subject);
            }
        }
    }

    void scanTracks(Visits visits) {
        select(visits);
        for (int i = 0; i < areaCount; i++) {
            int leaf = visits.leaf(areaVisits[i]);
            if (!areAreasFlooded(leaf)) {
                scanTracks(covers.start(leaf), covers.areasEnd(leaf), visits.subject(areaVisits[i]), areaHits);
            }
        }
        for (int i = 0; i < nearestCount; i++) {
            int leaf = visits.leaf(nearestVisits[i]);
            int subject = visits.subject(nearestVisits[i]);
            if (isBusyPile(leaf) && isStill(subject)) {
                piles.add(leaf, subject >>> FLAG_BITS, (subject & FROM) != 0);
            } else if (!isFlooded(leaf, subject)) {
                int heard = (subject & HELD) == 0 ? subject & ~FROM : subject;
                scanTracks(covers.areasEnd(leaf), covers.end(leaf), heard, nearestHits);
            }
        }
    }

    void sift() {
        sieve.accept(sifted);
        sifted = areaHits.size();
    }

    void onSettled() {
        sifted = 0;
        floodedLists.clear();
        floodedLists.trim();
        while (!counted.isEmpty()) {
            visitCounts[counted.popInt()] = 0;
        }
    }

    /** A nearest query need not hear that a stranger has left. */
    private void select(Visits visits) {
        covers.fetch(visits.leaves(), visits.size());
        if (areaVisits.length <= visits.size()) {
            areaVisits = new int[2 * visits.size() + 1];
            nearestVisits = new int[areaVisits.length];
        }
        int areas = 0;
        int nearest = 0;
        for (int visit = 0; visit < visits.size(); visit++) {
            int leaf = visits.leaf(visit);
            areaVisits[areas] = visit;
            areas += (covers.start(leaf) - covers.areasEnd(leaf)) >>> 31;
            nearestVisits[nearest] = visit;
            nearest += ((covers.areasEnd(leaf) - covers.end(leaf)) & -(visits.subject(visit) & (TO | HELD))) >>> 31;
        }
        areaCount = areas;
        nearestCount = nearest;
    }

    private boolean isBusyPile(int leaf) {
        return cells.isPile(leaf) && covers.end(leaf) - covers.areasEnd(leaf) > FEW_WORDS;
    }

    /** The visit to its old leaf may have left the hit to this one. */
    private boolean isCandidateMovingIn(int subject) {
        return (subject & (HELD | FROM)) == HELD && regridded(subject >>> FLAG_BITS) == 0;
    }

    /** Returns 1 if new labels may have taken the object to other grids, or else 0. */
    private int regridded(int change) {
        return log.relabeled(change) - onlyFields.count(change);
    }

    private boolean isStill(int subject) {
        int change = subject >>> FLAG_BITS;
        return Motion.projectedClass((subject & FROM) != 0 ? log.oldMotion(change) : log.motion(change)) == 0;
    }

    private boolean isFlooded(int leaf, int subject) {
        return (covers.end(leaf) - covers.areasEnd(leaf) > FEW_WORDS && countVisit(leaf, subject) > FLOOD_VISITS)
                || floodIfFull(covers.areasEnd(leaf), covers.end(leaf), nearestHits);
    }

    private boolean areAreasFlooded(int leaf) {
        if (areaHits.size() < areaHits.most) {
            return false;
        }
        sift();
        return floodIfFull(covers.start(leaf), covers.areasEnd(leaf), areaHits);
    }

    /** Leaves with few queries get twice the room, so that a crowd elsewhere seldom puts those off. */
    private boolean floodIfFull(int start, int end, Hits hits) {
        if (hits.size() < (end - start > FEW_WORDS ? hits.most : 2 * hits.most)) {
            return false;
        }
        if (floodedLists.add(start)) {
            flood(start, end, hits);
        }
        return true;
    }

    private void flood(int start, int end, Hits hits) {
        for (int at = start; at < end; at += Cover.WORDS) {
            hits.flood(Cover.ticket(covers.words()[at + 1]));
        }
    }

    /** Returns the leaf's count with it. */
    private int countVisit(int leaf, int subject) {
        if (leaf >= visitCounts.length) {
            visitCounts = Arrays.copyOf(visitCounts, leaf + leaf / 2 + 1);
        }
        int before = visitCounts[leaf];
        boolean joins = (subject & FROM) == 0 && regridded(subject >>> FLAG_BITS) != 0;
        visitCounts[leaf] += joins ? VISITS_PER_JOINER : 1;
        if (before == 0) {
            counted.add(leaf);
        }
        if (before <= FLOOD_VISITS && visitCounts[leaf] > FLOOD_VISITS) {
            flood(covers.areasEnd(leaf), covers.end(leaf), nearestHits);
        }
        return visitCounts[leaf];
    }

    /** A place matters unless the other one is in the core. The visit to that one's leaf then has the hit, if any. */
    private void scanAreas(int leaf, int subject) {
        int change = subject >>> FLAG_BITS;
        long from = Cover.point(log.oldPlace(change));
        long to = Cover.point(log.place(change));
        long hasFrom = -(subject & FROM);
        long hasTo = -(subject & TO);
        long concerned = onlyFields.has(change)
                ? Cover.ofThresholds(Thresholds.crossed(log.oldLabels(change), log.labels(change), sets))
                : Long.MAX_VALUE * log.relabeled(change);
        long[] words = covers.words();
        int end = covers.areasEnd(leaf);
        long[] found = areaHits.reserve(end - covers.start(leaf));
        int size = areaHits.size();
        long hit = Hits.of(change);
        for (int at = covers.start(leaf); at != end; at += Cover.WORDS) {
            long shape = words[at + 1];
            found[size] = hit | Cover.ticket(shape);
            if (Cover.hasStrip(shape)) {
                long inside = (hasFrom & Cover.inStrip(words[at], shape, from))
                        | (hasTo & Cover.inStrip(words[at], shape, to));
                size += (int) (inside >>> 63);
                continue;
            }
            long before = Cover.reach(words[at], shape, from);
            long after = Cover.reach(words[at], shape, to);
            long rim = Cover.rim(shape);
            long core = Cover.coreUnless(concerned, shape);
            size += (int) (((hasFrom & (before - rim) & ~(after - core)) | (hasTo & (after - rim) & ~(before - core)))
                    >>> 63);
        }
        areaHits.setSize(size);
    }

    /** The old place matters unless the new one is in the core, so that few moves hit a query twice. */
    private void scanNearest(int leaf, int subject) {
        int change = subject >>> FLAG_BITS;
        long from = Cover.point(log.oldPlace(change));
        long to = Cover.point(log.place(change));
        long hasFrom = -(subject & FROM) & -(subject & HELD);
        long hasTo = -(subject & TO);
        long sameGrids = regridded(change) - 1L;
        long[] words = covers.words();
        int end = covers.end(leaf);
        long[] found = nearestHits.reserve(end - covers.areasEnd(leaf));
        int size = nearestHits.size();
        long hit = Hits.of(change);
        for (int at = covers.areasEnd(leaf); at != end; at += Cover.WORDS) {
            long shape = words[at + 1];
            long before = Cover.reach(words[at], shape, from);
            long after = Cover.reach(words[at], shape, to);
            long rim = Cover.rim(shape);
            long core = Cover.core(shape) & sameGrids;
            found[size] = hit | Cover.ticket(shape);
            size += (int) (((hasFrom & (before - rim) & ~(after - core)) | (hasTo & (after - rim))) >>> 63);
        }
        nearestHits.setSize(size);
    }

    private void scanTracks(int start, int end, int subject, Hits hits) {
        if ((subject & FROM) != 0) {
            scanTrack(start, end, subject >>> FLAG_BITS, true, hits);
        }
        if ((subject & TO) != 0) {
            scanTrack(start, end, subject >>> FLAG_BITS, false, hits);
        }
    }

    private void scanTrack(int start, int end, int change, boolean old, Hits hits) {
        long point = Cover.point(old ? log.oldPlace(change) : log.place(change));
        long lonRate = tracks.lonRate(change, old);
        long latRate = tracks.latRate(change, old);
        int always = lonRate == Tracks.CURVED ? 1 : 0;
        long[] words = covers.words();
        long[] found = hits.reserve(end - start);
        int size = hits.size();
        long hit = Hits.of(change);
        for (int at = start; at != end; at += Cover.WORDS) {
            long shape = words[at + 1];
            found[size] = hit | Cover.ticket(shape);
            size += (int) ((Cover.reach(words[at], shape, point, lonRate, latRate) - Cover.rim(shape)) >>> 63) | always;
        }
        hits.setSize(size);
    }
}
