package io.starling.index.cells;

import io.starling.index.store.Bits;
import io.starling.index.store.Prefetch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;

/**
 * Puts queries' covers in the leaves that matter to them, and takes them out. Both wait for the next matching. So a
 * one-shot query is never listed, and a long list is read once for all who leave it.
 */
public final class Listings {
    private static final int BATCH = 256;

    private final Cells cells;
    private final Zone.Source zones;
    private final ZoneWalk walk;

    // The queries whose covers are to go, and the leaves that have those.
    private final Bits leaving = new Bits();
    private final IntArrayList leavingQueries = new IntArrayList();
    private final Bits stale = new Bits();
    private final IntArrayList staleLeaves = new IntArrayList();

    private final IntLinkedOpenHashSet affected = new IntLinkedOpenHashSet(0);

    public Listings(Cells cells, Zone.Source zones) {
        this.cells = cells;
        this.zones = zones;
        walk = new ZoneWalk(cells);
    }

    /** The query's zone must still be the one that it was listed with. */
    public void unlist(int query, Grid[] grids) {
        leaving.add(query);
        leavingQueries.add(query);
        zones.describe(query, walk.zone);
        // No rounding may hide a leaf that has its cover.
        walk.zone.meters = Centre.loosened(walk.zone.meters);
        for (Grid grid : grids) {
            walk.walk(grid);
        }
        for (int row = 0; row < walk.size(); row++) {
            if (stale.add(walk.leaf(row))) {
                staleLeaves.add(walk.leaf(row));
            }
        }
        walk.clear();
    }

    /** Removes the covers of those that were unlisted. This comes before any are listed, and before cells change. */
    public void sweep() {
        int[] leaves = staleLeaves.elements();
        for (int from = 0; from < staleLeaves.size(); from += BATCH) {
            int to = Math.min(staleLeaves.size(), from + BATCH);
            long sum = 0;
            for (int i = from; i < to; i++) {
                sum += CoverList.end(cells.covers(leaves[i]));
            }
            for (int i = from; i < to; i++) {
                sum += CoverList.touchRest(cells.covers(leaves[i]));
            }
            Prefetch.keep(sum);
            for (int i = from; i < to; i++) {
                stale.remove(leaves[i]);
                cells.setCovers(leaves[i], CoverList.without(cells.covers(leaves[i]), leaving));
            }
        }
        staleLeaves.clear();
        while (!leavingQueries.isEmpty()) {
            leaving.remove(leavingQueries.popInt());
        }
    }

    /** It takes effect by the next {@link #flush}. */
    public void list(int query, Grid[] grids) {
        zones.describe(query, walk.zone);
        for (Grid grid : grids) {
            walk.walk(grid);
        }
        if (walk.size() >= BATCH) {
            flush();
        }
    }

    public void flush() {
        long sum = 0;
        for (int row = 0; row < walk.size(); row++) {
            int[] list = cells.covers(walk.leaf(row));
            sum += list[CoverList.end(list) - 1];
        }
        Prefetch.keep(sum);
        walk.listAll();
    }

    /** Notes the queries of a leaf that is about to divide or to be joined. */
    void noteQueriesOf(int leaf) {
        int[] list = cells.covers(leaf);
        for (int at = CoverList.START; at < CoverList.end(list); at += Cover.INTS) {
            affected.add(Cover.query(list, at));
        }
    }

    /** Lists the noted queries in the leaves that have taken the place of the old ones. */
    void relistAt(CellPosition position) {
        while (!affected.isEmpty()) {
            zones.describe(affected.removeFirstInt(), walk.zone);
            walk.walk(position);
            walk.listAll();
        }
    }
}
