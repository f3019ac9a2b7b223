package io.starling.index.queries;

import io.starling.index.cells.Centre;
import io.starling.index.cells.Track;
import io.starling.index.labels.LabelFetcher;
import io.starling.index.objects.ObjectTable;
import io.starling.index.objects.RegionObjects;
import io.starling.index.store.Packed;
import io.starling.model.geo.Place;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** The objects of one search that may still be among the nearest. It goes by rough distances until the end. */
final class Shortlist {
    private final RegionObjects fleet;
    private final LabelFetcher labelFetcher;
    private final ObjectTable table;
    private final Centre centre;
    private final Screening screening;
    private final Track track = new Track();
    private final IntArrayList unchecked = new IntArrayList();

    @SuppressWarnings("NullAway.Init") // Each search sets it.
    private NearestQuery query;

    /** For each object, the bits of a float that is at most its squared chord, and its slot. */
    private long[] entries = {};

    private int size;
    private long[] places = {};

    /** No object at a longer chord is wanted. */
    private double bound;

    /** The most by which an entry's chord falls short. */
    private double shortfall;

    private int mismatchedSet;

    Shortlist(RegionObjects fleet, Centre centre, Screening screening) {
        this.screening = screening;
        this.fleet = fleet;
        labelFetcher = new LabelFetcher(fleet.labels);
        this.centre = centre;
        table = fleet.table;
    }

    void start(NearestQuery next, double meters) {
        query = next;
        size = 0;
        shortfall = 0;
        bound = Centre.chord(meters);
    }

    double bound() {
        return bound;
    }

    /** The labels of one object that failed the filter in the last offer. */
    int mismatchedSet() {
        return mismatchedSet;
    }

    /** Keeps those that may be wanted, and estimates how many of all failed the filter, from those that were near enough. */
    int offer(int[] slots, int count) {
        if (size + count >= entries.length) {
            entries = Arrays.copyOf(entries, 2 * (size + count) + 1);
            places = new long[entries.length];
        }
        table.places(slots, 0, count, places);
        int from = size;
        if (query.aheadSeconds == 0) {
            addNear(slots, count);
        } else {
            addArriving(slots, count);
        }
        int near = size - from;
        int mismatches = query.isExact() || near == 0 ? 0 : (int) ((long) count * dropMismatches(from) / near);
        if (query.screens()) {
            dropScreened(from);
        }
        if (size > from && size >= query.wanted) {
            narrow();
        }
        return mismatches;
    }

    /** Ranks exactly, and keeps as many as the query wants of those within the distance. */
    void rank(Ranking ranking, double mostMeters) {
        sortAndDropRepeats();
        int row = query.row;
        ranking.aim(query);
        ranking.setKnownMeters(row, mostMeters);
        for (int i = 0; i < size; i++) {
            int slot = Packed.low(entries[i]);
            double meters = ranking.meters(row, slot);
            if (meters <= mostMeters) {
                ranking.offer(row, slot, meters, query.wanted);
            }
        }
    }

    private void addNear(int[] slots, int count) {
        long beyond = beyondBound();
        int end = size;
        for (int i = 0; i < count; i++) {
            long place = places[i];
            long entry = entry(centre.squaredChord(Place.lon(place), Place.lat(place)), slots[i]);
            entries[end] = entry;
            end += (int) ((entry - beyond) >>> 63);
        }
        size = end;
    }

    private void addArriving(int[] slots, int count) {
        table.fetchMotions(slots, count);
        long beyond = beyondBound();
        for (int i = 0; i < count; i++) {
            track.lay(places[i], table.motion(slots[i]));
            track.follow(query.aheadSeconds);
            double stray = track.strayMeters(query.aheadSeconds);
            double chord = Math.max(0, Math.sqrt(centre.squaredChord(track.lonE7(), track.latE7())) - stray);
            long entry = entry(chord * chord, slots[i]);
            if (entry < beyond) {
                entries[size++] = entry;
                shortfall = Math.max(shortfall, 2 * stray);
            }
        }
    }

    private int dropMismatches(int from) {
        if (fleet.labels.areMany()) {
            for (int i = from; i < size; i++) {
                labelFetcher.add(table.labels(Packed.low(entries[i])));
            }
            labelFetcher.fetch();
        }
        int before = size;
        size = from;
        for (int i = from; i < before; i++) {
            int set = table.labels(Packed.low(entries[i]));
            if (query.filter.accepts(set, fleet.labels)) {
                entries[size++] = entries[i];
            } else {
                mismatchedSet = set;
            }
        }
        return before - size;
    }

    private void dropScreened(int from) {
        unchecked.clear();
        for (int i = from; i < size; i++) {
            unchecked.add(Packed.low(entries[i]));
        }
        fleet.ids.fetch(unchecked.elements(), query.exclusions == null ? 0 : unchecked.size());
        table.fetch(unchecked.elements(), query.filter.heedsAges() ? unchecked.size() : 0);
        int before = size;
        size = from;
        for (int i = from; i < before; i++) {
            if (screening.admits(query, Packed.low(entries[i]))) {
                entries[size++] = entries[i];
            }
        }
    }

    /** Draws the bound in to the last wanted object. */
    private void narrow() {
        if (query.hasOverlappingGrids()) {
            sortAndDropRepeats();
        } else {
            select(query.wanted - 1);
        }
        if (size < query.wanted) {
            return;
        }
        double last = Math.sqrt(Float.intBitsToFloat(Packed.high(entries[query.wanted - 1])));
        bound = Math.min(bound, Centre.loosened(last + shortfall));
        long beyond = beyondBound();
        int end = query.wanted;
        for (int i = end; i < size; i++) {
            long entry = entries[i];
            entries[end] = entry;
            end += (int) ((entry - beyond) >>> 63);
        }
        size = end;
    }

    /** An object can be in several grids of a plan. */
    private void sortAndDropRepeats() {
        Arrays.sort(entries, 0, size);
        int before = size;
        size = Math.min(1, size);
        for (int i = 1; i < before; i++) {
            if (entries[i] != entries[size - 1]) {
                entries[size++] = entries[i];
            }
        }
    }

    /** Puts the entry with this rank in its place, with the lesser ones before it. Its inner loop has no branch. */
    private void select(int rank) {
        long[] all = entries;
        int from = 0;
        int to = size;
        while (to - from > 1) {
            int middle = (from + to) >>> 1;
            long pivot = all[middle];
            all[middle] = all[to - 1];
            int lesser = from;
            for (int i = from; i < to - 1; i++) {
                long entry = all[i];
                all[i] = all[lesser];
                all[lesser] = entry;
                lesser += (int) ((entry - pivot) >>> 63);
            }
            all[to - 1] = all[lesser];
            all[lesser] = pivot;
            if (lesser == rank) {
                return;
            }
            from = lesser < rank ? lesser + 1 : from;
            to = lesser < rank ? to : lesser;
        }
    }

    private long beyondBound() {
        return entry(bound * bound, 0) + (1L << 32);
    }

    private static long entry(double squaredChord, int slot) {
        return Packed.of(Float.floatToRawIntBits((float) squaredChord) & Integer.MAX_VALUE, slot);
    }
}
