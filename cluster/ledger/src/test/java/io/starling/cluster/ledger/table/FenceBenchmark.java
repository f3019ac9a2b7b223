package io.starling.cluster.ledger.table;

import io.starling.api.v1.Fence;
import io.starling.api.v1.Ring;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Level;
import io.starling.cluster.ledger.catalog.Catalog;
import io.starling.cluster.rows.GrowthLimit;
import io.starling.cluster.wire.CommonRow;
import io.starling.cluster.wire.EventRecord;
import io.starling.cluster.wire.Step;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Times one node's steps at the full load: 38 tables of 62,500 objects that drive through a city of 60 km. The caches are
 * emptied before each step. Run by hand, with the number of fences, and the share of them that have {@code cross}.
 */
final class FenceBenchmark {
    private static final int TABLES = 38;
    private static final int IDS = 62_500;
    private static final int ROWS = 250;
    private static final int PUTS = 128;
    private static final int STEPS = 500;
    private static final double CITY_METERS = 60_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Catalog catalog = new Catalog();
    private final Applier applier = new Applier(null);
    private final List<Table> tables =
            IntStream.range(0, TABLES).mapToObj(i -> new Table(i, i)).toList();
    private final long[] otherWork = new long[6 << 20];
    private long snapshot = 1_800_000_000_000_000L;
    private long step;
    private long eventBytes;

    private FenceBenchmark() {}

    public static void main(String[] args) {
        new FenceBenchmark().run(Integer.parseInt(args[0]), Double.parseDouble(args[1]));
    }

    private void run(int fences, double crossed) {
        while (step < IDS / ROWS) {
            timeStep(0, 0);
        }
        long heapBefore = heapBytes();
        var putNanos = new LongArrayList(new long[] {0});
        for (int put = 0; put < fences || tables.get(0).fences.chores() > 0; put += PUTS) {
            putNanos.add(timeStep(Math.min(PUTS, fences - put), crossed));
        }
        putNanos.sort(null);
        long heap = heapBytes() - heapBefore;
        eventBytes = 0;
        long[] nanos = LongStream.generate(() -> timeStep(0, 0) / TABLES / ROWS)
                .limit(STEPS)
                .sorted()
                .toArray();
        System.out.printf(
                "%d ns a row (quartiles %d and %d), %.1f bytes of events a row, %d visits, %d MB more heap; %d ns a row during the puts%n",
                nanos[STEPS / 2],
                nanos[STEPS / 4],
                nanos[STEPS * 3 / 4],
                (double) eventBytes / STEPS / TABLES / ROWS,
                tables.stream().mapToInt(table -> table.fences.visitCount()).sum(),
                heap >> 20,
                putNanos.getLong(putNanos.size() / 2) / TABLES / ROWS);
    }

    private long timeStep(int puts, double crossed) {
        List<Entries> entries =
                IntStream.range(0, TABLES).mapToObj(this::reports).toList();
        List<CommonRow> rows =
                IntStream.range(0, puts).mapToObj(i -> fence(crossed)).toList();
        Step next = Step.newBuilder()
                .setLevel(Level.ofThisRelease())
                .setNumber(++step)
                .setSnapshot(snapshot + 8_000)
                .build();
        for (int i = 0; i < otherWork.length; i += 8) {
            otherWork[i]++;
        }
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        catalog.begin(next);
        rows.forEach(row -> catalog.apply(row, GrowthLimit.ANY));
        for (Table table : tables) {
            table.fences.use(catalog);
            table.onStep(snapshot, next);
            table.fences.beforeRows(step, puts > 0, OptionalInt.empty());
            applier.apply(table, entries.get(table.shard), next.getSnapshot());
            EventRecord events = table.fences.afterRows();
            eventBytes += events == null ? 0 : events.getSerializedSize();
        }
        snapshot = next.getSnapshot();
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
    }

    /** Each object drives straight on, 15 m for each report. */
    private Entries reports(int shard) {
        List<Write> writes = new ArrayList<>();
        for (long row = step * ROWS; row < (step + 1) * ROWS; row++) {
            long lap = row / IDS;
            long id = lap == 0 ? row : row * 7919 % IDS;
            var own = new SplittableRandom(id * TABLES + shard);
            double heading = own.nextDouble(2 * Math.PI);
            writes.add(Write.newBuilder()
                    .setId("vehicle-of-the-fleet-" + (1_000_000 + id))
                    .setSeq(lap)
                    .setTtlSeconds(30)
                    .setSpeed(7.5)
                    .setLon(lon(own.nextDouble(CITY_METERS) + 15.0 * lap * Math.sin(heading)))
                    .setLat(lat(own.nextDouble(CITY_METERS) + 15.0 * lap * Math.cos(heading)))
                    .build());
        }
        return new TestEntries(List.of(TestTable.pack(writes)), 0);
    }

    /** Half are circles. One in a thousand is 1 to 5 km across, and the others 20 to 120 m. */
    private CommonRow fence(double crossed) {
        var fence = Fence.newBuilder()
                .setName("fence-" + random.nextLong(1L << 40))
                .setVersion(1)
                .setChannel("all");
        double x = random.nextDouble(CITY_METERS);
        double y = random.nextDouble(CITY_METERS);
        double radius = random.nextInt(1000) == 0 ? random.nextDouble(500, 2500) : random.nextDouble(10, 60);
        if (random.nextBoolean()) {
            fence.getCircleBuilder().setLon(lon(x)).setLat(lat(y)).setMeters(radius);
        } else {
            Ring.Builder ring = fence.getWithinBuilder().addPolygonsBuilder().addRingsBuilder();
            int corners = 4 + (int) radius / 8;
            for (int corner = 0; corner <= corners; corner++) {
                double angle = 2 * Math.PI * (corner % corners) / corners;
                ring.addLonLat(lon(x + radius * Math.cos(angle))).addLonLat(lat(y + radius * Math.sin(angle)));
            }
        }
        return CommonRow.newBuilder()
                .setPut(fence.setCross(random.nextDouble() < crossed))
                .build();
    }

    private static double lon(double meters) {
        return 13 + meters / 67_700;
    }

    private static double lat(double meters) {
        return 52.2 + meters / 111_200;
    }

    private static long heapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
