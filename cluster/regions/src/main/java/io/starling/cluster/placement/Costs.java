package io.starling.cluster.placement;

import io.starling.cluster.wire.RegionReport;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * Works out from the reports what each box costs and how fast each host is.
 *
 * <p>Measured time shows queries as dear as they really are, but among idle threads it is mostly noise. So a cost is
 * the sum of its time and a little for its counts: the counts decide in a quiet cluster, and time in a busy one.
 */
final class Costs {
    /** A busy thread has so many boxes, so that its loss is shared out. More would only make more borders. */
    private static final double MOST_BOXES_PER_THREAD = 2;

    /** A box that takes less of a thread is easy for any twin to take over, so it is not worth dividing. */
    private static final double EASY_BUSY = 0.06;

    /**
     * The first map is drawn before the load shows. It has a box for each of a host's first threads, and up to so many
     * more: the fewer threads there are, the more of the load each will have.
     */
    static final double SPARE_BOXES = 32;

    private static final double MOST_SPARE_BOXES = 128;

    /** The counts of the whole fleet weigh as much as this share of each of the first threads. */
    private static final double COUNTED_BUSY = 0.04;

    static final double OBJECTS_PER_QUERY = 10;

    /** The time of fewer queries says little about that of the next. */
    private static final double QUERIES_TO_PRICE = 10_000;

    private static final double MEMORY_SECONDS = 3;
    private static final double LEAST_TOLERANCE = 0.2;
    private static final double NOISES_TOLERATED = 3;

    /** No step is worth it for less than this share of a thread. */
    private static final double TRIFLING_BUSY = 0.015;

    /** A host's speed shows only in times well above this share of a thread. */
    private static final double LEAST_ROWS_BUSY = 0.004;

    /** A host that counts as no slower keeps a spare copy, by which its recovery shows. */
    private static final double MOST_SLOWNESS = 4;

    private final Draft draft;
    private final Reserve reserve;
    private double objects;
    private double load;
    private double size;
    private double speed;
    private double busyPerQuery;
    private double usualBusy;
    private double hosts;
    private double threads;
    private double firstThreads;

    /** How far a host's time usually is from its recent mean, in fair levels. */
    private double noise;

    /** How many times longer rows take in a copy that has queries. */
    private double servingFactor = 1;

    Costs(Draft draft, Reserve reserve) {
        this.draft = draft;
        this.reserve = reserve;
    }

    void measure(double seconds) {
        double pull = 1 - Math.exp(-seconds / MEMORY_SECONDS);
        measureServing();
        draft.workers.forEach(worker -> measureSpeed(worker, pull));
        for (Tile tile : draft.tiles.values()) {
            measure(tile, pull, isTakingOver(tile));
        }
        reserve.review(seconds);
        speed = 0;
        hosts = 0;
        threads = 0;
        firstThreads = 0;
        for (Worker worker : draft.workers) {
            if (worker.works()) {
                speed += worker.speed();
                hosts += worker.host.capacity();
                threads += worker.capacity();
                firstThreads += worker.firstThreads();
            }
        }
        price();
        total();
        measureNoise(pull);
    }

    double objects() {
        return objects;
    }

    /** The level of every host if all were alike. */
    double fairLevel() {
        return Math.max(load, COUNTED_BUSY) / (speed > 0 ? speed : 1);
    }

    /** The load of each thread that the map is drawn for. */
    double fairLoad() {
        return fairLevel() * Math.max(1, threads) * boxesPerThread() / boxes();
    }

    /** How many the map should have. */
    double boxes() {
        double first = firstThreads + Math.min(firstThreads, SPARE_BOXES);
        // Many threads that are cold, or share their cores, seem busy. More boxes would only make them busier.
        double most = threads + Math.min((MOST_BOXES_PER_THREAD - 1) * threads, MOST_SPARE_BOXES);
        return Math.max(MOST_BOXES_PER_THREAD, Math.min(most, Math.max(first, size / EASY_BUSY)));
    }

    double boxSize() {
        return Math.max(size, COUNTED_BUSY / 2) / boxes();
    }

    double boxesPerThread() {
        return Math.min(MOST_BOXES_PER_THREAD, boxes() / Math.max(1, firstThreads));
    }

    double threadsPerHost() {
        return hosts > 0 ? threads / hosts : 1;
    }

    /** In fair levels, how far a host may be above the mean. It widens with the noise, and among idle hosts. */
    double tolerance() {
        return Math.max(LEAST_TOLERANCE, Math.max(NOISES_TOLERATED * noise, TRIFLING_BUSY / fairLevel()));
    }

    /** The time of the median host's threads in about the last second. */
    double usualBusy() {
        return usualBusy;
    }

    /** Whether queries of its place may still be in the boxes that it replaces. */
    private boolean isTakingOver(Tile tile) {
        if (tile.cost.timed) {
            return false;
        }
        for (Tile old : draft.bygone) {
            if (!old.retiring.isEmpty() && old.box.overlaps(tile.box)) {
                return true;
            }
        }
        return tile.redraws != null;
    }

    private void measureServing() {
        double active = LEAST_ROWS_BUSY;
        double standing = LEAST_ROWS_BUSY;
        for (Tile tile : draft.tiles.values()) {
            double with = meanRowsBusy(tile, Costs::hasQueries, RegionReport::getRowsBusy);
            double without = meanRowsBusy(tile, copy -> !hasQueries(copy), RegionReport::getRowsBusy);
            if (with > 0 && without > 0) {
                active += with;
                standing += without;
            }
        }
        servingFactor = Math.max(1, active / standing);
    }

    /** Twins apply the same rows, so their times for that compare the hosts, whatever the boxes hold. */
    private void measureSpeed(Worker worker, double pull) {
        double own = LEAST_ROWS_BUSY;
        double others = LEAST_ROWS_BUSY;
        for (Copy copy : worker.copies) {
            double twins = meanRowsBusy(copy.tile, twin -> !twin.equals(copy), this::standingBusy);
            if (copy.report != null && isTimed(copy) && twins > 0) {
                own += standingBusy(copy.report);
                others += twins;
            }
        }
        // One long wait for a core must not make a host slow, so this has a longer memory, and that of a logarithm.
        worker.beside *= Math.pow(own / others / worker.beside, pull / 2);
        worker.slowness = Math.max(1, Math.min(MOST_SLOWNESS, worker.beside / (1 + tolerance())));
    }

    private static boolean isTimed(Copy copy) {
        return copy.isReady() && !copy.builds() && copy.seconds > Lifecycle.NOTICE_SECONDS;
    }

    private static boolean hasQueries(Copy copy) {
        return copy.report != null && copy.report.getQueries() > 0;
    }

    /** What the region's rows would take as a spare. */
    private double standingBusy(RegionReport report) {
        return report.getRowsBusy() / (report.getQueries() > 0 ? servingFactor : 1);
    }

    /** At the usual speed. Returns -1 if no such copy has been timed. */
    private static double meanRowsBusy(Tile tile, Predicate<Copy> which, ToDoubleFunction<RegionReport> busy) {
        double sum = 0;
        int count = 0;
        for (Copy copy : tile.copies) {
            if (copy.report != null && copy.worker != null && isTimed(copy) && which.test(copy)) {
                sum += busy.applyAsDouble(copy.report) / copy.worker.slowness;
                count++;
            }
        }
        return count == 0 ? -1 : sum / count;
    }

    /** While some of a box's queries may be out of sight, its cost only rises. */
    private void measure(Tile tile, double pull, boolean takingOver) {
        tile.cost.timed &= tile.isServed();
        double objects = -1;
        double queries = 0;
        double guests = 0;
        double queriesBusy = 0;
        boolean partly = takingOver || !tile.isServed();
        for (List<Copy> copies : List.of(tile.copies, tile.retiring)) {
            for (Copy copy : copies) {
                RegionReport report = copy.report;
                if (report != null && copy.worker != null && copy.isReady()) {
                    objects = Math.max(objects, report.getObjects());
                    tile.cost.bytes = (double) report.getBytes();
                    queries += report.getQueries() - report.getGuestQueries();
                    guests += report.getGuestQueries();
                    queriesBusy += (report.getBusy() - report.getRowsBusy()) / copy.worker.slowness;
                } else if (report != null && report.hasExpectedObjects() && !copy.isLost()) {
                    objects = Math.max(objects, report.getExpectedObjects());
                }
                partly |= copy.serves() && !copy.isReady();
            }
        }
        if (objects < 0) {
            return;
        }
        Cost cost = tile.cost;
        double fall = partly ? 0 : pull;
        cost.known = true;
        cost.objects = objects;
        // Counts have no noise, so a crowd that gathers is known to be dear before its time shows that.
        cost.queriesBusy += cost.timed ? busyPerQuery * Math.max(0, queries - cost.queries) : 0;
        cost.burst = queriesBusy;
        cost.queries = follow(cost.queries, queries, 1, fall);
        cost.guests = follow(cost.guests, guests, 1, fall);
        double rowsBusy = meanRowsBusy(tile, copy -> true, this::standingBusy);
        if (rowsBusy >= 0) {
            double rise = cost.timed ? pull : 1;
            cost.rowsBusy = follow(cost.rowsBusy, rowsBusy, rise, partly ? 0 : rise);
            cost.queriesBusy = follow(cost.queriesBusy, Math.max(0, queriesBusy), rise, partly ? 0 : rise);
            cost.timed |= !partly;
        }
    }

    private static double follow(double value, double latest, double rise, double fall) {
        return value + (latest > value ? rise : fall) * (latest - value);
    }

    /** A box that nobody has reported on is taken for an average one. */
    private void price() {
        Cost sum = new Cost();
        int known = 0;
        for (Tile tile : draft.tiles.values()) {
            if (tile.cost.known) {
                sum.add(tile.cost, 1, 1);
                known++;
            }
        }
        Cost average = new Cost();
        average.add(sum, 1.0 / Math.max(1, known), 1.0 / Math.max(1, known));
        busyPerQuery = sum.queriesBusy / (sum.queries + QUERIES_TO_PRICE);
        objects = average.objects * draft.tiles.size();
        double counted = (2 * (average.objects + 1) + OBJECTS_PER_QUERY * average.queries) * draft.tiles.size();
        double perObject = COUNTED_BUSY * Math.max(1, firstThreads) / counted;
        for (Tile tile : draft.tiles.values()) {
            Cost cost = tile.cost;
            Cost from = cost.known ? cost : average;
            cost.ofObjects = from.rowsBusy + perObject * (from.objects + 1);
            cost.ofServing = (servingFactor - 1) * from.rowsBusy;
            cost.ofQueries = from.queriesBusy + perObject * OBJECTS_PER_QUERY * from.queries;
            tile.reweigh();
        }
    }

    private void total() {
        double timedSize = 0;
        int timed = 0;
        load = 0;
        size = 0;
        for (Tile tile : draft.tiles.values()) {
            Cost cost = tile.cost;
            size += cost.size();
            timedSize += cost.timed ? cost.size() : 0;
            timed += cost.timed ? 1 : 0;
            for (Copy copy : tile.copies) {
                load += copy.load;
            }
        }
        // Boxes that are still loading may have grown unseen, and the others must not look large beside them.
        size = Math.max(size, timedSize / Math.max(1, timed) * draft.tiles.size());
    }

    /** Takes medians over the hosts, so that trouble at a few counts for nothing. */
    private void measureNoise(double pull) {
        DoubleArrayList latest = new DoubleArrayList();
        DoubleArrayList gaps = new DoubleArrayList();
        for (Worker worker : draft.workers) {
            double busy = 0;
            for (Copy copy : worker.copies) {
                busy += copy.report != null && copy.isReady() ? copy.report.getBusy() : 0;
            }
            busy /= worker.host.threads();
            if (worker.works()) {
                latest.add(busy);
                gaps.add(Math.abs(busy - worker.busy));
            }
            worker.busy += pull * (busy - worker.busy);
        }
        usualBusy = median(latest);
        noise += pull * (median(gaps) / fairLevel() - noise);
    }

    private static double median(DoubleArrayList values) {
        values.unstableSort(null);
        return values.isEmpty() ? 0 : values.getDouble((values.size() - 1) / 2);
    }
}
