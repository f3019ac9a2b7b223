package io.starling.index.selections;

import io.starling.index.cells.Cells;
import io.starling.index.cells.Grid;
import io.starling.index.labels.Condition;
import io.starling.index.labels.LabelFilter;
import io.starling.index.labels.RangeTable;
import io.starling.index.objects.RegionObjects;
import io.starling.index.store.Hashes;
import io.starling.index.store.Packed;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * Counts the objects that queries meet in vain, by the grid that would have spared them. Once that waste would have paid
 * for filling and keeping such a grid, it is made. So neither waste nor upkeep can be much more than the least possible,
 * whichever tags are common, and wherever.
 *
 * <p>The unit is one object read by a search.
 */
public final class WasteAccounts {
    /** The accounts start afresh this often, so a grid's price is its upkeep for that long. */
    public static final long PERIOD_MICROS = 2_000_000;

    private static final int UPKEEP_PER_OBJECT = 5;
    private static final int DRIFT_WEIGHT = 4;
    private static final int SLOTS_SCANNED_PER_UNIT = 3;
    private static final int PRICE_OF_A_GRID = 64;

    private static final double LEAST_SECONDS_APART = 0.25;

    /** A new set of tags is tested against each of them. */
    private static final int MOST_RANGES = 256;

    private final RegionObjects fleet;
    private final SelectionTree tree;
    private final Grids grids;

    /** By a selection's number, and a condition or the complement of a slice of time. */
    private final Long2IntOpenHashMap accounts = new Long2IntOpenHashMap(0);

    /** The same by a hash of the selection, a field and the ranks of a widened range. */
    private final Long2IntOpenHashMap rangeAccounts = new Long2IntOpenHashMap(0);

    /** By field, for this period. */
    private final Int2ObjectOpenHashMap<FieldSample> samples = new Int2ObjectOpenHashMap<>(0);

    private long snapshot;
    private long periodStart = Long.MIN_VALUE / 2;

    public WasteAccounts(RegionObjects fleet, SelectionTree tree, Grids grids) {
        this.fleet = fleet;
        this.tree = tree;
        this.grids = grids;
    }

    /** Returns whether a new period starts. */
    public boolean onSnapshot(long next) {
        snapshot = next;
        if (next - periodStart < PERIOD_MICROS) {
            return false;
        }
        periodStart = next;
        accounts.clear();
        accounts.trim(1 << 10);
        rangeAccounts.clear();
        rangeAccounts.trim(1 << 10);
        samples.clear();
        return true;
    }

    /** Notes objects that failed a filter, of which one had this label set. Returns whether that has made a selection. */
    public boolean onMismatches(Grid[] plan, LabelFilter filter, int set, int amount) {
        for (Grid grid : plan) {
            Selection selection = tree.of(grid);
            if (selection.accepts(set, fleet.labels)) {
                return blame(selection, filter, set, amount);
            }
        }
        return false;
    }

    /** Notes how many objects a query has met in a grid, perhaps of another time, to find some that it wanted. */
    public void onDrift(Grid grid, double aheadSeconds, int met, int wanted) {
        // Even the right time would meet a few leaves. And each object that is met is also met by its later reports.
        int amount = DRIFT_WEIGHT * (met - wanted - Cells.MOST_OBJECTS);
        double gap = Math.abs(aheadSeconds - grid.seconds);
        if (grid.topSpeed == 0 || amount <= 0 || gap < LEAST_SECONDS_APART) {
            return;
        }
        // Queries share an account if their times are about as near to each other as they are to the grid's.
        int scale = Math.getExponent(gap / LEAST_SECONDS_APART);
        int slice = (int) (aheadSeconds / LEAST_SECONDS_APART) >> scale << 4 | scale;
        Selection selection = tree.of(grid);
        int price = 2 * UPKEEP_PER_OBJECT * grid.objects + filling(selection, fleet.size() / SLOTS_SCANNED_PER_UNIT);
        if (pays(selection, ~(slice * Grid.SPEED_CLASSES + grid.speedClass), amount, price)
                && grids.share.hasRoomFor(grid.objects)) {
            grids.add(selection, grid.speedClass, aheadSeconds, snapshot);
        }
    }

    private boolean blame(Selection selection, LabelFilter filter, int set, int amount) {
        int narrowest = -1;
        for (int condition : filter.required) {
            if (Condition.isRange(condition)) {
                if (!Condition.holds(condition, set, fleet.labels) && blameRange(selection, condition, set, amount)) {
                    return true;
                }
            } else if (!Condition.holds(condition, set, fleet.labels)
                    && (narrowest < 0
                            || tree.mostObjects(selection, condition) < tree.mostObjects(selection, narrowest))) {
                narrowest = condition;
            }
        }
        if (narrowest >= 0) {
            return blame(selection, narrowest, amount);
        }
        int missing = 0;
        for (int condition : filter.alternatives) {
            if (Condition.holds(condition, set, fleet.labels)) {
                return false; // It has failed only a range.
            }
            missing += tree.child(selection, condition) == null ? 1 : 0;
        }
        boolean made = false;
        for (int i = 0; missing > 0 && i < filter.alternatives.length; i++) {
            made |= blame(selection, filter.alternatives[i], 1 + amount / missing);
        }
        return made;
    }

    private boolean blame(Selection selection, int condition, int amount) {
        int filling = filling(selection, filling(condition));
        int price = UPKEEP_PER_OBJECT * tree.likelyObjects(selection, condition) + filling;
        if (tree.child(selection, condition) != null
                || !pays(selection, condition, amount, price)
                || !grids.share.hasRoomFor(tree.mostObjects(selection, condition))) {
            return false;
        }
        tree.add(selection, condition, snapshot);
        return true;
    }

    private boolean blameRange(Selection selection, int range, int labels, int amount) {
        RangeTable ranges = fleet.labels.ranges;
        int field = ranges.field(range);
        if (tree.ranges() >= MOST_RANGES || tree.childAround(selection, range) != null || !hasSample(field, amount)) {
            return false;
        }
        FieldSample.Widened wider = samples.get(field).widen(range, selection, ranges);
        double value = fleet.labels.value(labels, field);
        int price = (int) (UPKEEP_PER_OBJECT * wider.share() * tree.objects(selection))
                + filling(selection, filling(range));
        long account = Hashes.mix(Packed.of(selection.number, field), wider.ranks());
        if ((value >= wider.min() && value <= wider.max())
                || !pays(rangeAccounts, account, amount, price)
                || !grids.share.hasRoomFor((long) (wider.share() * tree.objects(selection)))) {
            return false;
        }
        int condition = ranges.acquire(field, wider.min(), wider.max());
        tree.add(selection, condition, snapshot).share = wider.share();
        fleet.labels.releaseCondition(condition);
        return true;
    }

    /** A sample too is taken only once waste has paid for it. */
    private boolean hasSample(int field, int amount) {
        if (!samples.containsKey(field)
                && pays(rangeAccounts, field, amount, Math.min(FieldSample.MOST_OBJECTS, fleet.size()))) {
            samples.put(field, new FieldSample(fleet, field));
        }
        return samples.containsKey(field);
    }

    /** Lowers that price if one of the selection's conditions has a shorter list. */
    private int filling(Selection selection, int price) {
        int least = price;
        for (int condition : selection.conditions) {
            least = Math.min(least, filling(condition));
        }
        return least;
    }

    /** The price of finding the objects that meet a condition: from their tag's list, or else from the whole table. */
    private int filling(int condition) {
        int tag = Condition.tag(condition);
        return Condition.isHaving(condition) && fleet.tagLists.isListed(tag)
                ? fleet.tagLists.count(tag)
                : fleet.size() / SLOTS_SCANNED_PER_UNIT;
    }

    private boolean pays(Selection selection, int cause, int amount, int price) {
        return pays(accounts, Packed.of(selection.number, cause), amount, price);
    }

    private boolean pays(Long2IntOpenHashMap book, long key, int amount, int price) {
        if (book.addTo(key, amount) + amount < PRICE_OF_A_GRID + price) {
            return false;
        }
        book.remove(key);
        return grids.hasRoomFor(1);
    }
}
