package io.starling.cluster.ledger.table;

import static io.starling.cluster.ledger.table.TestTable.SECOND;

import io.starling.api.rows.Columns;
import io.starling.api.rows.Sheet;
import io.starling.api.v1.DeleteSpaceRequest;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.Space;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Level;
import io.starling.cluster.ledger.LoneCopy;
import io.starling.cluster.rows.BatchLegend;
import io.starling.cluster.rows.GrowthLimit;
import io.starling.cluster.simulation.FenceInputs;
import io.starling.cluster.simulation.FieldInputs;
import io.starling.cluster.wire.CommonRow;
import io.starling.cluster.wire.Step;
import io.starling.cluster.wire.WriteBatch;
import io.starling.model.FieldRules;
import io.starling.model.SpacePrefix;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes {@link RecordedStep}s with every kind of row and step of the present format. Its arguments are a seed and the file. */
public final class RecordLog {
    private static final int STEPS = 200;
    private static final long FORMER_CLUSTER = 7;

    private final SplittableRandom random;
    private final RandomWrites inputs;
    private final FenceInputs fences;
    private final LoneCopy copy = RecordedStep.emptyCopy();

    /** The cluster whose backups are restored. It has had the log's own writes, and others. */
    private final TestTable other = new TestTable();

    private List<StoredObject> backup = List.of();

    private RecordLog(long seed) {
        random = new SplittableRandom(seed);
        inputs = new RandomWrites(random);
        fences = new FenceInputs(random, true);
        fences.fields = new FieldInputs(seed);
    }

    public static void main(String[] arguments) throws IOException {
        RecordedStep.write(new RecordLog(Long.parseLong(arguments[0])).run(), Path.of(arguments[1]));
    }

    private List<RecordedStep> run() throws IOException {
        List<RecordedStep> steps = new ArrayList<>();
        for (int number = 1; number <= STEPS; number++) {
            long recoveredFrom = number % 70 == 0 ? FORMER_CLUSTER + number / 70 - 1 : 0;
            if (number % 10 == 0) {
                takeBackup(FORMER_CLUSTER + (number - 1) / 70);
            }
            Step step = step(number, recoveredFrom != 0);
            List<WriteBatch> batches = new ArrayList<>();
            for (int i = random.nextInt(3); i > 0; i--) {
                batches.add(batch(number));
            }
            long digest = RecordedStep.take(copy, step, recoveredFrom, batches);
            steps.add(new RecordedStep(
                    step,
                    recoveredFrom,
                    batches,
                    digest,
                    number % 45 == 0 ? Optional.of(RecordedStep.Checkpoint.of(copy)) : Optional.empty()));
        }
        return steps;
    }

    private Step step(int number, boolean recovers) {
        long micros = number % 85 == 0
                ? Table.TOMBSTONE_MICROS
                : random.nextLong(1, random.nextBoolean() ? 40 * SECOND : SECOND / 4);
        other.snapshot += micros;
        return Step.newBuilder()
                .setNumber(number)
                .setSnapshot(other.snapshot)
                .setLevel(Level.ofThisRelease())
                .setDownMicros(recovers || number % 23 == 0 ? other.snapshot - copy.snapshot() : 0)
                .setClockGapMicros(number / 20 == 5 ? 3600 * SECOND : 0)
                .build();
    }

    /** It also has those of the log's own objects that are in fences. */
    private void takeBackup(long cluster) {
        other.snapshot++;
        List<StoredObject> all = new ArrayList<>(other.backup());
        try (TableImage image = copy.table.image()) {
            IntStream.range(0, image.slots())
                    .forEach(slot -> image.stored(slot, other.snapshot)
                            .filter(own -> own.getVisitsCount() > 0)
                            .ifPresent(all::add));
        }
        backup = all.stream()
                .map(stored -> stored.toBuilder()
                        .setExported(other.snapshot)
                        .setCluster(stored.hasKey() ? 0 : cluster)
                        .build())
                .toList();
    }

    private WriteBatch batch(int step) {
        long ceiling = random.nextInt(5) == 0 ? copy.table.weight() + random.nextLong(-5_000, 10_000) : 1L << 30;
        int limit = GrowthLimit.of(ceiling, random.nextInt(8) > 0);
        return pack(writes(step))
                .setFormat(Level.ofThisRelease())
                .setLimit(random.nextInt(20) == 0 ? GrowthLimit.withoutReturns(limit) : limit)
                .addAllCommon(common())
                .build();
    }

    private List<CommonRow> common() {
        var row = CommonRow.newBuilder();
        int kind = random.nextInt(80);
        if (kind == 0) {
            row.setDeleteSpace(DeleteSpaceRequest.newBuilder().setName("acme"));
        } else if (kind < 10) {
            row.setPutSpace(Space.newBuilder().setName("acme").setMaxIds(random.nextInt(1, 1000)));
        } else if (kind < 30) {
            int space = space();
            FenceOp op =
                    fences.change(SpacePrefix.name(space, "f" + random.nextInt(4)), SpacePrefix.name(space, "all"));
            return List.of((op.hasPut() ? row.setPut(op.getPut()) : row.setDelete(op.getDelete())).build());
        } else {
            return List.of();
        }
        return List.of(row.build());
    }

    private int space() {
        return random.nextInt(4) == 0 ? copy.catalog.spaces.lastNumber() : SpacePrefix.DEFAULT;
    }

    /** With what gateways add: spaces, their limits, handles, and the versions that reports must not overtake. */
    private WriteBatch.Builder pack(List<Write> writes) {
        Sheet sheet = TestTable.rows(writes);
        int space = space();
        boolean byHandles = random.nextInt(3) == 0;
        for (int row = 0; row < writes.size(); row++) {
            Write write = writes.get(row);
            byte[] id = SpacePrefix.id(space, write.getId()).toByteArray();
            int slot = copy.table.index.find(id, 0, id.length);
            if (space != SpacePrefix.DEFAULT) {
                sheet.setText(Columns.ID, row, id, 0, id.length);
                sheet.set(Columns.MOST_IDS, row, 150);
            }
            if (write.getOp() == Write.Op.UPDATE && byHandles && slot != IdIndex.ABSENT) {
                sheet.set(Columns.HANDLE, row, slot);
            }
            if (write.getOp() == Write.Op.UPDATE && random.nextInt(20) == 0) {
                sheet.set(BatchLegend.AFTER_EPOCH, row, write.getEpoch());
                sheet.set(BatchLegend.AFTER_SEQ, row, write.getSeq() / 2);
            }
        }
        var entry = new TestEntries(List.of(TestEntries.encode(sheet, random.nextLong())), GrowthLimit.ANY);
        return WriteBatch.newBuilder()
                .setShards(1)
                .setLegend(entry.legend(0).encoded())
                .addEntries(entry.rows(0));
    }

    private List<Write> writes(int step) {
        List<Write> all = new ArrayList<>(List.of(rare(step)));
        inputs.entry(step, other.snapshot).forEach(write -> all.add(fences.fields.addTo(write)));
        IntStream.range(0, 15).forEach(i -> all.add(fences.write("o" + random.nextInt(20), other.snapshot)));
        all.removeIf(write -> write.hasTtlSeconds()
                && FieldRules.changesFields(write.getMark())
                && write.getMark().getAddCount() == 0);
        other.apply(all);
        List<Write> writes = new ArrayList<>(List.of(TestTable.parse("id:'pulse' lon:1 lat:2 seq:" + step)));
        all.stream().filter(write -> random.nextInt(3) > 0).forEach(writes::add);
        for (int i = backup.isEmpty() ? 0 : random.nextInt(20); i > 0; i--) {
            var stored = backup.get(random.nextInt(backup.size())).toBuilder();
            stored.setInsist(!stored.hasKey() && random.nextBoolean())
                    .setRevive(!stored.hasKey() && random.nextBoolean());
            writes.add(random.nextInt(writes.size()), TestTable.restoring(stored.build()));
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
