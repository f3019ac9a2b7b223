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
    final Fleet fleet;
    private final Grids grids;

    private LabelFilter filter;
    private int lonE7;
    private int latE7;
    private double cosLat;
    private double metersPerLon;
    private double aheadSeconds;
    private double radiusMeters;

    // For the grid being searched. The window is in 1e-7 degrees.
    private double travelMeters;
    private double windowWest;
    private double windowEast;
    private double windowSouth;
    private double windowNorth;
    private boolean flat;
    private double flatRadiusSquared;

    @SuppressWarnings("NullAway.Init") // Each search sets the filter.
    DiscSearch(Fleet fleet) {
        this.fleet = fleet;
        grids = fleet.grids;
    }

    /** Returns false if an object at the same place with a higher id would be of no use either. */
    abstract boolean offer(int slot, long place);

    /** A negative radius ends the search. */
    final void shrink(double meters) {
        radiusMeters = meters;
        flat = meters < 0 || Plane.isFlat(lonE7, cosLat, meters + travelMeters);
        double flatRadius = meters + Plane.slackMeters(cosLat, meters + travelMeters);
        flatRadius += travelMeters > 0 ? CellEntry.SPEED_ERROR * aheadSeconds : 0;
        flatRadiusSquared = meters < 0 ? -1 : flatRadius * flatRadius;
    }

    /** Offers the objects that have one of the tags, wherever they are. */
    final void searchTags(StandingQuery query, Tag[] anchors) {
        for (int i = 0; i < anchors.length; i++) {
            for (int j = 0; j < anchors[i].sets.size(); j++) {
                LabelSet set = anchors[i].sets.get(j);
                if (set.firstOf(anchors) == i && set.matches(query.filter)) {
                    for (int slot = set.firstSlot; slot != SlotsByKey.NONE; slot = fleet.labels.next(slot)) {
                        offer(slot, fleet.table.place(slot));
                    }
                }
            }
        }
    }

    final void searchGrids(StandingQuery query, double meters) {
        filter = query.filter;
        lonE7 = query.lonE7;
        latE7 = query.latE7;
        cosLat = query.cosLat;
        metersPerLon = Sphere.METERS_PER_E7 * cosLat;
        aheadSeconds = query.aheadSeconds;
        radiusMeters = meters;
        for (long left = grids.occupied(); left != 0; left &= left - 1) {
            int grid = Long.numberOfTrailingZeros(left);
            aimAt(grid);
            visit(grid, grids.box.west(), grids.box.south(), grids.rootBits);
        }
    }

    private void aimAt(int grid) {
        double leastEast = grids.velocityBound(grid, 0) * aheadSeconds;
        double mostEast = grids.velocityBound(grid, 1) * aheadSeconds;
        double leastNorth = grids.velocityBound(grid, 2) * aheadSeconds;
        double mostNorth = grids.velocityBound(grid, 3) * aheadSeconds;
        double east = Math.max(-leastEast, mostEast);
        double north = Math.max(-leastNorth, mostNorth);
        // The still class never moves, but in another a bound of 0 may be a rounded crawl.
        travelMeters = grid == SpeedClasses.STILL
                ? 0
                : Math.sqrt(east * east + north * north) + CellEntry.SPEED_ERROR * aheadSeconds;
        double lonsPerMeter = 1 / Math.max(metersPerLon, Double.MIN_NORMAL);
        windowWest = lonE7 - mostEast * lonsPerMeter;
        windowEast = lonE7 - leastEast * lonsPerMeter;
        windowSouth = latE7 - mostNorth * (1 / Sphere.METERS_PER_E7);
        windowNorth = latE7 - leastNorth * (1 / Sphere.METERS_PER_E7);
        shrink(radiusMeters);
    }

    private void visit(int cell, double west, double south, int bits) {
        int link = grids.cells.link(cell);
        double side = (double) (1L << bits);
        if (link == Grids.EMPTY || !mayReach(west, south, west + side - 1, south + side - 1)) {
            return;
        }
        if (link == Grids.PILE) {
            scanPile(grids.pile(cell), Packed.of((int) west, (int) south));
        } else if (link < 0) {
            scanBlock(~link);
        } else {
            double half = side / 2;
            int nearest = (windowWest + windowEast >= 2 * west + side ? 1 : 0)
                    | (windowSouth + windowNorth >= 2 * south + side ? 2 : 0);
            for (int i = 0; i < 4; i++) {
                int quarter = nearest ^ i;
                visit(link + quarter, west + half * (quarter & 1), south + half * (quarter >> 1), bits - 1);
            }
        }
    }

    private boolean mayReach(double west, double south, double east, double north) {
        if (flat) {
            double dx = Math.max(0, Math.max(west - windowEast, windowWest - east)) * metersPerLon;
            double dy = Math.max(0, Math.max(south - windowNorth, windowSouth - north)) * Sphere.METERS_PER_E7;
            return dx * dx + dy * dy <= flatRadiusSquared;
        }
        Box box = grids.box;
        return Sphere.leastMeters(lonE7, latE7, west, south, Math.min(east, box.east()), Math.min(north, box.north()))
                <= radiusMeters + travelMeters;
    }

    private void scanBlock(int block) {
        long[] page = grids.blocks.page(block);
        int offset = Blocks.offset(block);
        long near = grids.blocks.used(block);
        if (flat) {
            near = nearEntries(page, offset, near);
        }
        for (; near != 0; near &= near - 1) {
            int at = offset + 2 * Long.numberOfTrailingZeros(near);
            int slot = CellEntry.slot(page[at + 1]);
            int labels = CellEntry.labels(page[at + 1]);
            if (matches(labels == CellEntry.OTHER_LABELS ? fleet.table.labels(slot) : labels)
                    && (!flat || flatSquared(page[at], page[at + 1]) <= flatRadiusSquared)) {
                offer(slot, page[at]);
            }
        }
    }

    /** Has no branch that depends on an entry, so the block's cache lines are all fetched at once. */
    private long nearEntries(long[] page, int offset, long used) {
        long far = 0;
        int end = Long.SIZE - Long.numberOfLeadingZeros(used);
        for (int i = 0; i < end; i++) {
            double spare = flatRadiusSquared - flatSquared(page[offset + 2 * i], page[offset + 2 * i + 1]);
            far |= Double.doubleToRawLongBits(spare) >>> 63 << i;
        }
        return used & ~far;
    }

    private double flatSquared(long place, long details) {
        double metersPerStep = CellEntry.SPEED_STEP * aheadSeconds;
        double dx = ((double) Packed.lon(place) - lonE7) * metersPerLon + CellEntry.eastSteps(details) * metersPerStep;
        double dy = ((double) Packed.lat(place) - latE7) * Sphere.METERS_PER_E7
                + CellEntry.northSteps(details) * metersPerStep;
        return dx * dx + dy * dy;
    }

    private void scanPile(IntArrayList pile, long place) {
        for (int i = 0; i < pile.size() && radiusMeters >= 0; i++) {
            int slot = pile.getInt(i);
            if (matches(fleet.table.labels(slot)) && !offer(slot, place) && travelMeters == 0) {
                return;
            }
        }
    }

    private boolean matches(int labels) {
        return fleet.labels.set(labels).matches(filter);
    }
}
