package io.starling.index.selections;

import io.starling.index.cells.Cells;
import io.starling.index.cells.Grid;
import io.starling.index.objects.RegionObjects;
import io.starling.index.store.Room;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Bounds the entries of a region's grids, of which an object has one for each grid that it is in. Only the widest grids are
 * needed for right answers. Others are made while they fill under half of the share, and go once they have outgrown it.
 */
final class GridShare {
    /** With its part of a leaf's spare room and of the cells. */
    private static final int ENTRY_BYTES = 16;

    /** So many entries for each object are not charged to the queries. */
    private static final int USUAL_PER_OBJECT = 4;

    private static final int MOST_EXTRA_PER_OBJECT = 24;

    /** However many selections there are to read, they are weighed again once so many objects have new tags. */
    private static final int MOST_UNWEIGHED_OBJECTS = 1 << 13;

    private final RegionObjects fleet;
    private final SelectionTree tree;
    private final Room room;

    /** With those that grids are yet to be filled with. */
    private long entries;

    private long chargedBytes;
    private int unweighedObjects;

    GridShare(RegionObjects fleet, SelectionTree tree, Room room) {
        this.fleet = fleet;
        this.tree = tree;
        this.room = room;
    }

    boolean staysUsualWith(long more) {
        return entries + more <= usual();
    }

    /** A single leaf is paid for with its grid. */
    boolean hasRoomFor(long more) {
        return more <= Cells.MOST_OBJECTS || entries + more <= usual() + extra() / 2;
    }

    void onAdded(Selection selection, Grid grid) {
        entries += tree.expectedObjects(selection) / (grid.looksAhead() ? Grid.SPEED_CLASSES : 1);
        charge();
    }

    /**
     * Comes before the changes go into the grids, and returns the selections whose grids must go first.
     *
     * @param due whether to weigh even if few tags have changed, since speeds and fields move objects between grids too
     */
    List<Selection> weigh(boolean due) {
        unweighedObjects += fleet.log.restatedCount();
        if (!due && unweighedObjects < Math.min(tree.limit(), MOST_UNWEIGHED_OBJECTS)) {
            return List.of();
        }
        unweighedObjects = 0;
        entries = 0;
        for (int number = 0; number < tree.limit(); number++) {
            Selection selection = tree.find(number);
            entries += selection == null ? 0 : entriesOf(selection);
        }
        List<Selection> surplus = entries > usual() + extra() ? takeLargest(usual() + extra() / 2) : List.of();
        charge();
        return surplus;
    }

    private List<Selection> takeLargest(long keptEntries) {
        List<Selection> dispensable = new ArrayList<>();
        for (int number = 0; number < tree.limit(); number++) {
            Selection selection = tree.find(number);
            if (selection != null && entriesOf(selection) > leastEntriesOf(selection)) {
                dispensable.add(selection);
            }
        }
        dispensable.sort(Comparator.comparingLong(this::entriesOf).reversed());
        int taken = 0;
        for (; taken < dispensable.size() && entries > keptEntries; taken++) {
            entries -= entriesOf(dispensable.get(taken));
        }
        return dispensable.subList(0, taken);
    }

    /** What its queries would make again whatever the room: a grid of the present, and one that looks ahead. */
    private long leastEntriesOf(Selection selection) {
        return 2L * (Cells.MOST_OBJECTS + (selection.isWidest() ? tree.expectedObjects(selection) : 0));
    }

    /** The grids lack the last changes. Those may take an entry each, and the counts of tags tell what they bring. */
    private long entriesOf(Selection selection) {
        long held = 0;
        for (int i = 0; i < selection.grids.size(); i++) {
            held += Math.max(0, selection.grids.get(i).objects - fleet.log.restatedCount());
        }
        int kinds = (selection.hasGrid(false) ? 1 : 0) + (selection.hasGrid(true) ? 1 : 0);
        return Math.max(held, (long) kinds * tree.expectedObjects(selection));
    }

    private long usual() {
        return (long) USUAL_PER_OBJECT * fleet.size();
    }

    private long extra() {
        long affordable = Math.max(0, chargedBytes + room.spareBytes(true)) / ENTRY_BYTES;
        return Math.min(affordable, (long) MOST_EXTRA_PER_OBJECT * fleet.size());
    }

    private void charge() {
        long bytes = ENTRY_BYTES * Math.max(0, entries - usual());
        room.charge(bytes - chargedBytes);
        chargedBytes = bytes;
    }
}
