package io.starling.cluster.ledger.table;

import static io.starling.api.v1.Outcome.APPLIED;
import static io.starling.api.v1.Outcome.INVALID;
import static io.starling.api.v1.Outcome.REFUSED;
import static io.starling.cluster.ledger.table.TestTable.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.api.Bytes;
import io.starling.api.Cursor;
import io.starling.api.rows.Columns;
import io.starling.api.rows.Sheet;
import io.starling.api.v1.DeleteSpaceRequest;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Space;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Level;
import io.starling.cluster.ledger.catalog.Catalog;
import io.starling.cluster.rows.GrowthLimit;
import io.starling.cluster.rows.Handles;
import io.starling.cluster.rows.Row;
import io.starling.cluster.rows.RowResult;
import io.starling.cluster.rows.RowWriter;
import io.starling.cluster.rows.SecretHash;
import io.starling.cluster.wire.CommonRow;
import io.starling.cluster.wire.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HandlesTest {
    private static final long SEED = 0x1234_5678_9ABC_DEF0L;
    private static final String FORGET = "op:FORGET forget{gone_seconds:60}";

    private final TestTable table = new TestTable();

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void aRowWithAHandleDoesWhatItWouldWithItsId(long seed) {
        var random = new SplittableRandom(seed);
        var inputs = new RandomWrites(random);
        var byId = new TestTable();
        int used = 0;
        for (int step = 1; step < 300; step++) {
            table.snapshot += step % 100 == 0 ? Table.TOMBSTONE_MICROS : random.nextLong(1, 20 * SECOND);
            byId.snapshot = table.snapshot;
            List<Write> writes = inputs.entry(step, table.snapshot);
            Map<String, Integer> handles = new HashMap<>();
            for (Write write : writes) {
                if (slotOf(write.getId()) != IdIndex.ABSENT && random.nextInt(4) > 0) {
                    handles.put(write.getId(), slotOf(write.getId()));
                }
            }
            used += handles.size();

            assertThat(table.apply(writes, entry(handles, writes))).isEqualTo(byId.apply(writes));
        }
        assertThat(used).isGreaterThan(1000);
        assertThat(table.slots()).isEqualTo(byId.slots());
        assertThat(table.heard).isEqualTo(byId.heard);
    }

    /** Only rows with a handle can take the way of {@link SteadyReports}. Each report here is at most a few traits from it. */
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void soDoesASteadyReportOrOneThatNearlyIs(long seed) {
        var random = new SplittableRandom(seed);
        var byId = new TestTable();
        takeStep(new Catalog(), Level.SEVEN, CommonRow.newBuilder());
        assertThat(SteadyReports.suit(table.table, new Row())).isTrue();
        long[] seqs = new long[6];
        for (int step = 1; step < 1000; step++) {
            table.snapshot += random.nextLong(1, SECOND);
            byId.snapshot = table.snapshot;
            List<Write> writes = new ArrayList<>();
            Map<String, Integer> handles = new HashMap<>();
            for (int car : random.ints(4, 0, seqs.length).toArray()) {
                seqs[car] += random.nextInt(12) > 0 ? 1 : random.nextInt(seqs[car] == 0 ? 0 : -1, 3);
                writes.add(nearlySteady(car, step / 400, seqs[car], random));
                handles.put("car" + car, slotOf("car" + car));
            }
            handles.values().removeIf(slot -> slot == IdIndex.ABSENT);

            assertThat(table.apply(writes, entry(handles, writes))).isEqualTo(byId.apply(writes));
            assertThat(TableImage.partsOf(table.table)).isEqualTo(TableImage.partsOf(byId.table));
        }
        assertThat(table.heard).isEqualTo(byId.heard);
    }

    private Write nearlySteady(int car, int epoch, long seq, SplittableRandom random) {
        var write = Write.newBuilder().setId("car" + car).setEpoch(epoch).setSeq(seq);
        if (random.nextInt(60) == 0) {
            return write.setOp(Write.Op.REMOVE).build();
        }
        write.setLon(random.nextDouble(-180, 180)).setLat(random.nextDouble(-90, 90));
        if (random.nextInt(12) > 0) {
            write.setSpeed(random.nextDouble(50));
        }
        if (random.nextBoolean()) {
            write.setHeading(random.nextDouble(360));
        }
        if (random.nextBoolean()) {
            write.setTtlSeconds(random.nextInt(1, 8));
        }
        if (car % 2 == 0 && random.nextInt(12) > 0) {
            write.setFixTime(table.snapshot / 1000 + random.nextInt(-1500, 100));
        }
        if (random.nextInt(12) < (car < 3 ? 11 : 1)) {
            write.getTagsBuilder().addValues(random.nextInt(12) > 0 ? "free" : "busy");
        }
        if (random.nextInt(40) == 0) {
            write.getFieldsBuilder().putValues("battery", random.nextInt(100));
        }
        return write.build();
    }

    @Test
    void onlyAReportThatAppliedWithItsIdTellsItsSlot() {
        table.write(report("a", 5), report("b", 5), report("c", 5));
        var entries = new TestEntries(
                List.of(entry(
                        Map.of("a", 0),
                        writes(
                                report("c", 6),
                                report("a", 6),
                                report("b", 4),
                                "op:REMOVE id:'b' seq:9",
                                report("d", 1)))),
                GrowthLimit.ANY);

        new Applier(null).apply(table.table, entries, ++table.snapshot);

        assertThat(entries.told.get(0).getHandles().toByteArray()).containsExactly(3, 0, 4);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 255, 256, 1 << 24, -1})
    void aHandleOfAnotherObjectOrOfNoneMovesNothing(int slot) {
        table.write(report("a", 1), report("b", 1));
        var before = table.slots();

        assertThat(write(Map.of("a", slot), report("a", 2), report("b", 2))).containsExactly(REFUSED, REFUSED);

        assertThat(table.slots()).isEqualTo(before);
    }

    @Test
    void twoForgottenIdsThatHaveSwappedSlotsAreToldApartAlsoByACopyFromAnImage() {
        goAway("a", "b");
        table.write(FORGET, report("b", 2), report("a", 2));
        table.reload();

        assertThat(write(Map.of("a", 0, "b", 1), report("a", 3), report("b", 3)))
                .containsOnly(REFUSED);
        assertThat(write(Map.of("a", 1, "b", 0), report("a", 3), report("b", 3)))
                .containsOnly(APPLIED);
    }

    @Test
    void aSlotThatChangesHandsBetweenTwoEntriesOfAStepFailsTheLaterOne() {
        goAway("a");
        var entries = new TestEntries(
                List.of(TestTable.pack(writes(FORGET, report("b", 1))), entry(Map.of("a", 0), writes(report("a", 9)))),
                GrowthLimit.ANY);

        new Applier(null).apply(table.table, entries, table.snapshot);

        assertThat(table.objects())
                .singleElement()
                .returns("b", StoredObject::getId)
                .returns(1L, StoredObject::getSeq);
        var result = new RowResult();
        result.read(new Cursor().open(Bytes.of(entries.told.get(1).getRows())));
        assertThat(result.isStale()).isTrue();
        assertThat(entries.told.get(1).getForgottenThrough()).isEqualTo(table.snapshot - 99 * SECOND);
    }

    @Test
    void aForgetCannotFreeASlotAfterItsOwnEntryWasChecked() {
        goAway("a");

        assertThat(write(Map.of("a", 0), FORGET, report("b", 1), report("a", 9)))
                .containsOnly(REFUSED);
    }

    /** The entry has the check that the slot's new id gives, as if the prints of the two ids collided. */
    @ParameterizedTest
    @CsvSource({"6, APPLIED", "7, REFUSED"})
    void noHandleFromBeforeASpaceWasDeletedPassesWhateverItsCheck(int level, Outcome expected) {
        var catalog = new Catalog();
        takeStep(
                catalog,
                level,
                CommonRow.newBuilder().setPutSpace(Space.newBuilder().setName("gone")));
        Sheet ofSpace = TestTable.rows(writes(report("a", 1)));
        byte[] id = {(byte) 255, 0, 0, 1, 'a'};
        ofSpace.setText(Columns.ID, 0, id, 0, id.length);
        table.apply(writes(report("a", 1)), TestEntries.encode(ofSpace, SEED));
        long confirmed = table.snapshot;
        takeStep(
                catalog,
                level,
                CommonRow.newBuilder()
                        .setDeleteSpace(DeleteSpaceRequest.newBuilder().setName("gone")));
        table.snapshot += 100 * SECOND;
        takeStep(catalog, level, CommonRow.newBuilder());
        table.write(report("b", 1));
        table.reload();
        assertThat(slotOf("b")).isZero();

        assertThat(byHandle(report("b", 2), confirmed).outcome()).isEqualTo(expected);
        assertThat(byHandle(report("b", 3), table.snapshot).outcome()).isEqualTo(APPLIED);
    }

    @Test
    void noRowOfAnEntryThatCannotBeReadPassesForApplied() {
        List<Write> writes = writes(report("a", 1), report("b", 1), report("c", 1));
        ByteString whole = TestTable.pack(writes);
        var entries = new TestEntries(List.of(whole.substring(0, whole.size() - 1)), GrowthLimit.ANY);

        new Applier(null).apply(table.table, entries, table.snapshot);

        List<Outcome> outcomes = new ArrayList<>();
        var result = new RowResult();
        for (Cursor in = new Cursor().open(Bytes.of(entries.told.get(0).getRows())); result.read(in); ) {
            outcomes.add(result.outcome);
        }
        assertThat(outcomes).containsExactly(INVALID, INVALID, INVALID);
    }

    @Test
    void theCheckNeverChanges() {
        long check = 0;
        for (String id : List.of("car-1", "0123456789abcdefghij")) {
            check = Handles.extend(check, new SecretHash(SEED).longOf(id.getBytes(UTF_8), 0, id.length()));
        }
        assertThat(check).isEqualTo(0x57473BEC83D1DB53L);
    }

    private void takeStep(Catalog catalog, int level, CommonRow.Builder row) {
        Step step = Step.newBuilder()
                .setNumber(catalog.step() + 1)
                .setSnapshot(++table.snapshot)
                .setLevel(level)
                .build();
        catalog.begin(step);
        catalog.apply(row.build(), GrowthLimit.ANY);
        table.table.spaces.beforeRows(catalog.spaces, step, true, new Applier(null));
    }

    private Result byHandle(String report, long confirmed) {
        Sheet sheet = TestTable.rows(writes(report));
        sheet.set(Columns.HANDLE, 0, 0);
        return table.apply(writes(report), TestEntries.encode(sheet, SEED, confirmed))
                .get(0);
    }

    private void goAway(String... ids) {
        table.write(Stream.of(ids).map(id -> report(id, 1) + " ttl_seconds:1").toArray(String[]::new));
        table.snapshot += 100 * SECOND;
    }

    private List<Outcome> write(Map<String, Integer> handles, String... writes) {
        table.snapshot++;
        return table.apply(writes(writes), entry(handles, writes(writes))).stream()
                .map(Result::outcome)
                .toList();
    }

    private int slotOf(String id) {
        byte[] bytes = id.getBytes(UTF_8);
        return table.table.index.find(bytes, 0, bytes.length);
    }

    private static ByteString entry(Map<String, Integer> handles, List<Write> writes) {
        Sheet sheet = TestTable.rows(writes);
        for (int row = 0; row < writes.size(); row++) {
            Integer slot = handles.get(writes.get(row).getId());
            if (slot != null && RowWriter.isReport(sheet, row)) {
                sheet.set(Columns.HANDLE, row, slot);
            }
        }
        return TestEntries.encode(sheet, SEED);
    }

    private static List<Write> writes(String... texts) {
        return Stream.of(texts).map(TestTable::parse).toList();
    }

    private static String report(String id, int seq) {
        return "id:'%s' seq:%d lon:%d lat:2".formatted(id, seq, seq);
    }
}
