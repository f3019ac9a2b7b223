package io.starling.index.benchmark;

import io.starling.api.v1.Query;
import io.starling.index.benchmark.BenchLoad.Askers;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Times the index alone: one thread drives all the regions of a load, with a snapshot every 20 ms of simulated time.
 * Arguments: a scenario of {@link BenchLoad}, the scale, the measured seconds and the seed. See {@code docs/index.md}.
 */
public final class IndexBenchmark {
    private static final int TICKS_PER_SECOND = 50;
    private static final int TICKS_PER_REPORT = 2 * TICKS_PER_SECOND;
    private static final long TICK_MICROS = 1_000_000 / TICKS_PER_SECOND;
    private static final int OBJECTS_PER_REGION = 90_000;
    private static final int WARM_UP_SECONDS = 4;
    private static final int TICKS_TO_TAKE_OVER = 15;

    private final double scale;
    private final BenchLoad load;
    private final BenchCity city;
    private final BenchQueries queries;
    private final List<BenchRegion> regions = new ArrayList<>();
    private final BenchRegion[] regionOf;
    private final BitSet free = new BitSet();
    private final List<List<BenchWatch>> watchesByKind = new ArrayList<>();
    private final List<BenchWatch> widening = new ArrayList<>();
    private ObjectState report = new ObjectState();
    private long snapshot = 1_799_000_000_000_000L;

    IndexBenchmark(BenchLoad load, double scale, long seed) {
        this.scale = scale;
        this.load = load;
        city = new BenchCity(load, scale, seed);
        queries = new BenchQueries(load, city);
        regionOf = new BenchRegion[city.objects];
    }

    public static void main(String[] args) {
        long seed = Long.parseLong(args[3]);
        BenchLoad load = BenchLoad.of(args[0], seed);
        if (args[0].equals("mixed")) {
            System.out.println(load);
        }
        IndexBenchmark benchmark = new IndexBenchmark(load, Double.parseDouble(args[1]), seed);
        int seconds = Integer.parseInt(args[2]);
        benchmark.loadObjects();
        benchmark.startQueries();
        benchmark.play(WARM_UP_SECONDS * TICKS_PER_SECOND);
        benchmark.regions.forEach(BenchRegion::resetCounts);
        benchmark.play(seconds * TICKS_PER_SECOND);
        benchmark.print(seconds);
        benchmark.takeOver();
    }

    private void loadObjects() {
        int[][] places = new int[city.objects][];
        for (int object = 0; object < places.length; object++) {
            city.report(object, snapshot, report);
            places[object] = new int[] {report.lonE7, report.latE7};
        }
        divide(Box.GLOBE, places, (int) Math.ceil((double) city.objects / OBJECTS_PER_REGION), 0);
        for (int object = 0; object < city.objects; object++) {
            move(object);
        }
        settle();
    }

    private void startQueries() {
        for (Askers kind : load.askers) {
            List<BenchWatch> watches = new ArrayList<>();
            for (int i = 0; i < kind.count * (kind.unscaled ? 1 : scale); i++) {
                watches.add(new BenchWatch(kind, queries.draw(kind)));
                start(watches.get(i), watches.get(i).query);
            }
            watchesByKind.add(watches);
        }
        while (!widening.isEmpty()) {
            settle();
        }
    }

    private void play(int ticks) {
        for (int tick = 0; tick < ticks; tick++) {
            report();
            watchesByKind.forEach(this::moveSome);
            for (int i = 0; i < 5_000 * scale / TICKS_PER_SECOND && !load.askers.isEmpty(); i++) {
                askOnce();
            }
            settle();
        }
    }

    private void report() {
        snapshot += TICK_MICROS;
        // A stride that is prime to the fleet's size keeps the order of reports unrelated to that of slots.
        for (long turn = snapshot / TICK_MICROS % TICKS_PER_REPORT; turn < city.objects; turn += TICKS_PER_REPORT) {
            move((int) (turn * 1_000_003 % city.objects));
        }
    }

    /** One in seven is a new query. */
    private void moveSome(List<BenchWatch> watches) {
        double due = watches.size() * watches.get(0).kind.movingPerSecond / TICKS_PER_SECOND;
        for (int i = (int) (due + city.random.nextDouble()); i > 0; i--) {
            BenchWatch watch = watches.get(city.random.nextInt(watches.size()));
            if (watch.query.hasNearest() && city.random.nextInt(7) > 0) {
                start(watch, queries.moved(watch.query, watch.kind));
            } else {
                watch.end();
                start(watch, queries.draw(watch.kind));
            }
        }
    }

    private void askOnce() {
        List<Askers> nearest = load.askers.stream()
                .filter(kind -> kind.shape == BenchLoad.Shape.NEAREST)
                .toList();
        int draw = city.random.nextInt(
                nearest.stream().mapToInt(kind -> kind.count).sum());
        int index = 0;
        for (; draw >= nearest.get(index).count; index++) {
            draw -= nearest.get(index).count;
        }
        Query.Builder query = queries.draw(nearest.get(index)).toBuilder();
        query.getNearestBuilder().setK(20);
        BenchWatch watch = new BenchWatch(nearest.get(index), query.build());
        watch.start(watch.query, regions);
        watch.end();
    }

    /** Ends every query, lets the regions stand by until they drop their grids, and starts all again as after a failure. */
    private void takeOver() {
        watchesByKind.forEach(watches -> watches.forEach(BenchWatch::end));
        widening.clear();
        settle();
        snapshot += 6_000_000;
        settle();
        regions.forEach(region -> region.startFrom = snapshot);
        for (int tick = 0; tick < TICKS_TO_TAKE_OVER; tick++) {
            report();
            settle();
        }
        regions.forEach(BenchRegion::resetCounts);
        watchesByKind.forEach(watches -> watches.forEach(watch -> start(watch, watch.query)));
        while (!widening.isEmpty()) {
            settle();
        }
        System.out.printf(
                "Taking over: %.1f us a part, longest step %.1f ms%n",
                total(each -> each.settleNanos) / 1e3 / total(each -> each.starts), longestMillis());
    }

    private void start(BenchWatch watch, Query query) {
        watch.start(query, regions);
        widening.add(watch);
    }

    private void settle() {
        regions.forEach(region -> region.settle(snapshot));
        widening.removeIf(watch -> !watch.widen(regions));
    }

    private void print(int seconds) {
        double putCores = total(each -> each.putNanos) / 1e9 / seconds;
        double settleCores = total(each -> each.settleNanos) / 1e9 / seconds;
        System.gc();
        System.out.printf(
                "%.0f ns an update (%.2f cores: objects %.2f, queries %.2f), longest step %.1f ms, %.0f parts, %.0f starts/s, %.0f changes/s, %.0f MB/s, heap with the generator %d MB%n",
                (putCores + settleCores) * 2e9 / city.objects,
                putCores + settleCores,
                putCores,
                settleCores,
                longestMillis(),
                total(each -> each.index.queries()),
                total(each -> each.starts) / seconds,
                total(each -> each.changes) / seconds,
                total(each -> each.bytes) / 1e6 / seconds,
                (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 20);
    }

    /** Cuts the box into regions with about equal numbers of objects, by longitude and latitude in turn. */
    private void divide(Box box, int[][] places, int count, int axis) {
        if (count == 1) {
            regions.add(new BenchRegion(box));
            return;
        }
        int[] sorted =
                Arrays.stream(places).mapToInt(place -> place[axis]).sorted().toArray();
        int line = sorted[(int) ((long) sorted.length * (count / 2) / count)];
        boolean byLon = axis == 0;
        Box low = new Box(box.west(), box.south(), byLon ? line - 1 : box.east(), byLon ? box.north() : line - 1);
        Box high = new Box(byLon ? line : box.west(), byLon ? box.south() : line, box.east(), box.north());
        divide(low, within(low, places), count / 2, 1 - axis);
        divide(high, within(high, places), count - count / 2, 1 - axis);
    }

    private static int[][] within(Box box, int[][] places) {
        return Arrays.stream(places)
                .filter(place -> box.contains(place[0], place[1]))
                .toArray(int[][]::new);
    }

    private void move(int object) {
        city.report(object, snapshot, report);
        BenchRegion region = regionOf[object];
        boolean known = region != null && region.box.contains(report.lonE7, report.latE7);
        if (!known) {
            if (region != null) {
                region.remove(object);
            }
            region = regions.stream()
                    .filter(each -> each.box.contains(report.lonE7, report.latE7))
                    .findAny()
                    .orElseThrow();
            regionOf[object] = region;
            report.idBytes = BenchCity.id(object);
        }
        report.idLength = known ? 0 : report.idBytes.length;
        boolean isFree = city.isFree(object, snapshot);
        report.labels = known && isFree == free.get(object) ? null : city.labels(object, isFree);
        free.set(object, isFree);
        report = region.put(report);
    }

    private double longestMillis() {
        return (double) regions.stream()
                        .mapToLong(each -> each.longestNanos)
                        .max()
                        .orElseThrow()
                / 1e6;
    }

    private double total(ToLongFunction<BenchRegion> count) {
        return (double) regions.stream().mapToLong(count).sum();
    }
}
