package io.starling.index.matching;

import static io.starling.index.matching.Visits.FLAG_BITS;
import static io.starling.index.matching.Visits.FROM;
import static io.starling.index.matching.Visits.HELD;
import static io.starling.index.matching.Visits.TO;

import io.starling.index.cells.Cover;
import io.starling.index.cells.CoverLists;
import io.starling.index.labels.LabelTable;
import io.starling.index.labels.Thresholds;
import io.starling.index.objects.ChangeLog;
import io.starling.index.store.Bits;
import io.starling.index.store.Packed;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;

/**
 * Compares visits with the covers in their leaves, and notes the hits. It changes nothing else, so each thread can have
 * one. No branch depends on a place: only the sign bits of the masks and differences here count. The loops over covers are
 * short, and end with {@code !=} so that the compiler does not unroll them.
 */
public final class CoverScan {
    private static final int BATCH = 256;

    /** Thins out the hits from some number on, while they are in the cache. */
    public interface Sieve {
        void sift(Hits hits, int first, boolean ofAreas);
    }

    private final Scans scans;
    private final CoverLists covers;
    private final ChangeLog log;
    private final LabelTable sets;
    private final Bits onlyFields;
    private final Tracks tracks;
    private final Sieve sieve;

    /** Where the lists of covers start whose queries have been flooded for lack of room. */
    private final IntOpenHashSet floodedLists = new IntOpenHashSet(0);

    private int[] lines = {};

    public CoverScan(Scans scans, CoverLists covers, LabelTable sets, Sieve sieve) {
        this.scans = scans;
        this.covers = covers;
        this.sets = sets;
        this.sieve = sieve;
        log = scans.log;
        onlyFields = scans.onlyFields;
        tracks = scans.tracks;
    }

    /**
     * Takes a range of all the {@link Scans}.
     *
     * @param threads among how many the room for hits is divided
     */
    public void run(int first, int end, Hits nearestHits, Hits areaHits, int threads) {
        int passed = 0;
        for (Scans.Kind kind : scans.kinds) {
            Hits hits = kind.ofAreas ? areaHits : nearestHits;
            int to = Math.min(end - passed, kind.size);
            for (int from = Math.max(0, first - passed); from < to; from += BATCH) {
                runBatch(kind, from, Math.min(to, from + BATCH), hits, hits.most / threads);
            }
            passed += kind.size;
        }
        if (!floodedLists.isEmpty()) {
            floodedLists.clear();
            floodedLists.trim();
        }
    }

    private void runBatch(Scans.Kind kind, int from, int to, Hits hits, int mostHits) {
        fetch(kind, from, to);
        int sifted = hits.size();
        for (int at = from; at < to; at++) {
            int leaf = Packed.high(kind.visits[at]);
            int subject = Packed.low(kind.visits[at]);
            if (hits.size() >= mostHits) {
                sieve.sift(hits, sifted, kind.ofAreas);
                sifted = hits.size();
                if (floodIfFull(start(kind, leaf), end(kind, leaf), hits, mostHits)) {
                    continue;
                }
            }
            if (kind.ahead) {
                int heard = kind.ofAreas || (subject & HELD) != 0 ? subject : subject & ~FROM;
                scanTracks(start(kind, leaf), end(kind, leaf), heard, hits);
            } else if (kind.ofAreas) {
                scanAreas(leaf, subject, hits);
            } else {
                scanNearest(leaf, subject, hits);
            }
        }
        sieve.sift(hits, sifted, kind.ofAreas);
    }

    private void fetch(Scans.Kind kind, int from, int to) {
        lines = CoverLists.roomForLines(lines, to - from);
        int count = 0;
        for (int at = from; at < to; at++) {
            int leaf = Packed.high(kind.visits[at]);
            count = CoverLists.addLines(start(kind, leaf), end(kind, leaf), lines, count);
        }
        covers.fetchLines(lines, count);
    }

    private int start(Scans.Kind kind, int leaf) {
        return kind.ofAreas ? covers.start(leaf) : covers.areasEnd(leaf);
    }

    private int end(Scans.Kind kind, int leaf) {
        return kind.ofAreas ? covers.areasEnd(leaf) : covers.end(leaf);
    }

    /** Leaves with few queries get twice the room, so that a crowd elsewhere seldom puts those off. */
    private boolean floodIfFull(int start, int end, Hits hits, int mostHits) {
        if (hits.size() < (end - start > Scans.FEW_WORDS ? mostHits : 2 * mostHits)) {
            return false;
        }
        if (floodedLists.add(start)) {
            hits.floodAll(covers.words(), start, end);
        }
        return true;
    }

    /** A place matters unless the other one is in the core. The visit to that one's leaf then has the hit, if any. */
    private void scanAreas(int leaf, int subject, Hits areaHits) {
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
    private void scanNearest(int leaf, int subject, Hits nearestHits) {
        int change = subject >>> FLAG_BITS;
        long from = Cover.point(log.oldPlace(change));
        long to = Cover.point(log.place(change));
        long hasFrom = -(subject & FROM) & -(subject & HELD);
        long hasTo = -(subject & TO);
        long sameGrids = scans.regridded(change) - 1L;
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
