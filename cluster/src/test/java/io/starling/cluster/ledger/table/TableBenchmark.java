package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Tags;
import io.starling.api.v1.Write;
import io.starling.cluster.ledger.rows.RowWriter;
import io.starling.model.WriteRules;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Times packing, applying and copying on one node's share of the full load: 38 tables of 62,500 ids. Run by hand. */
final class TableBenchmark {
    private static final int TABLES = 38;
    private static final int IDS = 62_500;
    private static final int ENTRY_ROWS = 25;
    private static final int STEP_ENTRIES = 16;
    private static final int ENTRIES = 40_000;

    private TableBenchmark() {}

    public static void main(String[] args) {
        var random = new SplittableRandom(1);
        var applier = new Applier(null);
        List<Table> tables =
                IntStream.range(0, TABLES).mapToObj(i -> new Table(i, i)).toList();
        for (Table table : tables) {
            applier.apply(
                    table,
                    List.of(pack(IntStream.range(0, IDS)
                            .mapToObj(id -> update(id, 0))
                            .toList())),
                    1,
                    exceptions -> {});
        }
        int seq = 0;
        for (int round = 0; round < 6; round++) {
            List<ByteString> entries = new ArrayList<>();
            long packNanos = 0;
            for (int i = 0; i < ENTRIES; i++) {
                int next = ++seq;
                List<Write> writes = random.ints(ENTRY_ROWS, 0, IDS)
                        .mapToObj(id -> update(id, next))
                        .toList();
                long before = System.nanoTime();
                entries.add(pack(writes));
                packNanos += System.nanoTime() - before;
            }
            long start = cpuNanos();
            for (int i = 0; i < ENTRIES; i += STEP_ENTRIES) {
                applier.apply(
                        tables.get(i / STEP_ENTRIES % TABLES),
                        entries.subList(i, i + STEP_ENTRIES),
                        seq,
                        exceptions -> {});
            }
            long applied = cpuNanos();
            int slots = tables.stream().mapToInt(table -> table.image().slots()).sum();
            System.out.printf(
                    "pack %d ns and %d bytes a row, apply %d ns a row, image %d us a table of %d ids%n",
                    packNanos / (ENTRIES * ENTRY_ROWS),
                    entries.get(0).size() / ENTRY_ROWS,
                    (applied - start) / (ENTRIES * ENTRY_ROWS),
                    (cpuNanos() - applied) / TABLES / 1000,
                    slots / TABLES);
        }
    }

    private static long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static Write update(int id, int seq) {
        var write = Write.newBuilder()
                .setId("vehicle-0000-00" + "0".repeat(id % 17) + id)
                .setSeq(seq);
        write.setLon(13.4).setLat(52.5).setSpeed(10).setHeading(90).setTtlSeconds(30);
        if (seq % 100 == 0) {
            write.setTags(Tags.newBuilder().addValues((id + seq) % 3 == 0 ? "free" : "busy"));
        }
        return write.build();
    }

    private static ByteString pack(List<Write> writes) {
        var writer = new RowWriter(writes.size());
        for (Write write : writes) {
            WriteRules.check(write);
            writer.add(write);
        }
        return ByteString.copyFrom(writer.bytes(), 0, writer.size());
    }
}
