package io.starling.index;

import io.starling.model.geo.Box;
import io.starling.model.geo.Sphere;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Offers a subclass every object that matches a query's filter and may lie within a radius of its centre, nearer cells
 * first. The subclass judges each exactly, and may shrink the radius as it goes.
 *
 * <p>For a look-ahead query each grid is searched where its objects would have to be now to arrive in the disc: the
 * narrower a grid's range of velocities, the smaller that window.
 */
abstract class DiscSearch {
    /** Blocks are read this many at a time, so that their cache misses overlap. */
    private static final int BATCH = 16;

    final Fleet fleet;
    private final Grids grids;
    private final Blocks blocks;
    private final IntArrayList waitingBlocks = new IntArrayList();
    private final IntArrayList nearEntries = new IntArrayList();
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
        travelMeters = aheadSeconds == 0 ? 0 : aheadSeconds * grids.topSpeed();
        shrink(meters);
        Box box = grids.box;
        for (long left = grids.occupied(); left != 0; left &= left - 1) {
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
        west = lonE7 - (long) ((grids.velocityBound(grid, 1) * aheadSeconds + flatMeters) * lonsPerMeter) - 1;
        east = lonE7 - (long) ((grids.velocityBound(grid, 0) * aheadSeconds - flatMeters) * lonsPerMeter) + 1;
        south = latE7 - (long) ((grids.velocityBound(grid, 3) * aheadSeconds + flatMeters) * latsPerMeter) - 1;
        north = latE7 - (long) ((grids.velocityBound(grid, 2) * aheadSeconds - flatMeters) * latsPerMeter) + 1;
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
            scanPile(grids.pile(cell), Packed.of((int) x, (int) y));
            aim();
        } else if (link != Grids.EMPTY) {
            waitingBlocks.add(~link);
            if (!flat || waitingBlocks.size() == BATCH) {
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
        long sum = 0;
        for (int i = 0; i < waitingBlocks.size(); i++) {
            sum += blocks.touch(waitingBlocks.getInt(i));
        }
        for (int i = 0; i < waitingBlocks.size(); i++) {
            collectNear(waitingBlocks.getInt(i));
        }
        for (int i = 0; i < nearEntries.size(); i++) {
            int slot = CellEntry.slot(blocks.details(nearEntries.getInt(i)));
            sum += fleet.table.touch(slot) + fleet.ids.touch(slot);
        }
        touched = sum;
        blocksRead += waitingBlocks.size();
        for (int i = 0; i < nearEntries.size(); i++) {
            long place = blocks.place(nearEntries.getInt(i));
            long details = blocks.details(nearEntries.getInt(i));
            if (!flat || flatSquared(place, details) <= flatMeters * flatMeters) {
                offer(CellEntry.slot(details), place);
            }
        }
        waitingBlocks.clear();
        nearEntries.clear();
    }

    private void collectNear(int block) {
        long[] page = blocks.page(block);
        int offset = Blocks.offset(block);
        long near = blocks.used(block);
        if (flat) {
            near &= ~farEntries(page, offset, Long.SIZE - Long.numberOfLeadingZeros(near));
        }
        for (; near != 0; near &= near - 1) {
            int index = Long.numberOfTrailingZeros(near);
            long details = page[offset + 2 * index + 1];
            int labels = CellEntry.labels(details);
            if (matches(labels == CellEntry.OTHER_LABELS ? fleet.table.labels(CellEntry.slot(details)) : labels)) {
                nearEntries.add(block * Blocks.ENTRIES + index);
            }
        }
    }

    /** Has no branch that depends on an entry, and so judges unused ones too. */
    private long farEntries(long[] page, int offset, int count) {
        long far = 0;
        for (int i = 0; i < count; i++) {
            double spare = flatMeters * flatMeters - flatSquared(page[offset + 2 * i], page[offset + 2 * i + 1]);
            far |= Double.doubleToRawLongBits(spare) >>> 63 << i;
        }
        return far;
    }

    private double flatSquared(long place, long details) {
        double dx = (double) (Packed.lon(place) - lonE7) * (Sphere.METERS_PER_E7 * cosLat);
        double dy = (double) (Packed.lat(place) - latE7) * Sphere.METERS_PER_E7;
        if (aheadSeconds > 0) {
            dx += CellEntry.eastSteps(details) * (CellEntry.SPEED_STEP * aheadSeconds);
            dy += CellEntry.northSteps(details) * (CellEntry.SPEED_STEP * aheadSeconds);
        }
        return dx * dx + dy * dy;
    }

    private void scanPile(IntArrayList pile, long place) {
        boolean staysTogether = aheadSeconds == 0 || grid == SpeedClasses.STILL;
        for (int i = 0; i < pile.size() && radiusMeters >= 0; i++) {
            int slot = pile.getInt(i);
            if (matches(fleet.table.labels(slot)) && !offer(slot, place) && staysTogether) {
                return;
            }
        }
    }

    private boolean matches(int labels) {
        return fleet.labels.set(labels).matches(filter);
    }
}
