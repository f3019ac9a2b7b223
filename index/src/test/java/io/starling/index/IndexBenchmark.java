package io.starling.index;

import io.starling.api.v1.Query;
import io.starling.index.BenchRegion.Part;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import io.starling.model.geo.Footprint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;

/**
 * Times the index alone: one thread drives all the regions of a city, with a snapshot every 10 ms of simulated time.
 * Arguments: scenario (rush, stadium, awkward, ahead, abroad, picky, roads or combs), scale, measured seconds, seed. See {@code docs/index.md}.
 */
public final class IndexBenchmark {
    private static final int TICKS_PER_SECOND = 100;
    private static final int TICKS_PER_REPORT = 2 * TICKS_PER_SECOND;
    private static final long TICK_MICROS = 1_000_000 / TICKS_PER_SECOND;
    private static final int OBJECTS_PER_REGION = 90_000;
    private static final int WARM_UP_SECONDS = 4;
    private static final int STADIUM_RIDERS = 20_000;

    private final double scale;
    private final BenchCity city;
    private final SplittableRandom random;
    private final List<BenchRegion> regions = new ArrayList<>();
    private final BenchRegion[] regionOf;
    private final List<List<Part>> riders = new ArrayList<>();
    private ObjectState report = new ObjectState();
    private long snapshot = 1_000 * TICK_MICROS;

    private IndexBenchmark(String scenario, double scale, long seed) {
        this.scale = scale;
        city = new BenchCity(scenario, scale, seed);
        random = new SplittableRandom(seed + 1);
        regionOf = new BenchRegion[city.objects];
    }

    public static void main(String[] args) {
        IndexBenchmark benchmark = new IndexBenchmark(args[0], Double.parseDouble(args[1]), Long.parseLong(args[3]));
        int seconds = Integer.parseInt(args[2]);
        benchmark.prepare();
        benchmark.play(seconds * TICKS_PER_SECOND);
        benchmark.print(seconds);
    }

    private void prepare() {
        long[] places = new long[city.objects];
        for (int object = 0; object < places.length; object++) {
            city.report(object, snapshot, report);
            places[object] = Packed.of(report.lonE7, report.latE7);
        }
        divide(Box.GLOBE, places, (int) Math.ceil((double) city.objects / OBJECTS_PER_REGION), true);
        load();
        System.out.printf(
                "%d regions loaded in %.2f s%n", regions.size(), total(each -> each.putNanos + each.settleNanos) / 1e9);
        play(WARM_UP_SECONDS * TICKS_PER_SECOND);
        regions.forEach(BenchRegion::resetCounts);
    }

    private void print(int seconds) {
        double putCores = total(each -> each.putNanos) / 1e9 / seconds;
        double settleCores = total(each -> each.settleNanos) / 1e9 / seconds;
        System.gc();
        System.out.printf(
                "%.2f cores (objects %.2f, queries %.2f), %.0f ns an update, longest step %.1f ms, %d parts, %.0f changes/s, %.0f MB/s, heap with the generator %d MB%n",
                putCores + settleCores,
                putCores,
                settleCores,
                (putCores + settleCores) * 2e9 / city.objects,
                (double) regions.stream()
                                .mapToLong(each -> each.longestNanos)
                                .max()
                                .orElseThrow()
                        / 1e6,
                (long) total(each -> each.index.queries()),
                total(each -> each.changes) / seconds,
                total(each -> each.bytes) / 1e6 / seconds,
                (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 20);
    }

    /** Cuts the box into regions with equal numbers of objects. */
    private void divide(Box box, long[] places, int count, boolean byLon) {
        if (count == 1) {
            regions.add(new BenchRegion(box));
            return;
        }
        int[] sorted = Arrays.stream(places)
                .mapToInt(place -> byLon ? Packed.lon(place) : Packed.lat(place))
                .sorted()
                .toArray();
        int line = sorted[(int) ((long) sorted.length * (count / 2) / count)];
        Box low = new Box(box.west(), box.south(), byLon ? line - 1 : box.east(), byLon ? box.north() : line - 1);
        Box high = new Box(byLon ? line : box.west(), byLon ? box.south() : line, box.east(), box.north());
        divide(low, within(low, places), count / 2, !byLon);
        divide(high, within(high, places), count - count / 2, !byLon);
    }

    private static long[] within(Box box, long[] places) {
        return Arrays.stream(places)
                .filter(place -> box.contains(Packed.lon(place), Packed.lat(place)))
                .toArray();
    }

    private void load() {
        for (int object = 0; object < city.objects; object++) {
            move(object);
        }
        for (int i = 0; i < 240_000 * scale + (city.is("stadium") ? STADIUM_RIDERS : 0); i++) {
            riders.add(watchRider(i));
        }
        for (int i = 0; i < 60_000 * scale; i++) {
            watch(city.smallArea(), 0);
        }
        for (int i = 0; city.is("awkward") && i < 10; i++) {
            watch(city.largeArea(), 0);
        }
        for (int i = 0; city.is("roads") && i < 1_000 * scale; i++) {
            watch(city.corridor(), 0);
        }
        for (int i = 0; city.is("combs") && i < 10; i++) {
            watch(city.comb(), 0);
        }
        for (BenchRegion region : regions) {
            do {
                region.settle(snapshot);
            } while (region.index.gathering());
        }
    }

    private void play(int ticks) {
        for (int tick = 0; tick < ticks; tick++) {
            snapshot += TICK_MICROS;
            // A stride that is prime to the fleet's size keeps the order of reports unrelated to that of slots.
            for (long turn = snapshot / TICK_MICROS % TICKS_PER_REPORT; turn < city.objects; turn += TICKS_PER_REPORT) {
                move((int) (turn * 1_000_003 % city.objects));
            }
            for (int i = 0; i < riders.size() * 35.0 / 240 / TICKS_PER_SECOND; i++) {
                int rider = random.nextInt(riders.size());
                riders.set(rider, watchRider(rider)).forEach(Part::end);
            }
            for (int i = 0; i < 5_000 * scale / TICKS_PER_SECOND; i++) {
                watchNearest(city.nearest(20, false)).forEach(Part::end);
            }
            regions.forEach(region -> region.settle(snapshot));
        }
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
            report.idBytes = city.id(object);
        }
        report.idLength = known ? 0 : report.idBytes.length;
        var labels = city.labels(object, snapshot);
        report.labels =
                known && labels.equals(city.labels(object, snapshot - TICKS_PER_REPORT * TICK_MICROS)) ? null : labels;
        report = region.put(report);
    }

    private List<Part> watchRider(int rider) {
        return watchNearest(city.nearest(5, rider >= 240_000 * scale));
    }

    /** Reaches far enough for the sparsest part of the city, where a gateway would go by the last result. */
    private List<Part> watchNearest(Query query) {
        double reachMeters = switch (String.join(" ", query.getFilter().getAllList())) {
            case "free" -> 100 * Math.sqrt(query.getNearest().getK());
            case "rare", "free busy" -> 10_000;
            default -> Double.POSITIVE_INFINITY;
        };
        return watch(query, query.getNearest().getLat() < 30 ? Double.POSITIVE_INFINITY : reachMeters);
    }

    private List<Part> watch(Query query, double reachMeters) {
        Footprint footprint = Footprint.of(query);
        return regions.stream()
                .filter(region -> footprint.touches(region.box, reachMeters))
                .map(region -> region.watch(query, reachMeters))
                .toList();
    }

    private double total(ToLongFunction<BenchRegion> count) {
        return (double) regions.stream().mapToLong(count).sum();
    }
}
