package io.starling.index;

import java.util.Objects;

/** Finds the queries that each changed object may have entered, left or moved in. */
final class Matcher {
    private static final int BATCH = 64;

    /** The queries whose filters need no tag. The others hang from their tags. */
    private final QueryLayer untagged = new QueryLayer();

    private final Fleet fleet;
    private final Hits hits;
    private final QueryCells cells = new QueryCells();
    private final MoveMatcher moves;
    private final TrackMatcher tracks;
    private final int[] cover = new int[Cover.INTS];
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
        query.anchors = query.filter.anchors();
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
            table.lower(slot, ObjectTable.HELD);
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
        Tag[] tags = fleet.labels.set(labels).tags;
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
                tracks.match(layer, change, to, toMotion);
                if (from != to || fromMotion != toMotion) {
                    tracks.match(layer, change, from, fromMotion);
                }
            }
        }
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
