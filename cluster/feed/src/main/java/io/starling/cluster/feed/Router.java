package io.starling.cluster.feed;

import io.starling.cluster.bounds.BoxTree;
import io.starling.cluster.feed.ShardWatcher.Contents;
import io.starling.cluster.shards.Shards;
import io.starling.model.ObjectState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Turns the copies' histories into rows for the regions that they concern, on one thread.
 *
 * <p>A row always has the object's state at the reached snapshot. So a subscriber that is several snapshots behind gets
 * their changes as that one's, and is told to pass over the others. No earlier snapshot would do, even if no change was
 * told since: an expired object's marks change untold. It gets each object once, with a leave for every
 * region that the object has been in meanwhile. So those rows are right on top of any snapshot that they pass over.
 */
final class Router {
    /** A short write can move an object with long labels, so those are the one thing that the writes do not bound. */
    private static final long MOST_LONG_LABELS_BYTES = 64 << 20;

    /** From here on further shards wait, so only what one shard brings at once can be too much. */
    private static final long ENOUGH_LONG_LABELS_BYTES = 8 << 20;

    /** Rows are copied several times on their way to a region, which may be on this node. */
    private static final int ROOM_PARTS_FOR_ENOUGH = 96;

    /** Gathered rows take several times the memory of written ones, so more than these are written ahead. */
    private static final int MOST_GATHERED_ROWS = 32 << 10;

    private final long enoughLongLabelsBytes;
    private final long mostLongLabelsBytes;

    private final Map<Subscription, Buffer> writtenAhead = new HashMap<>();
    private final Trails trails = new Trails();
    private final IntArrayList formerCells = new IntArrayList();
    private final ObjectState stored = new ObjectState();
    private final BoxTree.Batch places = new BoxTree.Batch();
    private final History.Batch changes = new History.Batch(BoxTree.Batch.PLACES);

    /** Those that rows have been gathered for. Each has a piece for every target. */
    private final LongArrayList snapshots = new LongArrayList();

    private RowSorter sorter = new RowSorter();
    private int roundRows;
    private int mostRows;
    private int sparseRounds;
    private List<Target> targets = List.of();
    /** Other threads read it. */
    private volatile long longLabelsBytes;

    // While one shard's changes are routed. By target, the first change that it needs.
    private long[] firstChanges = {};
    private long snapshot;
    private int firstPiece;

    /** The two bounds on long labels are lower in a small room. */
    Router(long roomBytes) {
        enoughLongLabelsBytes = Math.min(ENOUGH_LONG_LABELS_BYTES, roomBytes / ROOM_PARTS_FOR_ENOUGH);
        mostLongLabelsBytes = enoughLongLabelsBytes * (MOST_LONG_LABELS_BYTES / ENOUGH_LONG_LABELS_BYTES);
    }

    /** Nothing may have been gathered. */
    void onTargets(List<Target> numbered) {
        targets = numbered;
        firstChanges = new long[numbered.size()];
        writtenAhead.clear();
    }

    /** Those that have been gathered, and not yet written. */
    int rows() {
        return sorter.rows();
    }

    /** The part of the room for long labels that its rows take. From 1 on, no other shard should be routed until they have been sent. */
    double fullness() {
        return (double) longLabelsBytes / (double) enoughLongLabelsBytes;
    }

    /**
     * Brings subscribers up to the reached snapshot in one pass.
     *
     * @param catchingUp whether those are among them that lack earlier snapshots' changes too
     */
    void route(ShardFeed feed, List<Subscription> subscribers, Routes routes, boolean catchingUp) {
        if (sorter.rows() > MOST_GATHERED_ROWS) {
            writeAhead();
        }
        History history = feed.history;
        long from = history.end();
        Arrays.fill(firstChanges, Subscription.NO_CHANGE);
        for (int i = 0; i < subscribers.size(); i++) {
            Subscription subscriber = subscribers.get(i);
            long first = subscriber.advance(feed.shard, history, catchingUp);
            if (first < history.end()) {
                from = Math.min(from, first);
                Arrays.fill(
                        firstChanges,
                        subscriber.firstTarget,
                        subscriber.firstTarget + subscriber.regions.length,
                        first);
            }
        }
        if (from < history.end()) {
            begin(history.reached());
        }
        if (history.isEarlier(from)) {
            routeMerged(feed, from, routes);
            return;
        }
        for (; from < history.end(); from += changes.size()) {
            history.read(from, changes);
            route(feed, from, routes);
        }
    }

    /**
     * Takes over what another thread has gathered, unless that fills its pieces. Among many regions a piece has few
     * rows, and costs both ends more than they do.
     */
    void absorb(Router other) {
        if (other.sorter.rows() >= other.snapshots.size() * targets.size() * Rows.BLOCK_ROWS) {
            return;
        }
        int[] pieces = new int[other.snapshots.size() * targets.size()];
        for (int i = 0; i < other.snapshots.size(); i++) {
            begin(other.snapshots.getLong(i));
            for (int target = 0; target < targets.size(); target++) {
                pieces[i * targets.size() + target] = firstPiece + target;
            }
        }
        sorter.addAll(other.sorter, pieces);
        other.forgetRows();
    }

    /** Comes after routing, and before the subscribers' rows are written. */
    void sort() {
        if (!snapshots.isEmpty()) {
            sorter.sort();
        }
    }

    void write(Subscription subscriber, Buffer message) {
        Buffer ahead = writtenAhead.isEmpty() ? null : writtenAhead.get(subscriber);
        if (ahead != null) {
            message.add(ahead.bytes, 0, ahead.size);
            ahead.clear();
        }
        writeGathered(subscriber, message);
    }

    /** Takes the place of {@link #sort}, and leaves {@link #write} only a copy to make. */
    void writeAhead() {
        if (snapshots.isEmpty()) {
            return;
        }
        sorter.sort();
        for (int target = 0; target < targets.size(); ) {
            Subscription subscriber = targets.get(target).subscription;
            writeGathered(subscriber, writtenAhead.computeIfAbsent(subscriber, unused -> new Buffer()));
            target += subscriber.regions.length;
        }
        forgetRows();
    }

    private void forgetRows() {
        roundRows = Math.max(roundRows, sorter.rows());
        sorter.clear();
        snapshots.clear();
    }

    private void writeGathered(Subscription subscriber, Buffer message) {
        boolean hasLegend = false;
        for (int i = 0; i < snapshots.size(); i++) {
            for (int j = 0; j < subscriber.regions.length; j++) {
                int piece = i * targets.size() + subscriber.firstTarget + j;
                if (!hasLegend && sorter.hasMoves(piece)) {
                    Changes.addLegend(sorter, message);
                    hasLegend = true;
                }
                if (sorter.hasRows(piece)) {
                    Changes.addPiece(subscriber.regions[j], snapshots.getLong(i), sorter, piece, message);
                }
            }
        }
    }

    /** Starts anew, and gives up the memory of a burst that is long past. */
    void clear() {
        forgetRows();
        mostRows = Math.max(mostRows, roundRows);
        sparseRounds = roundRows < mostRows / 8 ? sparseRounds + 1 : 0;
        if (sparseRounds == Buffer.SPARSE_ROUNDS) {
            sorter = new RowSorter();
            mostRows = 0;
        }
        roundRows = 0;
        longLabelsBytes = 0;
    }

    private void begin(long reached) {
        int index = snapshots.lastIndexOf(reached);
        snapshot = reached;
        firstPiece = index < 0 ? sorter.addPieces(targets.size()) : index * targets.size();
        if (index < 0) {
            snapshots.add(reached);
        }
    }

    private void route(ShardFeed feed, long from, Routes routes) {
        Contents contents = feed.contents;
        for (int i = 0; i < changes.size(); i++) {
            places.set(i, contents.lonE7(changes.slot(i), snapshot), contents.latE7(changes.slot(i)));
        }
        routes.locate(places, changes.size());
        for (int i = 0; i < changes.size(); i++) {
            int cell = routes.cellOf(places, i);
            if (!History.isOnlyMove(changes.flags(i))
                    || !routes.contains(cell, changes.oldLonE7(i), changes.oldLatE7(i))) {
                formerCells.clear();
                formerCells.add(
                        changes.has(i, History.HAD_PLACE)
                                ? routes.cellAt(changes.oldLonE7(i), changes.oldLatE7(i))
                                : Routes.NOWHERE);
                cross(feed, changes.slot(i), from + i, changes.flags(i), cell, routes);
            } else {
                move(contents, changes.slot(i), from + i, cell, routes);
            }
        }
    }

    /** It reads the table in the order of its memory. */
    private void routeMerged(ShardFeed feed, long from, Routes routes) {
        Contents contents = feed.contents;
        trails.read(feed, from, routes, changes, places);
        for (int slot = trails.nextSlot(0); slot >= 0; slot = trails.nextSlot(slot + 1)) {
            int lonE7 = contents.lonE7(slot, snapshot);
            int latE7 = contents.latE7(slot);
            int visit = trails.newestVisit(slot);
            if (History.isOnlyMove(trails.flags(slot))
                    && trails.before(visit) == Trails.END
                    && lonE7 != Contents.ABSENT
                    && routes.contains(trails.cell(visit), lonE7, latE7)) {
                move(contents, slot, trails.newestChange(slot), trails.cell(visit), routes);
                continue;
            }
            formerCells.clear();
            for (; visit != Trails.END; visit = trails.before(visit)) {
                formerCells.add(trails.cell(visit));
            }
            int after = lonE7 == Contents.ABSENT ? Routes.NOWHERE : routes.cellAt(lonE7, latE7);
            cross(feed, slot, trails.newestChange(slot), trails.flags(slot), after, routes);
        }
    }

    private void move(Contents contents, int slot, long change, int cell, Routes routes) {
        if (routes.holders(cell) > 0) {
            contents.readReport(slot, stored);
            int row = sorter.addMove(stored, snapshot);
            for (int i = 0; i < routes.holders(cell); i++) {
                if (change >= firstChanges[routes.holder(cell, i)]) {
                    sorter.putMove(firstPiece + routes.holder(cell, i), row);
                }
            }
        }
    }

    /** Anything but moves within one cell, for an object that has been in the former cells. */
    private void cross(ShardFeed feed, int slot, long change, int flags, int after, Routes routes) {
        for (int former = 0; former < formerCells.size(); former++) {
            int before = formerCells.getInt(former);
            for (int i = 0; i < routes.holders(before); i++) {
                int target = routes.holder(before, i);
                if (change >= firstChanges[target] && !routes.holds(target, after)) {
                    sorter.putLeave(firstPiece + target, slot * Shards.COUNT + feed.shard);
                }
            }
        }
        if (routes.holders(after) > 0) {
            feed.contents.readReport(slot, stored);
            feed.contents.readIdAndLabels(slot, stored);
        }
        // Twins mostly need the same row.
        int named = -1;
        boolean namedHasId = false;
        for (int i = 0; i < routes.holders(after); i++) {
            int target = routes.holder(after, i);
            if (change >= firstChanges[target]) {
                boolean held = (flags & History.WAS_PRESENT) != 0;
                for (int former = 0; former < formerCells.size(); former++) {
                    held &= routes.holds(target, formerCells.getInt(former));
                }
                if (held && (flags & History.LABELS_CHANGED) == 0) {
                    sorter.putMove(firstPiece + target, sorter.addMove(stored, snapshot));
                } else {
                    named = named >= 0 && namedHasId != held ? named : sorter.addNamed(stored, snapshot, !held);
                    namedHasId = !held;
                    putNamed(target, named);
                }
            }
        }
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes.
    private void putNamed(int target, int row) {
        int bytes = sorter.putNamed(firstPiece + target, row);
        if (bytes >= RowSorter.LONG_LABELS_BYTES) {
            longLabelsBytes += bytes;
            if (longLabelsBytes > mostLongLabelsBytes) {
                targets.get(target).subscription.overflow();
                firstChanges[target] = Subscription.NO_CHANGE;
            }
        }
    }
}
