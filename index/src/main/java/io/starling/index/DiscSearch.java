package io.starling.index;

import io.starling.model.geo.Box;
import io.starling.model.geo.Sphere;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Offers a subclass every object that matches a query's filter and may lie within a radius of its centre, nearer cells
 * first. The subclass judges each exactly, and may shrink the radius as it goes.
 *
 * <p>For a look-ahead query each grid is searched where its objects would have to be now to arrive in the disc: the
 * narrower a grid's range of velocities, the smaller that window. It reads only projected grids, whose cells tell where
 * each object will be. A plain grid's cells tell only its labels, and its record is read for the place.
 */
abstract class DiscSearch {
    /** Blocks are read this many at a time, so that their cache misses overlap. */
    private static final int BATCH = 24;

    /** Places are multiplied by this, to work with fractions in whole numbers. */
    private static final long FRACTION = 1 << 12;

    final Fleet fleet;
    private final Grids grids;
    private final Blocks blocks;
    private final IntArrayList plainBlocks = new IntArrayList();
    private final IntArrayList projectedBlocks = new IntArrayList();

    /** The matching objects of those blocks: the bits of a squared flat distance, as a float, and the slot. */
    private long[] near = {};

    private int nearCount;
    private final IntArrayList matchingSets = new IntArrayList();

    /** Only ever rises. */
    long blocksRead;

    private LabelFilter filter;
    private int lonE7;
    private int latE7;
    private double cosLat;
    private double aheadSeconds;
    private double radiusMeters;

    /** No object goes farther than this in the look-ahead time. */
    private double travelMeters;

    private boolean flat;
    private double flatMeters;

    /** The grid being searched. */
    private int grid;

    // While flat, the box in which its objects are of interest.
    private long west;
    private long east;
    private long south;
    private long north;

    /** Keeps the compiler from dropping reads whose only purpose is to fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    @SuppressWarnings("NullAway.Init") // Each search sets the filter.
    DiscSearch(Fleet fleet) {
        this.fleet = fleet;
        grids = fleet.grids;
        blocks = grids.blocks;
    }

    /** Returns false if an object at the same place with a higher id would be of no use either. */
    abstract boolean offer(int slot, long place);

    /** A subclass that shrinks the radius sorts the objects here, so that it is offered the nearest first and few others. */
    void order(long[] objects, int count) {}

    /** A negative radius ends the search. */
    final void shrink(double meters) {
        radiusMeters = meters;
        flat = Plane.isFlat(lonE7, cosLat, meters + travelMeters);
        flatMeters = meters + Plane.slackMeters(cosLat, meters + travelMeters) + CellEntry.SPEED_ERROR * aheadSeconds;
    }

    /** Returns how many objects match the filter, wherever they are. */
    final int countMatches(LabelFilter wanted, Tag[] anchors) {
        return fleet.labels.findMatching(wanted, anchors, matchingSets);
    }

    /** Offers the objects that were counted last. */
    final void offerMatches() {
        for (int i = 0; i < matchingSets.size(); i++) {
            LabelSet set = fleet.labels.set(matchingSets.getInt(i));
            for (int slot = set.firstSlot; slot != SlotsByKey.NONE; slot = fleet.labels.next(slot)) {
                offer(slot, fleet.table.place(slot));
            }
        }
    }

    final void searchGrids(StandingQuery query, double meters) {
        filter = query.filter;
        lonE7 = query.lonE7;
        latE7 = query.latE7;
        cosLat = query.cosLat;
        aheadSeconds = query.aheadSeconds;
        travelMeters = aheadSeconds == 0 ? 0 : aheadSeconds * grids.velocities.topSpeed(grids.occupied());
        shrink(meters);
        Box box = grids.box;
        long wanted = aheadSeconds == 0 ? -1 : -1L << GridChoice.PROJECTED_STILL;
        for (long left = grids.occupied() & wanted; left != 0; left &= left - 1) {
            grid = Long.numberOfTrailingZeros(left);
            aim();
            if (!flat || (west <= box.east() && east >= box.west() && south <= box.north() && north >= box.south())) {
                visit(grid, box.west(), box.south(), grids.rootBits);
            }
        }
        scanWaitingBlocks();
    }

    private void aim() {
        if (!flat) {
            return;
        }
        double latsPerMeter = 1 / Sphere.METERS_PER_E7;
        double lonsPerMeter = latsPerMeter / cosLat;
        west = lonE7 - (long) ((grids.velocities.bound(grid, 1) * aheadSeconds + flatMeters) * lonsPerMeter) - 1;
        east = lonE7 - (long) ((grids.velocities.bound(grid, 0) * aheadSeconds - flatMeters) * lonsPerMeter) + 1;
        south = latE7 - (long) ((grids.velocities.bound(grid, 3) * aheadSeconds + flatMeters) * latsPerMeter) - 1;
        north = latE7 - (long) ((grids.velocities.bound(grid, 2) * aheadSeconds - flatMeters) * latsPerMeter) + 1;
    }

    private void visit(int top, long topWest, long topSouth, int topBits) {
        int cell = top;
        long x = topWest;
        long y = topSouth;
        int link = grids.cells.link(cell);
        if (link == Grids.EMPTY || radiusMeters < 0 || !mayReach(x, y, 1L << topBits)) {
            return;
        }
        for (int bits = topBits; link > 0; bits--) {
            long half = 1L << (bits - 1);
            int quarters = flat
                    ? Quadtree.quartersUnder(west - x - half, east - x - half, south - y - half, north - y - half)
                    : 0xF;
            int nearest = flat
                    ? Quadtree.quarter((west + east) / 2 - x - half, (south + north) / 2 - y - half)
                    : nearestQuarter(x, y, half);
            if (quarters != 1 << nearest) {
                for (int i = 0; i < 4; i++) {
                    int quarter = nearest ^ i;
                    if ((quarters >> quarter & 1) != 0) {
                        visit(link + quarter, x + half * (quarter & 1), y + half * (quarter >> 1), bits - 1);
                    }
                }
                return;
            }
            x += half * (nearest & 1);
            y += half * (nearest >> 1);
            cell = link + nearest;
            link = grids.cells.link(cell);
        }
        if (link == Grids.PILE) {
            scanPile(grids.piles.at(cell), Packed.of((int) x, (int) y));
            aim();
        } else if (link != Grids.EMPTY) {
            (GridChoice.isProjected(grid) && flat ? projectedBlocks : plainBlocks).add(~link);
            if (!flat || plainBlocks.size() + projectedBlocks.size() == BATCH) {
                scanWaitingBlocks();
                aim();
            }
        }
    }

    private boolean mayReach(long x, long y, long side) {
        if (flat) {
            return x <= east && x + side > west && y <= north && y + side > south;
        }
        return leastMeters(x, y, side) <= radiusMeters + travelMeters;
    }

    private int nearestQuarter(long x, long y, long half) {
        int nearest = 0;
        double least = Double.POSITIVE_INFINITY;
        for (int quarter = 0; quarter < 4; quarter++) {
            double meters = leastMeters(x + half * (quarter & 1), y + half * (quarter >> 1), half);
            if (meters < least) {
                least = meters;
                nearest = quarter;
            }
        }
        return nearest;
    }

    private double leastMeters(long x, long y, long side) {
        long eastE7 = Math.min(x + side - 1, grids.box.east());
        long northE7 = Math.min(y + side - 1, grids.box.north());
        return x > eastE7 || y > northE7
                ? Double.POSITIVE_INFINITY
                : Sphere.leastMeters(lonE7, latE7, (double) x, (double) y, (double) eastE7, (double) northE7);
    }

    private void scanWaitingBlocks() {
        int count = plainBlocks.size() + projectedBlocks.size();
        blocksRead += count;
        if (near.length < count * Blocks.WORDS) {
            near = new long[count * Blocks.WORDS];
        }
        fetchBlocks();
        nearCount = 0;
        for (int i = 0; i < plainBlocks.size(); i++) {
            collectMatching(plainBlocks.getInt(i));
        }
        if (flat && aheadSeconds == 0) {
            keepNear();
        }
        for (int i = 0; i < projectedBlocks.size(); i++) {
            collectArriving(projectedBlocks.getInt(i));
        }
        fetchRecords();
        plainBlocks.clear();
        projectedBlocks.clear();
        order(near, nearCount);
        for (int i = 0; i < nearCount; i++) {
            if (!flat || isNear(near[i]) != 0) {
                offer(Packed.low(near[i]), fleet.table.place(Packed.low(near[i])));
            }
        }
    }

    private void fetchBlocks() {
        long sum = 0;
        for (int i = 0; i < plainBlocks.size(); i++) {
            int block = plainBlocks.getInt(i);
            sum += Blocks.touch(blocks.detailsPage(block), block);
        }
        for (int i = 0; i < projectedBlocks.size(); i++) {
            int block = projectedBlocks.getInt(i);
            sum += Blocks.touch(blocks.detailsPage(block), block) + Blocks.touch(blocks.placesPage(block), block);
        }
        touched = sum;
    }

    private void fetchRecords() {
        long sum = 0;
        for (int i = 0; i < nearCount; i++) {
            sum += fleet.table.touch(Packed.low(near[i]));
        }
        touched = sum;
    }

    private void collectMatching(int block) {
        long[] details = blocks.detailsPage(block);
        int offset = LongPages.offset(block);
        int count = nearCount;
        for (long left = blocks.used(block); left != 0; left &= left - 1) {
            long entry = details[offset + Long.numberOfTrailingZeros(left)];
            near[count] = CellEntry.slot(entry);
            count += verdict(entry);
        }
        nearCount = count;
    }

    /** Judges the collected objects by their records. */
    private void keepNear() {
        long sum = 0;
        for (int i = 0; i < nearCount; i++) {
            sum += fleet.table.place((int) near[i]);
        }
        touched = sum;
        int count = 0;
        for (int i = 0; i < nearCount; i++) {
            int slot = (int) near[i];
            long found = rank(slot, fleet.table.place(slot), 0, 0);
            near[count] = found;
            count += isNear(found);
        }
        nearCount = count;
    }

    /** The first pass has no branch that depends on an entry, and so judges unused ones too. */
    private void collectArriving(int block) {
        long[] details = blocks.detailsPage(block);
        long[] places = blocks.placesPage(block);
        int offset = LongPages.offset(block);
        double latsPerStep = CellEntry.SPEED_STEP * aheadSeconds / Sphere.METERS_PER_E7;
        long latStep = (long) (latsPerStep * FRACTION);
        long lonStep = (long) (latsPerStep / cosLat * FRACTION);
        // The step's lost fraction moves no entry by a whole unit.
        long halfHeight = (long) ((flatMeters / Sphere.METERS_PER_E7 + 1) * FRACTION);
        long halfWidth = (long) ((flatMeters / Sphere.METERS_PER_E7 / cosLat + 1) * FRACTION);
        long westmost = lonE7 * FRACTION - halfWidth;
        long southmost = latE7 * FRACTION - halfHeight;
        long used = blocks.used(block);
        long far = 0;
        for (int at = offset + Long.SIZE - 1 - Long.numberOfLeadingZeros(used); at >= offset; at--) {
            long x = Packed.lon(places[at]) * FRACTION + CellEntry.eastSteps(details[at]) * lonStep - westmost;
            long y = Packed.lat(places[at]) * FRACTION + CellEntry.northSteps(details[at]) * latStep - southmost;
            far = far << 1 | (x | y | (2 * halfWidth - x) | (2 * halfHeight - y)) >>> 63;
        }
        for (long left = used & ~far; left != 0; left &= left - 1) {
            int at = offset + Long.numberOfTrailingZeros(left);
            long entry = details[at];
            double stepMeters = CellEntry.SPEED_STEP * aheadSeconds;
            long found = rank(
                    CellEntry.slot(entry),
                    places[at],
                    CellEntry.eastSteps(entry) * stepMeters,
                    CellEntry.northSteps(entry) * stepMeters);
            near[nearCount] = found;
            nearCount += isNear(found) & verdict(entry);
        }
    }

    /** Returns what {@link #near} holds for an object that will be this many metres east and north of its place. */
    private long rank(int slot, long place, double eastMeters, double northMeters) {
        double dx = ((double) Packed.lon(place) - lonE7) * (Sphere.METERS_PER_E7 * cosLat) + eastMeters;
        double dy = (double) (Packed.lat(place) - latE7) * Sphere.METERS_PER_E7 + northMeters;
        return Packed.of(Float.floatToRawIntBits((float) (dx * dx + dy * dy)), slot);
    }

    /** Returns 1 or 0. Rounding to floats keeps the order of two distances, or makes them equal. */
    private int isNear(long found) {
        return ~(Float.floatToRawIntBits((float) (flatMeters * flatMeters)) - Packed.high(found)) >>> 31;
    }

    private int verdict(long entry) {
        int labels = CellEntry.labels(entry);
        return fleet.labels.verdict(
                labels == CellEntry.OTHER_LABELS ? fleet.table.labels(CellEntry.slot(entry)) : labels, filter);
    }

    private void scanPile(IntArrayList pile, long place) {
        boolean staysTogether = aheadSeconds == 0 || grid == GridChoice.PROJECTED_STILL;
        for (int i = 0; i < pile.size() && radiusMeters >= 0; i++) {
            int slot = pile.getInt(i);
            if (matches(fleet.table.labels(slot)) && !offer(slot, place) && staysTogether) {
                return;
            }
        }
    }

    private boolean matches(int labels) {
        return fleet.labels.matches(labels, filter);
    }
}
