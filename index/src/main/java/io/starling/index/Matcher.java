package io.starling.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the queries that each changed object may have entered, left or moved in. */
final class Matcher {
    private static final int BATCH = 256;

    /** A new label set is judged by each of them, so further filters are listed under their tags after all. */
    private static final int MOST_PICKY_FILTERS = 64;

    /** The queries whose filters need no tag. The others hang from their tags. */
    private final QueryLayer untagged = new QueryLayer();

    private final Fleet fleet;
    private final Hits hits;
    private final MoveMatcher moves;
    private final TrackMatcher tracks;
    private final int[] cover = new int[Cover.INTS];

    /** The filters that have queries listed under them as a whole. */
    private final Set<LabelFilter> pickyFilters = new LinkedHashSet<>();

    private long pickyVersion;

    /** The layers that have been given changes in this settle. */
    private final List<QueryLayer> visited = new ArrayList<>();

    private int listed;
    private int listedLookAhead;

    /** Keeps the compiler from dropping reads whose only purpose is to fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    Matcher(Fleet fleet, Hits hits) {
        this.fleet = fleet;
        this.hits = hits;
        moves = new MoveMatcher(fleet.log, hits);
        tracks = new TrackMatcher(fleet.log, hits);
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
            untagged.add(query, cover);
        }
        for (Tag tag : query.anchors) {
            if (tag.queries == null) {
                tag.queries = new QueryLayer();
            }
            tag.queries.add(query, cover);
        }
        count(query, 1);
    }

    void unlist(StandingQuery query) {
        if (!query.isListed()) {
            return;
        }
        if (query.anchors.length == 0) {
            untagged.remove(query, cover);
        }
        for (Tag tag : query.anchors) {
            QueryLayer layer = Objects.requireNonNull(tag.queries);
            layer.remove(query, cover);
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
        for (int from = 0; from < log.size(); from += BATCH) {
            int to = Math.min(log.size(), from + BATCH);
            fetchRecords(from, to);
            for (int change = from; change < to; change++) {
                route(change);
            }
        }
        for (int i = 0; i < visited.size(); i++) {
            match(visited.get(i));
        }
        visited.clear();
        hits.chain(log.size());
    }

    /** Gives the change to the layers of its old and new labels. */
    private void route(int change) {
        ChangeLog log = fleet.log;
        ObjectTable table = fleet.table;
        int slot = log.slot(change);
        int labels = fleet.labelsOf(slot);
        boolean held = table.is(slot, ObjectTable.HELD);
        // Each query that still holds the object is about to be hit, and says so again.
        log.complete(change, labels, table.place(slot), table.motion(slot), table.release(slot));
        if (labels != log.oldLabels(change)) {
            visitLayers(change, log.oldLabels(change));
            visitLayers(change, labels);
        } else if (log.hasMoved(change, listedLookAhead > 0) || held) {
            visitLayers(change, labels);
        }
    }

    private void visitLayers(int change, int labels) {
        if (labels != Labels.ABSENT) {
            visit(untagged, change);
            for (Tag tag : tagsToVisit(fleet.labels.set(labels))) {
                visit(tag.queries, change);
            }
        }
    }

    private void visit(@Nullable QueryLayer layer, int change) {
        if (layer == null) {
            return;
        }
        if (layer.changes.isEmpty()) {
            visited.add(layer);
        } else if (layer.changes.size() == BATCH) {
            match(layer);
        }
        layer.changes.add(change);
    }

    private void match(QueryLayer layer) {
        ChangeLog log = fleet.log;
        IntArrayList changes = layer.changes;
        for (int i = 0; i < layer.present.size(); i++) {
            moves.match(layer.present.get(i), changes);
        }
        if (!layer.ahead.isEmpty()) {
            tracks.match(layer.ahead, changes);
        }
        for (int i = 0; i < changes.size() && !layer.wide.isEmpty(); i++) {
            int change = changes.getInt(i);
            layer.wide.match(change, log.oldPlace(change), log.oldMotion(change), hits);
            layer.wide.match(change, log.place(change), log.motion(change), hits);
        }
        changes.clear();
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
}
