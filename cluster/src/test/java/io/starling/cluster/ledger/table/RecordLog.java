package io.starling.cluster.ledger.table;

import static io.starling.cluster.ledger.table.TestTable.SECOND;

import com.google.protobuf.ByteString;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes a {@link RecordedLog} of every kind of row. Its arguments are a package, its format, a seed and the file. */
public final class RecordLog {
    private static final int STEPS = 120;

    private final SplittableRandom random;
    private final RandomWrites inputs;

    /** Another cluster, whose backups are restored. It has had the log's own writes, and others. */
    private final TestTable other = new TestTable();

    private RecordLog(long seed) {
        random = new SplittableRandom(seed);
        inputs = new RandomWrites(random);
    }

    public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
        int format = Integer.parseInt(arguments[1]);
        var table = new ReleasedTable(Path.of(arguments[0]), format);
        new RecordedLog(format, new RecordLog(Long.parseLong(arguments[2])).run(table)).write(Path.of(arguments[3]));
    }

    private List<RecordedLog.Step> run(ReleasedTable table) throws IOException, ReflectiveOperationException {
        List<RecordedLog.Step> steps = new ArrayList<>();
        for (int step = 1; step <= STEPS; step++) {
            other.snapshot += step % 50 == 0 ? Table.TOMBSTONE_MICROS : random.nextLong(1, 40 * SECOND);
            long ceiling = random.nextInt(3) == 0 ? random.nextLong(500_000) : 1L << 30;
            int limit = table.limit(ceiling, random.nextInt(8) > 0);
            List<ByteString> entries = new ArrayList<>();
            for (int i = random.nextInt(1, 3); i > 0; i--) {
                entries.add(table.pack(entry(step), limit));
            }
            table.apply(entries, limit, other.snapshot);
            steps.add(new RecordedLog.Step(
                    other.snapshot,
                    limit,
                    entries,
                    RecordedLog.digest(table.contents(other.snapshot)),
                    step % 40 == 0 ? table.checkpoint() : List.of()));
        }
        return steps;
    }

    private List<Write> entry(int step) {
        List<Write> all = new ArrayList<>(inputs.entry(step, other.snapshot));
        all.add(rare(step));
        other.apply(all);
        List<Write> writes = new ArrayList<>(List.of(TestTable.parse("id:'pulse' lon:1 lat:2 seq:" + step)));
        all.stream().filter(write -> random.nextInt(3) > 0).forEach(writes::add);
        List<StoredObject> backup = other.backup();
        for (int i = random.nextInt(20); i > 0; i--) {
            StoredObject stored = backup.get(random.nextInt(backup.size()));
            stored = stored.toBuilder()
                    .setInsist(!stored.hasKey() && random.nextBoolean())
                    .build();
            writes.add(random.nextInt(writes.size()), TestTable.restoring(stored));
        }
        return writes;
    }

    /** What meets the limits on marks and on their dropped names, makes a heavy set of tags, or frees ids. */
    private Write rare(int step) {
        String names = IntStream.range(0, 40)
                .mapToObj(i -> "'name-" + (i + step % 3 * 30) + "'")
                .collect(Collectors.joining(",", "[", "]"));
        String id = "id:'many-" + random.nextInt(4) + "' ";
        return TestTable.parse(
                switch (random.nextInt(5)) {
                    case 0, 1 -> id + "op:MARK mark{key:'" + step + "' add:" + names + "}";
                    case 2 -> id + "op:MARK mark{key:'" + step + "' drop:" + names + "}";
                    case 3 -> id + "lon:1 lat:2 seq:" + step + " tags{values:" + names + "}";
                    default -> "op:FORGET forget{gone_seconds:60 part:" + random.nextInt(3) + "}";
                });
    }
}
