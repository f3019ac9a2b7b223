package io.starling.cluster.ledger.table;

import static io.starling.api.v1.Outcome.APPLIED;
import static io.starling.api.v1.Outcome.DUPLICATE;
import static io.starling.api.v1.Outcome.SUPERSEDED;
import static io.starling.cluster.ledger.table.TestTable.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.cluster.port.Encodings;
import io.starling.cluster.rows.GrowthLimit;
import io.starling.cluster.rows.IdBytes;
import io.starling.cluster.rows.RowDictionary;
import io.starling.cluster.rows.RowShortener;
import io.starling.cluster.wire.ImagePart;
import io.starling.cluster.wire.ShardExceptions;
import io.starling.model.Limits;
import io.starling.model.ObjectState;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableTest {
    private final TestTable one = new TestTable();
    private final TestTable twin = new TestTable();

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2})
    void matchesAPlainModelThroughImagesAndRestores(long seed) {
        compare(seed, new PlainTable());
    }

    @Test
    void matchesItWhereTiesAreFarApart() {
        compare(3, new PlainTable());
    }

    private void compare(long seed, PlainTable model) {
        var random = new SplittableRandom(seed);
        var inputs = new RandomWrites(random);
        for (int step = 0; step < 300; step++) {
            // Only one of the two is told of the cuts between the entries.
            one.snapshot += random.nextLong(1, 10 * SECOND);
            one.table.reach(one.snapshot, null);
            one.snapshot += random.nextLong(1, 10 * SECOND);
            twin.snapshot = one.snapshot;
            model.reach(one.snapshot);
            List<Write> writes = inputs.entry(step, one.snapshot);
            List<Result> results = one.apply(writes);
            for (int i = 0; i < writes.size(); i++) {
                assertThat(results.get(i).withoutError()).isEqualTo(model.apply(writes.get(i), one.snapshot));
            }
            assertThat(twin.apply(writes)).isEqualTo(results);
            assertThat(twin.table.weight()).isEqualTo(one.table.weight());
            if (step % 20 == 0) {
                one.reload();
            }
        }
        // Marks expire in lookups and exports whether or not the table has been told.
        one.snapshot += 30 * SECOND;
        twin.snapshot = one.snapshot;
        model.reach(one.snapshot);
        assertThat(one.slots()).isEqualTo(twin.slots());
        model.objects.values().removeIf(object -> !object.hasSeq() && object.getMarksCount() == 0);
        assertThat(one.objects().stream().map(TableTest::underived))
                .containsExactlyInAnyOrderElementsOf(model.objects.values());
        for (StoredObject object : model.objects.values()) {
            assertThat(one.table
                            .present(object.getId().getBytes(StandardCharsets.UTF_8), one.snapshot)
                            .map(TableTest::underived))
                    .isEqualTo(PlainTable.isPresent(object, one.snapshot) ? Optional.of(object) : Optional.empty());
        }
        var restored = new TestTable();
        restored.snapshot = one.snapshot;
        restored.apply(one.objects().stream().map(TestTable::restoring).toList());
        assertThat(restored.objects()).isEqualTo(one.objects());
    }

    @Test
    void aReportWithoutASpeedGetsTheOneFromItsLastPlace() {
        long now = one.snapshot / 1000;
        one.write("id:'a' seq:1 lon:179.9999 lat:60 fix_time:" + (now - 3000));
        assertThat(one.object("a").getDerivedSpeedMicros()).isZero();
        one.write("id:'a' seq:2 lon:-179.9997 lat:60 fix_time:" + (now - 1000));
        one.reload();
        var shown = new ObjectState();
        one.table.readReport(0, shown);
        assertThat(~shown.speedMicros).as("22.2 m in 2 s").isBetween(11_100_000, 11_140_000);
        assertThat(shown.reported).isEqualTo((now - 1000) * 1000);
        assertThat(one.object("a").hasSpeedMicros()).isFalse();
    }

    @Test
    void aReportThatHasExpiredOnItsWayRemovesItsObjectAndIsRemembered() {
        one.write("id:'a' seq:1 lon:1 lat:2", "id:'a' seq:3 lon:1 lat:2 ttl_seconds:30 fix_time:0");
        assertThat(one.heard).containsExactly("place 0", "removed 0");
        one.write("op:FORGET forget{gone_seconds:60}");
        assertThat(one.write("id:'a' seq:2 lon:1 lat:2")).containsExactly(SUPERSEDED);
    }

    @Test
    void freesIdsTagsAndClaimsOfObjectsThatAreLongGone() {
        String[] reports = IntStream.range(0, 1000)
                .mapToObj(i -> "id:'id-%d' seq:1 lon:1 lat:2 ttl_seconds:%d tags{values:'tag-%d'}"
                        .formatted(i, i % 10 == 0 ? Limits.TTL_SECONDS : 1, i))
                .toArray(String[]::new);
        one.write(reports);
        one.write("id:'id-1' op:MARK mark{key:'k' add:'banned'}");
        one.snapshot += Table.TOMBSTONE_MICROS;
        IntStream.range(0, 600).forEach(i -> one.write("id:'busy' seq:1 lon:1 lat:2"));
        assertThat(one.table.ids()).isEqualTo(1001);
        one.snapshot += SECOND;
        IntStream.range(0, 600).forEach(i -> one.write("id:'busy' seq:1 lon:1 lat:2"));
        assertThat(one.table.ids()).isEqualTo(102);
        assertThat(one.table.labelSets.distinct()).isEqualTo(101);
        assertThat(one.table.keys.weight()).isZero();
        var again = one.write(reports);
        for (int i = 0; i < reports.length; i++) {
            assertThat(again.get(i)).isEqualTo(i % 10 == 0 || i == 1 ? DUPLICATE : APPLIED);
        }
        assertThat(one.table.slots()).isEqualTo(1001);
    }

    @Test
    void aTableOfIdsThatEachReportOnceLevelsOff() {
        for (int day = 1; day <= 600; day++) {
            one.snapshot += Table.TOMBSTONE_MICROS / 30;
            String report = "seq:1 lon:1 lat:2 ttl_seconds:1 id:'" + day + "-%d'";
            one.write(IntStream.range(0, 100).mapToObj(report::formatted).toArray(String[]::new));
        }
        assertThat(one.table.slots()).isBetween(30 * 100, 2 * 30 * 100);
    }

    @Test
    void mangledRowsLeaveAllCopiesAlikeAndWhole() {
        var random = new SplittableRandom(7);
        var inputs = new RandomWrites(random);
        twin.reload();
        for (int step = 1; step < 2000; step++) {
            one.snapshot += SECOND;
            twin.snapshot = one.snapshot;
            byte[] bytes = TestTable.pack(inputs.entry(step, one.snapshot)).toByteArray();
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            List<ByteString> entry = List.of(ByteString.copyFrom(bytes, 0, bytes.length - random.nextInt(3)));
            assertThat(exceptionsOf(one, entry)).isEqualTo(exceptionsOf(twin, entry));
        }
        one.reload();
        assertThat(one.slots()).isEqualTo(twin.slots());
    }

    @Test
    void entriesThatApplyTogetherDoWhatEachDoesAlone() {
        var random = new SplittableRandom(8);
        var inputs = new RandomWrites(random);
        for (int step = 1; step < 30; step++) {
            one.snapshot += Table.TOMBSTONE_MICROS / 3;
            twin.snapshot = one.snapshot;
            // Some steps outgrow the applier's buffer, and some hold more broken or empty entries than its group has
            // rows.
            List<ByteString> entries = new ArrayList<>();
            for (int i = random.nextInt(step % 5 == 0 ? 300 : 10); i >= 0; i--) {
                ByteString whole = step % 10 == 0 && i > 3
                        ? ByteString.copyFromUtf8("broken")
                        : TestTable.pack(inputs.entry(step * 10, one.snapshot));
                if (step % 10 == 5 || random.nextInt(8) == 0) {
                    entries.add(ByteString.EMPTY);
                }
                entries.add(random.nextInt(8) == 0 ? whole.substring(0, whole.size() / 2) : whole);
            }
            assertThat(exceptionsOf(one, entries))
                    .isEqualTo(entries.stream()
                            .flatMap(entry -> exceptionsOf(twin, List.of(entry)).stream())
                            .toList());
            assertThat(one.slots()).isEqualTo(twin.slots());
        }
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void anImageStaysAsItWasWhileItsTableGrowsWidensAndEmpties(long seed) {
        var random = new SplittableRandom(seed);
        var inputs = new RandomWrites(random);
        String trip = "id:'trip-%d' seq:1 lon:1 lat:2 ttl_seconds:1";
        one.write(IntStream.range(0, random.nextInt(4000, 9000))
                .mapToObj(trip::formatted)
                .toArray(String[]::new));
        for (int step = 0; step < 12; step++) {
            twin.snapshot = one.snapshot;
            List<Optional<StoredObject>> before = one.slots();
            try (TableImage image = one.table.image()) {
                List<ImagePart> parts = new ArrayList<>();
                for (int part = 0; part < image.partCount(); part++) {
                    one.snapshot += random.nextLong(10 * SECOND);
                    one.apply(inputs.entry(step * 30 + part, one.snapshot));
                    one.write("op:FORGET forget{gone_seconds:60 part:%d}".formatted(random.nextInt(20)));
                    parts.add(
                            Encodings.parse(ImagePart.parser(), image.part(part).toByteString()));
                }
                twin.table = TableImage.load(0, 1, parts);
                assertThat(twin.slots()).isEqualTo(before);
                assertThat(IntStream.range(0, image.slots()).mapToObj(slot -> image.stored(slot, twin.snapshot)))
                        .isEqualTo(before);
            }
        }
    }

    @Test
    void aRowWithoutTagsOwesNothingToTheRowsBeforeIt() {
        String tagged = "id:'%d' seq:1 lon:1 lat:2 tags{values:'free'}";
        one.write(IntStream.range(0, 3000).mapToObj(tagged::formatted).toArray(String[]::new));

        assertThat(one.write("id:'plain' seq:1 lon:1 lat:2")).containsExactly(APPLIED);
        assertThat(one.object("plain").getTagsList()).isEmpty();
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void shortenedRowsExpandToWhatTheyWereAndMangledOnesStopNothing(long seed) {
        var random = new SplittableRandom(seed);
        var inputs = new RandomWrites(random);
        var shortener = new RowShortener();
        var expander = new RowDictionary.Expander();
        for (int step = 0; step < 100; step++) {
            List<Write> writes = new ArrayList<>();
            for (int entries = step % 10 == 0 ? 100 : 2; entries > 0; entries--) {
                writes.addAll(inputs.entry(step, one.snapshot));
            }
            byte[] rows = TestTable.spell(writes).toByteArray();
            shortener.begin(rows.length);
            byte[] shortened = shortener.add(rows, 0, rows.length).toByteArray();
            var dictionary = new RowDictionary(shortener.dictionary());
            assertThat(expander.expand(ByteString.copyFrom(shortened), dictionary)
                            .toByteArray())
                    .isEqualTo(rows);

            shortened[random.nextInt(shortened.length)] = (byte) random.nextInt();
            var cutShort = new RowDictionary(
                    shortener.dictionary().substring(shortener.dictionary().size() / 2));
            assertThat(expander.expand(ByteString.copyFrom(shortened), cutShort))
                    .isNotEmpty();
        }
    }

    @Test
    void idsDifferByAnyOneByte() {
        for (int length = 1; length <= Limits.ID_BYTES; length++) {
            for (int at = 0; at < length + 2; at++) {
                for (int lead : List.of(0, 8)) {
                    byte[] other = new byte[lead + length + 2];
                    other[lead + at] = 1;
                    assertThat(IdBytes.equal(new byte[lead + length], lead, other, lead + 1, length))
                            .isEqualTo(at == 0 || at > length);
                }
            }
        }
    }

    @Test
    void shardsAreEvenAndNeverChange() {
        int[] counts = new int[64];
        for (int i = 0; i < 64_000; i++) {
            counts[IdBytes.shard((i % 2 == 0 ? "" + i : "vehicle-00000000-" + i).getBytes(StandardCharsets.UTF_8))]++;
        }
        assertThat(IntStream.of(counts)).allMatch(count -> count > 850 && count < 1150);
        assertThat(Stream.of("a", "car-1", "0123456789abcdefghij")
                        .map(id -> IdBytes.shard(id.getBytes(StandardCharsets.UTF_8))))
                .containsExactly(63, 14, 33);
    }

    private static List<ShardExceptions> exceptionsOf(TestTable target, List<ByteString> entries) {
        var step = new TestEntries(entries, GrowthLimit.ANY);
        new Applier(null).apply(target.table, step, target.snapshot);
        return step.told;
    }

    private static StoredObject underived(StoredObject object) {
        return object.toBuilder()
                .clearDerivedSpeedMicros()
                .clearTagsVersion()
                .clearMarksVersion()
                .clearOlderMarks()
                .build();
    }
}
