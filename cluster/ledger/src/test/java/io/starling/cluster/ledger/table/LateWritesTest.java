package io.starling.cluster.ledger.table;

import static io.starling.api.v1.Outcome.APPLIED;
import static io.starling.api.v1.Outcome.DUPLICATE;
import static io.starling.api.v1.Outcome.INVALID;
import static io.starling.api.v1.Outcome.REFUSED;
import static io.starling.api.v1.Outcome.SUPERSEDED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Level;
import io.starling.cluster.rows.GrowthLimit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What reports, removals and restores do that are no newer than the stored report. */
class LateWritesTest {
    private static final String PLAIN = "id:'car' lon:1 lat:2 speed:0 seq:";
    private static final String FREE = "tags{values:'free'} " + PLAIN;
    private static final String BUSY = "tags{values:'busy'} " + PLAIN;
    private static final String REMOVE = "id:'car' op:REMOVE seq:";
    private static final String BAN = "id:'car' op:MARK mark{add:'banned' key:'ban'}";

    private final TestTable table = new TestTable();

    private record Delivery(List<Write> arrivals, List<Write> invalid) {}

    @ParameterizedTest(name = "seed {0}, level {1}")
    @CsvSource({"1, 6", "2, 6", "3, 6", "1, 7", "2, 7", "3, 7"})
    void anyOrderOfReportsAndRemovalsEndsAsTheirOwnOrderDoes(long seed, int level) {
        var random = new Random(seed);
        for (int trial = 0; trial < 300; trial++) {
            List<Write> life = life(random);
            var shuffled = new TestTable();
            shuffled.format = level;
            shuffled.write(BAN);

            Delivery delivery = deliver(life, shuffled, random);

            var inOrder = new TestTable();
            inOrder.write(BAN);
            inOrder.apply(life.stream()
                    .filter(write -> !delivery.invalid.contains(write))
                    .toList());
            assertAlike(shuffled, inOrder, life, delivery);
        }
    }

    @ParameterizedTest(name = "seed {0}, level {1}")
    @CsvSource({"1, 6", "2, 6", "3, 6", "1, 7", "2, 7", "3, 7"})
    void aBackupStandsForTheWritesBeforeItWheneverItIsRestored(long seed, int level) {
        var random = new Random(seed);
        for (int trial = 0; trial < 300; trial++) {
            List<Write> life = life(random);
            int saved = random.nextInt(1, life.size());
            int banned = random.nextInt(saved + 1);
            var lost = new TestTable();
            List<Write> before = new ArrayList<>(life.subList(0, saved));
            before.add(banned, TestTable.parse(BAN));
            lost.apply(before);
            // The new cluster may read its queue again from before the backup.
            List<Write> writes = new ArrayList<>(life.subList(random.nextInt(saved + 1), life.size()));
            Write restore = TestTable.restoring(level == Level.SIX ? lost.object("car") : lost.exported());
            writes.add(restore);
            var rebuilt = new TestTable();
            rebuilt.format = level;

            Delivery delivery = deliver(writes, rebuilt, random);

            life.subList(saved, life.size()).stream()
                    .filter(write -> !delivery.invalid.contains(write))
                    .forEach(write -> lost.apply(List.of(write)));
            assertAlike(rebuilt, lost, life, delivery);
        }
    }

    @Test
    void lateTagsReachTheFeedAndTheFollowersButNoEarlierImage() {
        table.write(FREE + 1, PLAIN + 3);
        List<String> followed = new ArrayList<>();
        table.table.followed.follow(
                ByteString.copyFromUtf8("car"),
                table.snapshot,
                (snapshot, member, labels) -> followed.add(labels.substring(2).toStringUtf8()));
        StoredObject before = table.object("car");
        table.heard.clear();

        try (TableImage image = table.table.image()) {
            assertThat(table.write(BUSY + 2, FREE + 1)).containsOnly(SUPERSEDED);
            assertThat(image.stored(0, table.snapshot)).contains(before);
        }

        table.table.followed.onStepTaken(table.snapshot);
        assertThat(table.heard).containsExactly("labels 0");
        assertThat(followed).containsExactly("free", "busy");
    }

    @Test
    void lateTagsWithoutRoomAreRefusedAndApplyAtTheirRetry() {
        table.write(PLAIN + 3);
        table.limit = GrowthLimit.of(1, true);
        String large = "tags{values:['%s','%s','c','d','e','f']} ".formatted("a".repeat(128), "b".repeat(128));

        assertThat(table.write(large + PLAIN + 2)).containsExactly(REFUSED);
        table.limit = GrowthLimit.ANY;
        assertThat(table.write(large + PLAIN + 2)).containsExactly(SUPERSEDED);
        assertThat(table.object("car").getTagsList()).hasSize(6);
    }

    @Test
    void aLateRemovalLeavesAClaimThatWasMadeOrRenewedAfterANewerReport() {
        String claim = "id:'car' op:MARK ttl_seconds:60 mark{add:'claimed' holder:'a' key:'1'}";
        table.write(FREE + 1, PLAIN + 3, claim, REMOVE + 2);
        assertThat(table.object("car").getMarksList()).containsExactly("claimed");
        assertThat(table.object("car").getTagsList()).isEmpty();

        table.write(PLAIN + 5, "id:'car' op:MARK ttl_seconds:60 mark{renew:true holder:'a'}", PLAIN + 7, REMOVE + 4);
        assertThat(table.object("car").getMarksList()).containsExactly("claimed");

        table.heard.clear();
        assertThat(table.write(REMOVE + 6)).containsExactly(SUPERSEDED);
        assertThat(table.object("car").getMarksList()).isEmpty();
        assertThat(table.heard).containsExactly("labels 0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"stays", "is released", "expires", "is restored", "is restored after the removal"})
    void aLateRemovalEndsAnOlderMarkBesideAClaimThat(String fate) {
        String claim = "id:'car' op:MARK ttl_seconds:60 mark{add:'a-claim' holder:'a' key:'1'}";
        table.write(FREE + 1, BAN, PLAIN + 3, claim, PLAIN + 4);
        table.reload();
        TestTable target = fate.startsWith("is restored") ? new TestTable() : table;
        switch (fate) {
            case "is released" -> table.write("id:'car' op:MARK mark{drop:'a-claim' holder:'a' key:'2'}");
            case "expires" -> table.snapshot += 61 * TestTable.SECOND;
            case "is restored after the removal" -> target.write(REMOVE + 2, PLAIN + 5);
            default -> {}
        }
        if (fate.startsWith("is restored")) {
            target.apply(List.of(TestTable.restoring(table.exported())));
        } else {
            table.write(REMOVE + 0);
            assertThat(table.object("car").getMarksList()).contains("banned");
        }

        target.write(REMOVE + 2);

        boolean ended = fate.equals("is released") || fate.equals("expires");
        assertThat(target.object("car").getMarksList()).isEqualTo(ended ? List.of() : List.of("a-claim"));
    }

    @Test
    void onlyARepeatOfTheStoredReportIsADuplicate() {
        long now = table.snapshot / 1000;
        table.write("fix_time:" + (now - 9) + " " + FREE + 1);
        StoredObject stored = table.object("car");

        assertThat(table.write("fix_time:" + (now - 5) + " " + FREE + 1, PLAIN + 1))
                .containsOnly(SUPERSEDED);
        assertThat(table.write("fix_time:" + (now - 9) + " " + FREE + 1)).containsOnly(DUPLICATE);
        assertThat(table.write("id:'car' lon:1 lat:3 seq:1", BUSY + 1, REMOVE + 1))
                .containsOnly(SUPERSEDED);
        assertThat(table.object("car")).isEqualTo(stored);
        assertThat(table.write(REMOVE + 2, REMOVE + 2, FREE + 2)).containsExactly(APPLIED, DUPLICATE, SUPERSEDED);
        assertThat(table.object("car").getTagsList()).isEmpty();
    }

    @Test
    void aReportThatHadExpiredWhenItAppliedSaysSoAtEachAttempt() {
        String old = "ttl_seconds:5 fix_time:" + (table.snapshot / 1000 - 6000) + " " + PLAIN;

        assertThat(table.results(old + 1, old + 1, PLAIN + 2, old + 3, old + 1))
                .extracting(result -> result.outcome() + " " + result.detail().getExpired())
                .containsExactly("APPLIED true", "DUPLICATE true", "APPLIED false", "APPLIED true", "SUPERSEDED false");
    }

    @Test
    void whatFormatFourStoredCountsAsBeingAsNewAsItsReport() {
        table.format = 4;
        table.write(FREE + 1, BAN, PLAIN + 5, BUSY + 2);
        table.reload();
        table.format = 5;

        table.write(PLAIN + 7, BUSY + 3, REMOVE + 4);
        assertThat(table.object("car").getTagsList()).containsExactly("free");
        assertThat(table.object("car").getMarksList()).containsExactly("banned");
        table.write(BUSY + 6);
        assertThat(table.object("car").getTagsList()).containsExactly("busy");
    }

    @Test
    void aBackupWithoutVersionsGivesItsTagsToACarThatHasReportedNone() {
        String restore = "id:'car' op:RESTORE stored{seq:5 placed:true tags:'free'}";

        table.write(PLAIN + 9, restore, BUSY + 4);
        assertThat(table.object("car").getTagsList()).containsExactly("free");
        table.write("tags{} " + PLAIN + 6, restore);
        assertThat(table.object("car").getTagsList()).isEmpty();
    }

    @Test
    void versionsTakeMemoryOnlyWhileTagsAreOlderThanTheirReport() {
        table.write(FREE + 1, BUSY + 2, "id:'van' lon:1 lat:2 seq:1", "id:'van' lon:1 lat:2 seq:2");
        assertThat(table.table.versions.bytes()).isZero();

        table.write(PLAIN + 3, REMOVE + 4);
        assertThat(table.table.versions.bytes()).isPositive();
        table.snapshot += 100 * TestTable.SECOND;
        table.write("op:FORGET forget{gone_seconds:60}");
        assertThat(table.table.versions.bytes()).isZero();
    }

    /** One car's reports and removals in their own order. Some are in a later epoch, or have the highest seq there is. */
    private static List<Write> life(Random random) {
        List<String> kinds = List.of(PLAIN, PLAIN, PLAIN, PLAIN, FREE, BUSY, "tags{} " + PLAIN, REMOVE);
        List<Write> life = new ArrayList<>();
        long epoch = 0;
        long seq = -1;
        for (int count = random.nextInt(2, 9); count > 0; count--) {
            if (seq == Long.MAX_VALUE || random.nextInt(6) == 0) {
                epoch++;
                seq = -1;
            }
            seq = random.nextInt(12) == 0 ? Long.MAX_VALUE : seq + 1;
            life.add(TestTable.parse(kinds.get(random.nextInt(kinds.size())) + seq + " epoch:" + epoch));
        }
        return life;
    }

    /** Applies the writes in any order, some twice, and with checkpoints between them. */
    private static Delivery deliver(List<Write> writes, TestTable target, Random random) {
        List<Write> arrivals = new ArrayList<>(writes);
        writes.stream().filter(write -> random.nextInt(3) == 0).forEach(arrivals::add);
        Collections.shuffle(arrivals, random);
        List<Write> invalid = new ArrayList<>();
        for (Write write : arrivals) {
            if (target.apply(List.of(write)).get(0).outcome() == INVALID) {
                invalid.add(write);
            }
            if (random.nextInt(8) == 0) {
                target.reload();
            }
        }
        return new Delivery(arrivals, invalid);
    }

    /** Only the highest seq can fill a trail within so few writes. A write that is called invalid must be as if it was never sent. */
    private static void assertAlike(TestTable actual, TestTable expected, List<Write> life, Delivery delivery) {
        if (actual.format == Level.SIX || life.stream().allMatch(write -> write.getSeq() < Long.MAX_VALUE)) {
            assertThat(delivery.invalid).isEmpty();
        }
        assertThat(timeless(actual)).as("%s", delivery).isEqualTo(timeless(expected));
    }

    private static StoredObject timeless(TestTable target) {
        return target.object("car").toBuilder().clearReported().build();
    }
}
