package io.starling.cluster.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Tags;
import io.starling.api.v1.Write;
import io.starling.cluster.ledger.rows.Ids;
import io.starling.cluster.ledger.rows.RowWriter;
import io.starling.cluster.wire.RowResult;
import io.starling.model.Limits;
import io.starling.model.WriteRules;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableTest {
    private static final long SECOND = 1_000_000;

    private final Applier applier = new Applier(null);
    private List<RowResult> exceptions = List.of();

    /** The rules as the API states them, on plain maps. */
    private static final class Model {
        final Map<String, StoredObject> objects = new HashMap<>();
        final Map<List<String>, RowResult> claims = new HashMap<>();

        RowResult apply(Write write, long snapshot) {
            StoredObject before = objects.getOrDefault(
                    write.getId(),
                    StoredObject.newBuilder().setId(write.getId()).build());
            if (write.hasMark()) {
                return mark(before, write.getMark(), snapshot);
            }
            int order = write.getEpoch() != before.getEpoch()
                    ? Long.compare(write.getEpoch(), before.getEpoch())
                    : Long.compare(write.getSeq(), before.getSeq());
            if (before.hasSeq() && order <= 0) {
                return order == 0
                        ? result(Outcome.DUPLICATE, before.getReported())
                        : result(Outcome.SUPERSEDED, snapshot).toBuilder()
                                .setEpoch(before.getEpoch())
                                .setSeq(before.getSeq())
                                .build();
            }
            var after = StoredObject.newBuilder()
                    .setId(write.getId())
                    .setEpoch(write.getEpoch())
                    .setSeq(write.getSeq())
                    .setReported(snapshot);
            if (write.getOp() == Write.Op.UPDATE) {
                after.setPlaced(true)
                        .setLonE7((int) (write.getLon() * 1e7))
                        .setLatE7((int) (write.getLat() * 1e7))
                        .setExpires(write.hasTtlSeconds() ? snapshot + (long) (write.getTtlSeconds() * 1e6) : 0)
                        .addAllTags(
                                new TreeSet<>(write.hasTags() ? write.getTags().getValuesList() : before.getTagsList()))
                        .addAllMarks(before.getMarksList());
                if (write.hasSpeed()) {
                    after.setSpeedMicros((int) (Math.min(write.getSpeed(), 70) * 1e6));
                    after.setHeadingE7(((int) write.getHeading() - (write.getHeading() > 180 ? 360 : 0)) * 10_000_000);
                }
            }
            objects.put(write.getId(), after.build());
            return result(Outcome.APPLIED, snapshot);
        }

        RowResult mark(StoredObject before, Mark mark, long snapshot) {
            List<String> name = List.of(before.getId(), mark.getKey());
            claims.values().removeIf(claim -> claim.getSnapshot() < snapshot - 630 * SECOND);
            return claims.computeIfAbsent(name, first -> {
                List<String> labels = Stream.concat(before.getTagsList().stream(), before.getMarksList().stream())
                        .toList();
                Filter filter = mark.getCondition();
                if (!labels.containsAll(filter.getAllList())
                        || filter.getNoneList().stream().anyMatch(labels::contains)
                        || (filter.getAnyCount() > 0
                                && filter.getAnyList().stream().noneMatch(labels::contains))) {
                    return result(Outcome.CONFLICT, snapshot);
                }
                var marks = new TreeSet<>(before.getMarksList());
                marks.addAll(mark.getAddList());
                mark.getDropList().forEach(marks::remove);
                objects.put(
                        before.getId(),
                        before.toBuilder().clearMarks().addAllMarks(marks).build());
                return result(Outcome.APPLIED, snapshot);
            });
        }
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void matchesAPlainModelThroughImagesAndRestores(long seed) {
        var random = new SplittableRandom(seed);
        var model = new Model();
        Table table = new Table(0, seed);
        Table twin = new Table(0, -seed);
        long snapshot = 0;
        for (int step = 0; step < 300; step++) {
            snapshot += random.nextLong(1, 20 * SECOND);
            List<Write> writes = randomWrites(random, step);
            List<RowResult> results = apply(table, snapshot, writes);
            for (int i = 0; i < writes.size(); i++) {
                assertThat(results.get(i)).isEqualTo(model.apply(writes.get(i), snapshot));
            }
            // The twin frees none, so its keys are used again while their expired claims are still there.
            table.freeClaims(snapshot);
            assertThat(apply(twin, snapshot, writes)).isEqualTo(results);
            if (step % 20 == 0) {
                table = TableImage.load(0, random.nextLong(), table.image().parts());
            }
        }
        assertThat(slots(table)).isEqualTo(slots(twin));
        model.objects.values().removeIf(TableTest::isBlank);
        assertThat(objects(table)).containsExactlyInAnyOrderElementsOf(model.objects.values());
        for (StoredObject object : model.objects.values()) {
            boolean present = object.getPlaced() && (object.getExpires() == 0 || object.getExpires() > snapshot);
            assertThat(table.present(object.getId().getBytes(StandardCharsets.UTF_8), snapshot))
                    .isEqualTo(present ? Optional.of(object) : Optional.empty());
        }
        Table restored = new Table(0, seed);
        List<Write> restores = objects(table).stream()
                .map(object -> Write.newBuilder()
                        .setOp(Write.Op.RESTORE)
                        .setId(object.getId())
                        .setStored(object)
                        .build())
                .toList();
        apply(restored, snapshot + 1, restores);
        assertThat(objects(restored)).isEqualTo(objects(table));
    }

    @Test
    void freesIdsTagsAndClaimsOfObjectsThatAreLongGone() {
        Table table = new Table(0, 1);
        List<Write> reports = IntStream.range(0, 1000)
                .mapToObj(i -> update("id-" + i)
                        .setTtlSeconds(i % 10 == 0 ? Limits.TTL_SECONDS : 1)
                        .setTags(Tags.newBuilder().addValues("tag-" + i))
                        .build())
                .toList();
        apply(table, SECOND, reports);
        apply(table, SECOND + 1, List.of(mark("id-1", "key", List.of("banned"))));
        List<Write> busy = List.of(update("busy").build());
        for (int i = 0; i < 600; i++) {
            apply(table, Table.TOMBSTONE_MICROS + i, busy);
        }
        assertThat(table.ids()).isEqualTo(1001);
        for (int i = 0; i < 600; i++) {
            apply(table, Table.TOMBSTONE_MICROS + 3 * SECOND + i, busy);
        }
        table.freeClaims(table.snapshot());
        assertThat(table.ids()).isEqualTo(102);
        assertThat(table.labelSets.distinct()).isEqualTo(101);
        assertThat(table.claims.bytes()).isZero();
        List<RowResult> again = apply(table, table.snapshot() + 1, reports);
        for (int i = 0; i < reports.size(); i++) {
            assertThat(again.get(i).getOutcome())
                    .isEqualTo(i % 10 == 0 || i == 1 ? Outcome.DUPLICATE : Outcome.APPLIED);
        }
        assertThat(table.slots()).isEqualTo(1001);
    }

    @Test
    void anObjectTakesNoMoreMarksThanTheLimit() {
        List<String> full =
                IntStream.range(0, Limits.TAGS).mapToObj(i -> "m" + i).toList();
        List<RowResult> results =
                apply(new Table(0, 1), 1, List.of(mark("a", "1", full), mark("a", "2", List.of("one more"))));
        assertThat(results).extracting(RowResult::getOutcome).containsExactly(Outcome.APPLIED, Outcome.INVALID);
        assertThat(results.get(1).getError()).contains("limit of 64 marks");
    }

    @Test
    void mangledRowsLeaveAllCopiesAlikeAndWhole() {
        var random = new SplittableRandom(7);
        Table table = new Table(0, 1);
        Table twin = new Table(0, 2);
        for (int step = 1; step < 2000; step++) {
            byte[] bytes = pack(randomWrites(random, step)).toByteArray();
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            ByteString entry = ByteString.copyFrom(bytes, 0, bytes.length - random.nextInt(3));
            assertThat(applyEntry(table, entry, step)).isEqualTo(applyEntry(twin, entry, step));
        }
        assertThat(slots(TableImage.load(0, 3, table.image().parts()))).isEqualTo(slots(twin));
    }

    @Test
    void entriesThatApplyTogetherDoWhatEachDoesAlone() {
        var random = new SplittableRandom(8);
        Table together = new Table(0, 1);
        Table alone = new Table(0, 2);
        for (int step = 1; step < 30; step++) {
            // Some steps outgrow the applier's buffer, and some hold more empty entries than its group has rows.
            List<ByteString> entries = new ArrayList<>();
            for (int i = random.nextInt(step % 5 == 0 ? 300 : 10); i >= 0; i--) {
                ByteString whole = step % 10 == 0 && i > 3 ? ByteString.EMPTY : pack(randomWrites(random, step * 10));
                entries.add(random.nextInt(8) == 0 ? whole.substring(0, whole.size() / 2) : whole);
            }
            long snapshot = step * Table.TOMBSTONE_MICROS / 3;
            List<List<RowResult>> results = new ArrayList<>();
            int rows = applier.apply(together, entries, snapshot, each -> results.add(List.copyOf(each)));
            assertThat(results).hasSameSizeAs(entries);
            for (int i = 0; i < entries.size(); i++) {
                rows -= applyEntry(alone, entries.get(i), snapshot);
                assertThat(results.get(i)).isEqualTo(exceptions);
            }
            assertThat(rows).isZero();
            assertThat(slots(together)).isEqualTo(slots(alone));
        }
    }

    @Test
    void idsDifferByAnyOneByte() {
        for (int length = 1; length <= Limits.ID_BYTES; length++) {
            for (int at = 0; at < length + 2; at++) {
                byte[] other = new byte[length + 2];
                other[at] = 1;
                assertThat(Ids.equal(new byte[length], 0, other, 1, length)).isEqualTo(at == 0 || at > length);
            }
        }
    }

    @Test
    void shardsAreEvenAndNeverChange() {
        int[] counts = new int[64];
        for (int i = 0; i < 64_000; i++) {
            counts[Ids.shard((i % 2 == 0 ? "" + i : "vehicle-00000000-" + i).getBytes(StandardCharsets.UTF_8))]++;
        }
        assertThat(IntStream.of(counts)).allMatch(count -> count > 850 && count < 1150);
        assertThat(Stream.of("a", "car-1", "0123456789abcdefghij")
                        .map(id -> Ids.shard(id.getBytes(StandardCharsets.UTF_8))))
                .containsExactly(63, 14, 33);
    }

    @Test
    void aTableOfIdsThatEachReportOnceLevelsOff() {
        var table = new Table(0, 1);
        long dayMicros = Table.TOMBSTONE_MICROS / 30;
        for (int day = 1; day <= 600; day++) {
            String prefix = day + "-";
            List<Write> writes = IntStream.range(0, 100)
                    .mapToObj(i -> update(prefix + i).setTtlSeconds(1).build())
                    .toList();
            applyEntry(table, pack(writes), day * dayMicros);
        }
        assertThat(table.slots()).isBetween(30 * 100, 2 * 30 * 100);
    }

    @Test
    void aRestoredKeyKeepsItsFirstOutcomeForTheRestOfItsTenMinutes() {
        var source = new Table(0, 1);
        applyEntry(source, pack(List.of(mark("car", "old", List.of()))), SECOND);
        applyEntry(source, pack(List.of(mark("car", "ride", List.of("claimed")))), 500 * SECOND);
        List<StoredObject> keys = source.image().keys(0, 700 * SECOND);
        assertThat(keys).extracting(stored -> stored.getKey().getKey()).containsExactly("ride");

        var target = new Table(0, 2);
        Write restore = Write.newBuilder()
                .setOp(Write.Op.RESTORE)
                .setId("car")
                .setStored(keys.get(0))
                .build();
        applyEntry(target, pack(List.of(restore, restore)), 800 * SECOND);
        assertThat(exceptions)
                .containsExactly(result(Outcome.DUPLICATE, 500 * SECOND).toBuilder()
                        .setRow(1)
                        .build());
        ByteString retry = pack(List.of(mark("car", "ride", List.of("claimed"))));
        applyEntry(target, retry, 900 * SECOND);
        assertThat(exceptions).containsExactly(result(Outcome.APPLIED, 500 * SECOND));
        assertThat(objects(target)).isEmpty();
        applyEntry(target, retry, 1200 * SECOND);
        assertThat(objects(target)).hasSize(1);
    }

    private int applyEntry(Table table, ByteString entry, long snapshot) {
        return applier.apply(table, List.of(entry), snapshot, results -> exceptions = List.copyOf(results));
    }

    private List<RowResult> apply(Table table, long snapshot, List<Write> writes) {
        assertThat(applyEntry(table, pack(writes), snapshot)).isEqualTo(writes.size());
        List<RowResult> results = new ArrayList<>(
                writes.stream().map(write -> result(Outcome.APPLIED, snapshot)).toList());
        exceptions.forEach(
                row -> results.set(row.getRow(), row.toBuilder().clearRow().build()));
        return results;
    }

    private static ByteString pack(List<Write> writes) {
        var writer = new RowWriter(1);
        for (Write write : writes) {
            WriteRules.check(write);
            writer.add(write);
        }
        return ByteString.copyFrom(writer.bytes(), 0, writer.size());
    }

    private static List<Write> randomWrites(SplittableRandom random, int step) {
        return Stream.generate(() -> randomWrite(random, step))
                .limit(random.nextInt(1, 80))
                .toList();
    }

    private static Write randomWrite(SplittableRandom random, int step) {
        int number = random.nextInt(random.nextBoolean() ? 10 : 900);
        String id = number + "é".repeat(number % 31);
        var write = Write.newBuilder().setId(id);
        if (random.nextInt(4) == 0) {
            List<String> add = labels(random);
            return write.setOp(Write.Op.MARK)
                    .setMark(Mark.newBuilder()
                            .setKey("key-" + random.nextInt(20))
                            .addAllAdd(add)
                            .addAllDrop(labels(random).stream()
                                    .filter(label -> !add.contains(label))
                                    .toList())
                            .setCondition(Filter.newBuilder()
                                    .addAllAll(labels(random))
                                    .addAllAny(labels(random))
                                    .addAllNone(labels(random))))
                    .build();
        }
        write.setEpoch((step + random.nextInt(20)) / 100).setSeq(step % 100 + random.nextInt(4));
        if (random.nextInt(8) == 0) {
            return write.setOp(Write.Op.REMOVE).build();
        }
        write.setLon(random.nextInt(-180, 181)).setLat(random.nextInt(-90, 91));
        if (random.nextBoolean()) {
            write.setSpeed(random.nextInt(100)).setHeading(random.nextInt(361));
        }
        if (random.nextBoolean()) {
            write.setTtlSeconds(random.nextInt(1, 1000));
        }
        if (random.nextBoolean()) {
            write.setTags(Tags.newBuilder().addAllValues(labels(random)));
        }
        return write.build();
    }

    private static List<String> labels(SplittableRandom random) {
        return random.ints(random.nextBoolean() ? 0 : random.nextInt(4), 0, 4)
                .mapToObj(i -> "label-" + i)
                .toList();
    }

    private static Write.Builder update(String id) {
        return Write.newBuilder().setId(id).setSeq(1).setLon(1).setLat(2);
    }

    private static Write mark(String id, String key, List<String> add) {
        return Write.newBuilder()
                .setOp(Write.Op.MARK)
                .setId(id)
                .setMark(Mark.newBuilder().setKey(key).addAllAdd(add))
                .build();
    }

    private static List<Optional<StoredObject>> slots(Table table) {
        TableImage image = table.image();
        return IntStream.range(0, image.slots()).mapToObj(image::stored).toList();
    }

    private static List<StoredObject> objects(Table table) {
        return slots(table).stream()
                .flatMap(Optional::stream)
                .filter(object -> !isBlank(object))
                .toList();
    }

    /** Such an id is freed whenever the sweep comes by. */
    private static boolean isBlank(StoredObject object) {
        return !object.hasSeq() && object.getMarksCount() == 0;
    }

    private static RowResult result(Outcome outcome, long snapshot) {
        return RowResult.newBuilder().setOutcome(outcome).setSnapshot(snapshot).build();
    }
}
