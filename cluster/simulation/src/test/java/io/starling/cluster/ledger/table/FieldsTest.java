package io.starling.cluster.ledger.table;

import static io.starling.api.v1.Outcome.APPLIED;
import static io.starling.api.v1.Outcome.CONFLICT;
import static io.starling.api.v1.Outcome.DUPLICATE;
import static io.starling.api.v1.Outcome.INVALID;
import static io.starling.api.v1.Outcome.REFUSED;
import static io.starling.api.v1.Outcome.SUPERSEDED;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.rows.FieldSet;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Level;
import io.starling.cluster.rows.GrowthLimit;
import io.starling.cluster.simulation.FieldInputs;
import io.starling.cluster.simulation.PlainFields;
import io.starling.model.Limits;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FieldsTest {
    private static final String CAR = "id:'car' lon:1 lat:2 ";
    private static final String RATING = "id:'car' op:MARK mark{key:'k' set_fields{key:'rating' value:4.5}}";

    private final TestTable one = new TestTable();
    private final TestTable twin = new TestTable();

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void theyMatchAPlainModelThroughLateWritesImagesAndRestores(long seed) {
        var random = new SplittableRandom(seed);
        var inputs = new FieldInputs(seed);
        Map<String, PlainFields> model = new HashMap<>();
        Map<String, Write> newest = new HashMap<>();
        for (int step = 0; step < 400; step++) {
            List<Optional<StoredObject>> before = one.slots();
            List<Write> writes = new ArrayList<>();
            try (TableImage image = one.table.image()) {
                for (int i = 0; i < 10; i++) {
                    Write write = inputs.addTo(write(random, 10 * step + i));
                    writes.add(write);
                    PlainFields fields = model.getOrDefault(write.getId(), PlainFields.NONE);
                    Outcome outcome = one.apply(List.of(write)).get(0).outcome();
                    assertThat(outcome != CONFLICT)
                            .isEqualTo(fields.match(write.getMark().getCondition()));
                    if (outcome != CONFLICT) {
                        model.put(
                                write.getId(),
                                fields.after(write, newest.getOrDefault(write.getId(), PlainFields.UNBORN)));
                    }
                    if (outcome == APPLIED && !write.hasMark()) {
                        newest.put(write.getId(), write);
                    }
                }
                twin.table = TableImage.load(
                        0,
                        1,
                        IntStream.range(0, image.partCount())
                                .mapToObj(image::part)
                                .toList());
            }
            assertThat(twin.slots()).isEqualTo(before);
            writes.forEach(write -> twin.apply(List.of(write)));
            assertThat(twin.slots()).isEqualTo(one.slots());
            assertThat(twin.table.weight()).isEqualTo(one.table.weight());
            assertThat(digest(twin)).isEqualTo(digest(one));
            model.forEach((id, fields) -> assertThat(fields(one, id)).isEqualTo(fields.values()));
        }
        var restored = new TestTable();
        restored.apply(one.backup().stream().map(TestTable::restoring).toList());
        assertThat(restored.objects()).containsExactlyInAnyOrderElementsOf(one.objects());
    }

    @Test
    void aFullTableTakesNewValuesButNoNewNames() {
        one.write(report(1, "battery", 50));
        one.limit = GrowthLimit.of(1, true);
        one.write(IntStream.range(0, 9)
                .mapToObj("id:'%d' seq:1 lon:1 lat:1"::formatted)
                .toArray(String[]::new));

        assertThat(one.write(report(2, "battery", 1e-9), report(3, "x".repeat(64), 1)))
                .containsExactly(APPLIED, REFUSED);
        assertThat(fields(one, "car")).isEqualTo(Map.of("battery", 1e-9));
    }

    @Test
    void otherValuesUnderTheStoredSeqAreSuperseded() {
        assertThat(one.write(report(1, "a", 1), report(1, "a", 1), report(1, "a", 2)))
                .containsExactly(APPLIED, DUPLICATE, SUPERSEDED);
        assertThat(fields(one, "car")).isEqualTo(Map.of("a", 1.0));
    }

    @Test
    void regionsHearOfLateFieldsAndThoseOfMarks() {
        one.write(CAR + "seq:5");
        one.heard.clear();
        one.write(report(4, "a", 1), RATING, report(3, "a", 2));
        assertThat(one.heard).hasSize(2);
    }

    @Test
    void aDigestCoversValues() {
        one.write(report(1, "a", 1));
        twin.write(report(1, "a", 2));
        assertThat(digest(one)).isNotEqualTo(digest(twin));
    }

    @Test
    void aSupersededRestoreAddsFieldsButNoneThatHaveBeenReplacedOrDropped() {
        one.write(report(1, "battery", 50), RATING);
        List<Write> backup = one.objects().stream().map(TestTable::restoring).toList();
        twin.write(CAR + "seq:2");

        twin.apply(backup);
        assertThat(fields(twin, "car")).isEqualTo(Map.of("battery", 50.0, "rating", 4.5));
        twin.write(CAR + "seq:3 fields{}", "id:'car' op:MARK mark{key:'d' drop_fields:'rating'}", CAR + "seq:4");
        twin.apply(backup);
        assertThat(fields(twin, "car")).isEmpty();
    }

    @Test
    void anIdIsForgottenWithItsReportsFieldsButNotWithThoseOfMarks() {
        one.write(report(1, "a", 1) + " ttl_seconds:1");
        twin.write(RATING);
        for (TestTable table : List.of(one, twin)) {
            table.snapshot += 1000 * TestTable.SECOND;
            table.write("op:FORGET forget{gone_seconds:60}");
        }
        assertThat(one.table.weight()).isZero();
        assertThat(fields(twin, "car")).containsOnlyKeys("rating");
    }

    @Test
    void aLateRemovalThatEndsAMarksFieldKeepsTheIdForAWhile() {
        one.write(CAR + "seq:1", RATING, CAR + "seq:3 ttl_seconds:1");
        one.snapshot += 1000 * TestTable.SECOND;
        List<Write> backup = one.objects().stream()
                .map(object -> TestTable.restoring(
                        object.toBuilder().setExported(one.snapshot).build()))
                .toList();

        one.write("id:'car' op:REMOVE seq:2", "op:FORGET forget{gone_seconds:60}");
        one.apply(backup);

        assertThat(fields(one, "car")).isEmpty();
    }

    @Test
    void marksCanSetOnlySoMany() {
        String mark = "id:'car' op:MARK mark{key:'%1$d' set_fields{key:'%1$d'}}";
        assertThat(one.write(IntStream.rangeClosed(0, Limits.FIELDS)
                        .mapToObj(mark::formatted)
                        .toArray(String[]::new)))
                .endsWith(APPLIED, INVALID);
        assertThat(fields(one, "car")).hasSize(Limits.FIELDS);
    }

    /** No two reports or removals have the same seq. */
    private static Write write(SplittableRandom random, int number) {
        var write = Write.newBuilder().setId("car-" + random.nextInt(12));
        if (random.nextInt(3) == 0) {
            write.setOp(Write.Op.MARK)
                    .getMarkBuilder()
                    .setKey("key-" + number)
                    .setCondition(Filter.getDefaultInstance());
            return write.build();
        }
        int order = number + random.nextInt(60);
        write.setEpoch(order / 500).setSeq(order % 500 * 10_000L + number);
        return (random.nextInt(8) == 0
                        ? write.setOp(Write.Op.REMOVE)
                        : write.setLon(1).setLat(2))
                .build();
    }

    private static String report(int seq, String field, double value) {
        return CAR + "seq:" + seq + " fields{values{key:'" + field + "' value:" + value + "}}";
    }

    /** As regions get them. */
    private static Map<String, Double> fields(TestTable table, String id) {
        int slot = table.table.index.find(id.getBytes(StandardCharsets.UTF_8), 0, id.length());
        return table.table.fields.read(slot, new FieldSet()).toMessage().getValuesMap();
    }

    private static long digest(TestTable table) {
        try (var digest = new TableDigest(table.table, Level.SIX)) {
            digest.advance(Integer.MAX_VALUE);
            return digest.value();
        }
    }
}
