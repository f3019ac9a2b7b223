package io.starling.index.matching;

import static io.starling.index.matching.Visits.FLAG_BITS;
import static io.starling.index.matching.Visits.FROM;
import static io.starling.index.matching.Visits.HELD;
import static io.starling.index.matching.Visits.TO;

import io.starling.index.cells.Cells;
import io.starling.index.cells.Cover;
import io.starling.index.cells.CoverLists;
import io.starling.index.objects.ChangeLog;
import io.starling.index.objects.Motion;
import io.starling.index.store.Bits;
import io.starling.index.store.Packed;
import io.starling.index.store.Slack;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The visits of one settle that must be compared with the covers in their leaves. All are known before any is, so none in
 * a flooded leaf need be, and several {@link CoverScan}s can divide them.
 */
public final class Scans {
    /** With no more nearest queries than this, a leaf's visits are not worth counting. */
    static final int FEW_WORDS = 32 * Cover.WORDS;

    /**
     * A leaf is flooded by more visits in one settle than it has room for objects twice over, as when a whole pile
     * changes its tags. Its nearest queries then search again, rather than judge every one.
     */
    private static final int FLOOD_VISITS = 2 * Cells.MOST_OBJECTS;

    /** An object that is new to the grid counts for more. When a tag turns common, a few dozen replace every result. */
    private static final int VISITS_PER_JOINER = 6;

    private static final int SCAN_NANOS = 100;
    private static final int WORD_NANOS = 3;

    /** Those that meet one kind of cover in one kind of grid. Each is a leaf and a subject. */
    static final class Kind {
        final boolean ofAreas;
        final boolean ahead;
        long[] visits = {};
        int size;

        private final Slack slack = new Slack();

        private Kind(boolean ofAreas, boolean ahead) {
            this.ofAreas = ofAreas;
            this.ahead = ahead;
        }

        private long[] reserve(int more) {
            if (size + more >= visits.length) {
                visits = Arrays.copyOf(visits, 2 * (size + more) + 1);
            }
            return visits;
        }

        private void clear() {
            visits = slack.isLasting(size, visits.length) ? new long[0] : visits;
            size = 0;
        }
    }

    final ChangeLog log;
    final Tracks tracks;
    final Bits onlyFields;

    private final Kind areas = new Kind(true, false);
    private final Kind nearest = new Kind(false, false);
    private final Kind areasAhead = new Kind(true, true);
    private final Kind nearestAhead = new Kind(false, true);
    final Kind[] kinds = {areas, nearest, areasAhead, nearestAhead};

    private final Cells cells;
    private final CoverLists covers;
    private final PileVisits piles;
    private final Hits nearestHits;

    // By leaf, its visits in this settle; and the leaves that have any.
    private int[] visitCounts = {};
    private final IntArrayList counted = new IntArrayList();

    private boolean anyFlooded;
    private long words;

    public Scans(Cells cells, ChangeLog log, Bits onlyFields, Hits nearestHits, PileVisits piles) {
        this.cells = cells;
        this.log = log;
        this.onlyFields = onlyFields;
        this.nearestHits = nearestHits;
        this.piles = piles;
        covers = cells.covers;
        tracks = new Tracks(log);
    }

    public int size() {
        return areas.size + nearest.size + areasAhead.size + nearestAhead.size;
    }

    /** About how long they will take, with the sifting of their hits. */
    public long nanos() {
        return (long) SCAN_NANOS * size() + WORD_NANOS * words;
    }

    public void clear() {
        for (Kind kind : kinds) {
            kind.clear();
        }
        words = 0;
    }

    /** It comes before the objects are refiled. A nearest query need not hear that a stranger has left. */
    void add(Visits visits, boolean ahead) {
        covers.fetchBounds(visits.leaves(), visits.size());
        Kind ofAreas = ahead ? areasAhead : areas;
        Kind ofNearest = ahead ? nearestAhead : nearest;
        long[] areaVisits = ofAreas.reserve(visits.size());
        long[] nearestVisits = ofNearest.reserve(visits.size());
        int areaCount = ofAreas.size;
        int nearestCount = ofNearest.size;
        for (int visit = 0; visit < visits.size(); visit++) {
            int leaf = visits.leaf(visit);
            int subject = visits.subject(visit);
            int areaWords = covers.areasEnd(leaf) - covers.start(leaf);
            int nearestWords = (covers.end(leaf) - covers.areasEnd(leaf)) & -(subject & (TO | HELD)) >> 31;
            if (nearestWords > FEW_WORDS && isSpared(leaf, subject, ahead)) {
                nearestWords = 0;
            }
            areaVisits[areaCount] = Packed.of(leaf, subject);
            areaCount += -areaWords >>> 31;
            nearestVisits[nearestCount] = Packed.of(leaf, subject);
            nearestCount += -nearestWords >>> 31;
            words += areaWords + nearestWords;
        }
        ofAreas.size = areaCount;
        ofNearest.size = nearestCount;
    }

    /** All visits have been added. */
    void complete() {
        if (anyFlooded) {
            dropFlooded(nearest);
            dropFlooded(nearestAhead);
        }
        anyFlooded = false;
        while (!counted.isEmpty()) {
            visitCounts[counted.popInt()] = 0;
        }
    }

    /** Returns 1 if new labels may have taken the object to other grids, or else 0. */
    int regridded(int change) {
        return log.relabeled(change) - onlyFields.count(change);
    }

    /** For a leaf with many nearest queries. */
    private boolean isSpared(int leaf, int subject, boolean ahead) {
        if (cells.isPile(leaf) && (ahead ? isStill(subject) : !isCandidateMovingIn(subject))) {
            piles.add(leaf, subject >>> FLAG_BITS, (subject & FROM) != 0);
            return true;
        }
        return countVisit(leaf, subject) > FLOOD_VISITS;
    }

    /** The visit to its old leaf may have left the hit to this one. */
    private boolean isCandidateMovingIn(int subject) {
        return (subject & (HELD | FROM)) == HELD && regridded(subject >>> FLAG_BITS) == 0;
    }

    private boolean isStill(int subject) {
        int change = subject >>> FLAG_BITS;
        return Motion.projectedClass((subject & FROM) != 0 ? log.oldMotion(change) : log.motion(change)) == 0;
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
            nearestHits.floodAll(covers.words(), covers.areasEnd(leaf), covers.end(leaf));
            anyFlooded = true;
        }
        return visitCounts[leaf];
    }

    private void dropFlooded(Kind kind) {
        int kept = 0;
        for (int at = 0; at < kind.size; at++) {
            int leaf = Packed.high(kind.visits[at]);
            if (leaf < visitCounts.length && visitCounts[leaf] > FLOOD_VISITS) {
                words -= covers.end(leaf) - covers.areasEnd(leaf);
            } else {
                kind.visits[kept++] = kind.visits[at];
            }
        }
        kind.size = kept;
    }
}
