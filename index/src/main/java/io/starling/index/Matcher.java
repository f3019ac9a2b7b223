package io.starling.index;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;

/** Finds the queries that each changed object may have entered, left or moved in. */
final class Matcher {
    private static final int BATCH = 64;

    /** A new label set is judged by each of them, so further filters are listed under their tags after all. */
    private static final int MOST_PICKY_FILTERS = 64;

    /** The queries whose filters need no tag. The others hang from their tags. */
    private final QueryLayer untagged = new QueryLayer();

    private final Fleet fleet;
    private final Hits hits;
    private final QueryCells cells = new QueryCells();
    private final MoveMatcher moves;
    private final TrackMatcher tracks;
    private final int[] cover = new int[Cover.INTS];

    /** The filters that have queries listed under them as a whole. */
    private final Set<LabelFilter> pickyFilters = new LinkedHashSet<>();

    private long pickyVersion;

    /** The look-ahead slices whose nearest queries may have had the object being matched as a candidate. */
    private int holdingSlices;

    private int listed;
    private int listedLookAhead;

    /** Keeps the compiler from dropping reads whose only purpose is to fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    Matcher(Fleet fleet, Hits hits) {
        this.fleet = fleet;
        this.hits = hits;
        moves = new MoveMatcher(cells, hits);
        tracks = new TrackMatcher(cells, hits);
    }

    /** Lists a query in the cells under its present cover. */
    void list(StandingQuery query) {
        query.listedMeters = query.coverMeters();
        if (query.picky && pickyFilters.size() < MOST_PICKY_FILTERS && pickyFilters.add(query.filter)) {
            pickyVersion++;
        }
        boolean whole = query.picky && pickyFilters.contains(query.filter);
        query.anchors = whole ? query.filter.whole.alone : query.filter.anchors();
        if (query.anchors.length == 0) {
            untagged.add(query, cells, cover);
        }
        for (Tag tag : query.anchors) {
            if (tag.queries == null) {
                tag.queries = new QueryLayer();
            }
            tag.queries.add(query, cells, cover);
        }
        count(query, 1);
    }

    void unlist(StandingQuery query) {
        if (!query.isListed()) {
            return;
        }
        if (query.anchors.length == 0) {
            untagged.remove(query, cells, cover);
        }
        for (Tag tag : query.anchors) {
            QueryLayer layer = Objects.requireNonNull(tag.queries);
            layer.remove(query, cells, cover);
            if (layer.isEmpty()) {
                tag.queries = null;
            }
        }
        if (!pickyFilters.isEmpty() && query.filter.whole.queries == null && pickyFilters.remove(query.filter)) {
            pickyVersion++;
        }
        query.listedMeters = StandingQuery.UNLISTED;
        count(query, -1);
    }

    private void count(StandingQuery query, int step) {
        listed += step;
        listedLookAhead += query.aheadSeconds > 0 ? step : 0;
    }

    void matchChanges() {
        if (listed == 0) {
            return;
        }
        ChangeLog log = fleet.log;
        ObjectTable table = fleet.table;
        for (int change = 0; change < log.size(); change++) {
            if (change % BATCH == 0) {
                fetchRecords(change, Math.min(log.size(), change + BATCH));
            }
            int slot = log.slot(change);
            int oldLabels = log.oldLabels(change);
            int labels = fleet.labelsOf(slot);
            long oldPlace = log.oldPlace(change);
            long oldMotion = log.oldMotion(change);
            long place = table.place(slot);
            long motion = table.motion(slot);
            boolean same = place == oldPlace && labels == oldLabels && (motion == oldMotion || listedLookAhead == 0);
            if (same && !table.is(slot, ObjectTable.HELD)) {
                continue;
            }
            // Each query that still holds the object is about to be hit, and says so again.
            holdingSlices = table.release(slot);
            if (labels == oldLabels) {
                match(change, labels, oldPlace, oldMotion, place, motion, true);
            } else {
                match(change, oldLabels, oldPlace, oldMotion, oldPlace, oldMotion, false);
                match(change, labels, place, motion, place, motion, false);
            }
        }
        moves.flush();
        tracks.flush();
        fetchIds();
        hits.chain();
    }

    private void match(int change, int labels, long from, long fromMotion, long to, long toMotion, boolean sameLabels) {
        if (labels == Labels.ABSENT) {
            return;
        }
        Tag[] tags = tagsToVisit(fleet.labels.set(labels));
        for (int i = -1; i < tags.length; i++) {
            QueryLayer layer = i < 0 ? untagged : tags[i].queries;
            if (layer == null) {
                continue;
            }
            if (layer.root(QueryLayer.PRESENT) != QueryCells.NO_TREE) {
                moves.match(layer.root(QueryLayer.PRESENT), change, from, to, sameLabels);
            }
            if (!layer.wide.isEmpty()) {
                layer.wide.match(change, from, fromMotion, hits);
                layer.wide.match(change, to, toMotion, hits);
            }
            if (layer.lookAheadSlices() != 0) {
                tracks.match(layer, -1, change, to, toMotion);
                if (from != to || fromMotion != toMotion) {
                    // A nearest query cares where an object was only if it held it.
                    tracks.match(layer, holdingSlices | layer.areaSlices(), change, from, fromMotion);
                }
            }
        }
    }

    /** Returns the set's own tags, and one for each picky filter that it matches. */
    private Tag[] tagsToVisit(LabelSet set) {
        if (pickyFilters.isEmpty()) {
            return set.tags;
        }
        if (set.visitedVersion != pickyVersion) {
            set.visitedVersion = pickyVersion;
            set.visitedTags = set.tags;
            for (LabelFilter filter : pickyFilters) {
                if (filter.accepts(set)) {
                    set.visitedTags = Arrays.copyOf(set.visitedTags, set.visitedTags.length + 1);
                    set.visitedTags[set.visitedTags.length - 1] = filter.whole;
                }
            }
        }
        return set.visitedTags;
    }

    /** The thread has worked on other regions since these were written. */
    private void fetchRecords(int from, int to) {
        long sum = 0;
        for (int change = from; change < to; change++) {
            sum += fleet.table.touch(fleet.log.slot(change));
        }
        touched = sum;
    }

    /** Most hits end in an object entering a result, with its id. */
    private void fetchIds() {
        int sum = 0;
        for (int hit = 0; hit < hits.size(); hit++) {
            sum += fleet.ids.touch(fleet.log.slot(hits.changeAt(hit)));
        }
        touched = sum;
    }
}
