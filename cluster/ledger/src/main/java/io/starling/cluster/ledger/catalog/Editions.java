package io.starling.cluster.ledger.catalog;

import io.starling.cluster.rows.Malformed;
import io.starling.model.geo.Box;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The editions that a node keeps, by fence and by place. Its tables are at different steps, and their objects meet a new
 * edition one by one, so it tells what the fences were after any number of editions from its floor on.
 *
 * <p>Several threads may read it at once, while none changes it.
 */
public final class Editions {
    private static final int LEAST_PASSED = 1024;

    /** With gaps, so that the grids can name an edition by its place. */
    private final ArrayList<@Nullable Edition> all = new ArrayList<>();

    private final IntArrayList gaps = new IntArrayList();
    private final Long2ObjectOpenHashMap<Edition> newest = new Long2ObjectOpenHashMap<>();
    /** Those after the floor, in order. */
    private final List<Edition> recent = new ArrayList<>();

    final FenceGrid grid = new FenceGrid();
    final FenceGrid crossable = new FenceGrid();
    /** Those that some object has yet to meet, each also at the place of the one before it. */
    final FenceGrid unmet = new FenceGrid();

    private long floor;
    /** The grids lack what was replaced by then, which only checkpoints still need. */
    private long gridFloor;

    private long weight;

    Editions(long floor) {
        this.floor = floor;
        gridFloor = floor;
    }

    /** How many have ever been made. */
    public long count() {
        return floor + recent.size();
    }

    /** How many had been made after this step. Takes a count from before it that is not below the floor. */
    public long countAt(long step, long earlier) {
        long count = earlier;
        while (count < count() && numbered(count + 1).step <= step) {
            count++;
        }
        return count;
    }

    public long floor() {
        return floor;
    }

    /** About the bytes that they take. */
    public long weight() {
        return weight;
    }

    /** It must be after the floor. */
    public Edition numbered(long serial) {
        return recent.get((int) (serial - floor - 1));
    }

    /** The fence's edition once so many had been made, which may be its deletion. */
    public @Nullable Edition of(long fence, long count) {
        Edition edition = newest.get(fence);
        while (edition != null && edition.serial > count) {
            edition = edition.previous;
        }
        return edition;
    }

    Edition at(int index) {
        return Objects.requireNonNull(all.get(index));
    }

    public boolean hasShapes() {
        return !grid.isEmpty();
    }

    /** Adds those that may begin or end a visit at the place, of all that some object has yet to meet. */
    public void findUnmet(int lonE7, int latE7, Hits into) {
        unmet.find(lonE7, latE7, into);
    }

    /** Adds those with {@code cross} that the line may meet. */
    public void findAlong(long from, long to, Hits into) {
        crossable.findAlong(from, to, into.collector);
    }

    /** How many lie at the {@code Place} once so many had been made. Here and below, it stops once it has passed the most. */
    public int countHeld(long place, long count, int most) {
        return grid.countAlong(place, place, index -> at(index).holdsAt(count), most);
    }

    /** How many between the two counts may begin or end a visit there. */
    public int countUnmet(long place, long met, long count, int most) {
        return met >= count
                ? 0
                : unmet.countAlong(place, place, index -> at(index).serial > met && at(index).serial <= count, most);
    }

    /** No fewer than the line crosses. */
    public int countAlong(long from, long to, long count, int most) {
        return crossable.countAlong(from, to, index -> at(index).holdsAt(count), most);
    }

    /** No line crosses more. */
    public int mostCrossed() {
        return crossable.size();
    }

    public boolean hasCrossable() {
        return !crossable.isEmpty();
    }

    /** They come in order, and without gaps after the floor. */
    void add(Edition edition) {
        Edition previous = newest.put(edition.fence, edition);
        if (previous != null) {
            previous.until = edition.serial;
            edition.previous = previous;
        }
        if (gaps.isEmpty()) {
            gaps.add(all.size());
            all.add(null);
        }
        edition.index = gaps.popInt();
        all.set(edition.index, edition);
        weight += edition.weight();
        show(edition, true);
        if (edition.serial > floor) {
            Malformed.unless(edition.serial == count() + 1, "an edition of a fence is missing");
            recent.add(edition);
            showUnmet(edition, true);
        } else {
            show(previous, false);
            dropPrevious(edition);
        }
    }

    /** From now on, searches must find the fences as they were after so many editions, or any more. */
    public void searchFrom(long count) {
        // A part at a time, since a lap over many new fences must not hold up the writes when it ends.
        long due = Math.min(count, count()) - gridFloor;
        for (long left = Math.min(due, LEAST_PASSED + due / 64); left > 0; left--) {
            showUnmet(numbered(++gridFloor), false);
            show(numbered(gridFloor).previous, false);
        }
        while (gridFloor > Math.max(count, floor)) {
            showUnmet(numbered(gridFloor), true);
            show(numbered(gridFloor--).previous, true);
        }
    }

    /** Forgets what had been replaced after so many editions, unless searches need it. */
    public void raiseFloor(long count) {
        List<Edition> passed = recent.subList(0, (int) Math.max(0, Math.min(count, gridFloor) - floor));
        passed.forEach(this::dropPrevious);
        floor += passed.size();
        passed.clear();
    }

    /** Forgets a deletion from before the floor, if it is still its fence's last edition. */
    void forget(Edition deletion) {
        if (newest.remove(deletion.fence, deletion)) {
            drop(deletion);
        }
    }

    /** As they are now, in no order. */
    public List<Edition> all() {
        return all.stream().filter(Objects::nonNull).toList();
    }

    /** Takes a count that is not below the floor. */
    public CatalogImage imageAt(long count) {
        return new CatalogImage(all, count);
    }

    private void dropPrevious(Edition edition) {
        if (edition.previous != null) {
            drop(edition.previous);
            edition.previous = null;
        }
    }

    private void drop(Edition edition) {
        all.set(edition.index, null);
        gaps.add(edition.index);
        weight -= edition.weight();
    }

    private void show(@Nullable Edition edition, boolean shown) {
        if (edition != null) {
            show(grid, edition, edition.index, shown);
            show(crossable, edition.cross ? edition : null, edition.index, shown);
        }
    }

    private void showUnmet(Edition edition, boolean shown) {
        show(unmet, edition, edition.index, shown);
        show(unmet, edition.previous, edition.index, shown);
    }

    private static void show(FenceGrid in, @Nullable Edition where, int index, boolean shown) {
        for (Box box : where == null || where.shape == null ? List.<Box>of() : where.shape.boxes()) {
            if (shown) {
                in.add(box, index);
            } else {
                in.remove(box, index);
            }
        }
    }
}
