package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import io.starling.api.rows.Columns;
import io.starling.api.rows.Sheet;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Write;
import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.feed.ShardWatcher.Contents;
import io.starling.cluster.rows.RowWriter;
import io.starling.model.WriteFields;
import io.starling.model.WriteRules;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times packing and applying at the full load: 64 tables of 62,500 ids, and a cut of 8 ms from five writers. The
 * caches are emptied before each cut, as a node's other threads would. Run by hand, with the names of some fleets.
 * Reports have handles, unless the property {@code ids} is true. Their seqs have gaps, as a clock's do, unless {@code counters} is.
 */
final class TableBenchmark {
    private static final int TABLES = 64;
    private static final int IDS = 62_500;
    private static final int WRITERS = 5;
    private static final int ENTRY_ROWS = 50;
    private static final int CUT_ROWS = TABLES * WRITERS * ENTRY_ROWS;
    private static final int CUTS = 400;
    private static final boolean HANDLES = !Boolean.getBoolean("ids");

    private static final boolean COUNTERS = Boolean.getBoolean("counters");

    private static final Map<String, Fleet> FLEETS = new TreeMap<>(Map.of(
            "rush",
            new Fleet(36, 1, 100, true, false),
            "no-tags",
            new Fleet(36, 1, 0, true, false),
            "half-tags",
            new Fleet(36, 1, 50, true, false),
            "no-speed",
            new Fleet(36, 1, 0, false, false),
            "long-ids",
            new Fleet(64, 1, 0, true, false),
            "few-sets",
            new Fleet(64, 1, 100, true, false),
            "many-sets",
            new Fleet(64, 5_000, 100, true, false),
            "own-sets",
            new Fleet(64, IDS, 100, true, false),
            "claims",
            new Fleet(36, 1, 0, true, true)));

    /** Ids have 20 bytes or more. Each of the families has 1 to 8 tags, and one report in 100 changes one of them. */
    private record Fleet(int longestId, int families, int taggedPercent, boolean speeds, boolean claims) {}

    private final Fleet fleet;
    private final SplittableRandom random = new SplittableRandom(1);
    private final boolean[][] free = new boolean[TABLES][IDS];
    private final int[][] counters = new int[TABLES][IDS];
    private final RowWriter writer = new RowWriter();
    private final Sheet sheet = new Sheet();
    private final byte[] request = new byte[1 << 20];
    private final WriteFields fields = new WriteFields();
    private final Applier applier = new Applier(new Changes());
    private final List<Table> tables =
            IntStream.range(0, TABLES).mapToObj(i -> new Table(i, i)).toList();
    private final long[] otherWork = new long[6 << 20];
    private long snapshot = 1_800_000_000_000_000L;
    private long seq;
    private long packNanos;
    private long applyGarbage;

    private TableBenchmark(Fleet fleet) {
        this.fleet = fleet;
    }

    public static void main(String[] args) {
        for (String name : args.length > 0 ? List.of(args) : FLEETS.keySet()) {
            System.out.println(name + ": " + new TableBenchmark(FLEETS.get(name)).run());
        }
    }

    private String run() {
        long heapBefore = heapBytes();
        // Each id reports twice, since its first report without tags takes a way of its own.
        for (int row = 0; row < 2 * IDS; row += ENTRY_ROWS) {
            int first = row % IDS;
            for (int shard = 0; shard < TABLES; shard++) {
                List<ByteString> entry = List.of(pack(shard, IntStream.range(first, first + ENTRY_ROWS)));
                applier.apply(tables.get(shard), new TestEntries(entry, 0), snapshot);
            }
        }
        long heap = heapBytes() - heapBefore;

        long[] pack = new long[CUTS];
        long[] apply = new long[CUTS];
        for (int cut = 0; cut < CUTS; cut++) {
            packNanos = 0;
            apply[cut] = timeCut();
            pack[cut] = packNanos;
        }

        Arrays.sort(pack);
        Arrays.sort(apply);
        return "pack %d, apply %d ns a row (quartiles %d and %d); %d bytes an id; garbage %d bytes a row"
                .formatted(
                        pack[CUTS / 2] / CUT_ROWS,
                        apply[CUTS / 2] / CUT_ROWS,
                        apply[CUTS / 4] / CUT_ROWS,
                        apply[CUTS * 3 / 4] / CUT_ROWS,
                        heap / TABLES / IDS,
                        applyGarbage / CUT_ROWS);
    }

    private long timeCut() {
        snapshot += 8_000;
        List<TestEntries> steps = new ArrayList<>();
        for (int shard = 0; shard < TABLES; shard++) {
            int own = shard;
            steps.add(new TestEntries(
                    Stream.generate(() -> pack(own, random.ints(ENTRY_ROWS, 0, IDS)))
                            .limit(WRITERS)
                            .toList(),
                    0));
        }
        for (int i = 0; i < otherWork.length; i += 8) {
            otherWork[i]++;
        }
        var thread = ManagementFactory.getPlatformMXBean(com.sun.management.ThreadMXBean.class);
        long allocated = thread.getCurrentThreadAllocatedBytes();
        long start = thread.getCurrentThreadCpuTime();
        for (int shard = 0; shard < TABLES; shard++) {
            applier.apply(tables.get(shard), steps.get(shard), snapshot);
        }
        applyGarbage = thread.getCurrentThreadAllocatedBytes() - allocated;
        return thread.getCurrentThreadCpuTime() - start;
    }

    private ByteString pack(int shard, IntStream ids) {
        int[] slots = ids.toArray();
        byte[][] writes = IntStream.of(slots)
                .mapToObj(id -> update(shard, id).toByteArray())
                .toArray(byte[][]::new);
        for (int i = 0, at = 0; i < writes.length; at += writes[i++].length) {
            System.arraycopy(writes[i], 0, request, at, writes[i].length);
        }
        long start = System.nanoTime();
        sheet.clear();
        for (int i = 0, at = 0; i < writes.length; at += writes[i++].length) {
            WriteRules.check(fields.read(request, at, at + writes[i].length));
            writer.set(sheet, sheet.add(), fields);
            if (HANDLES && !fleet.claims && seq > TABLES * IDS) {
                sheet.set(Columns.HANDLE, i, slots[i]);
            }
        }
        ByteString entry = TestEntries.encode(sheet, 1);
        packNanos += System.nanoTime() - start;
        return entry;
    }

    private Write update(int shard, int id) {
        String name = "vehicle-of-a-" + (1_000_000 + id) + "x".repeat(id % (fleet.longestId - 19));
        if (fleet.claims && seq >= 2 * TABLES * IDS) {
            var mark = Mark.newBuilder().setKey("ride-" + ++seq);
            if (random.nextBoolean()) {
                mark.addAdd("claimed").getConditionBuilder().addAll("busy").addNone("claimed");
            } else {
                mark.addDrop("claimed");
            }
            return Write.newBuilder()
                    .setOp(Write.Op.MARK)
                    .setId(name)
                    .setMark(mark)
                    .build();
        }
        seq++;
        var write = Write.newBuilder()
                .setId(name)
                .setSeq(COUNTERS ? ++counters[shard][id] : seq)
                .setTtlSeconds(30);
        write.setLon(13.4 + random.nextDouble(1e-4)).setLat(52.5 + random.nextDouble(1e-4));
        if (fleet.speeds) {
            write.setSpeed(random.nextInt(30)).setHeading(random.nextInt(360));
        }
        boolean changes = random.nextInt(100) == 0;
        free[shard][id] ^= changes;
        if (changes || random.nextInt(100) < fleet.taggedPercent || seq <= TABLES * IDS) {
            var tags = write.getTagsBuilder().addValues(free[shard][id] ? "free" : "busy");
            int family = id % fleet.families;
            for (int tag = fleet.families == 1 ? 0 : 1 + family % 7; tag > 0; tag--) {
                tags.addValues(tag == 1 ? "fleet:" + family : "kind-" + tag + ":" + family % (3 * tag));
            }
        }
        return write.build();
    }

    private static long heapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    /** Notes each change in a ring, as the feeds do. */
    private static final class Changes implements ShardWatcher {
        private final int[] ring = new int[3 << 22];
        private int at;

        @Override
        public void placed(int key, boolean labelsChanged, boolean wasPresent, int oldLonE7, int oldLatE7) {
            ring[at] = key << 2 | (labelsChanged ? 2 : 0) | (wasPresent ? 1 : 0);
            ring[at + 1] = oldLonE7;
            ring[at + 2] = oldLatE7;
            at = at + 3 == ring.length ? 0 : at + 3;
        }

        @Override
        public void removed(int key, int oldLonE7, int oldLatE7) {}

        @Override
        public void opened(int shard, Contents contents, long snapshot) {}

        @Override
        public void closed(int shard) {}

        @Override
        public void reached(int shard, long snapshot) {}

        @Override
        public void flush() {}
    }
}
