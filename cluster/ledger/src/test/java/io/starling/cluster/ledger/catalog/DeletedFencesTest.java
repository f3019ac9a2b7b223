package io.starling.cluster.ledger.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.DeleteSpaceRequest;
import io.starling.api.v1.FenceRestore;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Space;
import io.starling.cluster.env.Level;
import io.starling.cluster.rows.GrowthLimit;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.wire.CommonRow;
import io.starling.cluster.wire.Step;
import io.starling.model.GravePairs;
import io.starling.model.SpacePrefix;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deletions take bounded memory. A second catalog, which keeps starting again from its image, must give the same outcomes. */
class DeletedFencesTest {
    /** As on a heap of 64 MB. */
    private static final long CEILING = 400 << 10;

    private static final int RIDES_PER_SECOND = 50;
    private static final int HOUR = 3600;

    private final Catalog steady = new Catalog();
    private Catalog restarted = new Catalog();
    private int second;

    @Test
    void fiftyRidesASecondNeverFillTheMemoryAndNoLatePutOrRestoreRevivesOne() {
        ride(HOUR * 5 / 4);
        long weight = steady.editions.weight();
        ride(HOUR);

        assertThat(steady.editions.weight()).isLessThan(weight + 2 * CEILING);
        for (int ride = (second - HOUR) * RIDES_PER_SECOND; ride < second * RIDES_PER_SECOND; ride += 97) {
            assertThat(apply(put(ride, 1))).isEqualTo(Outcome.SUPERSEDED);
            assertThat(apply(delete(ride))).isEqualTo(Outcome.DUPLICATE);
        }
        var restore = FenceRestore.newBuilder().setOwn(true);
        restore.getBackupBuilder().setSnapshot(snapshotAt(1));
        assertThat(apply(put(0, 1).setRestore(restore))).isEqualTo(Outcome.CONFLICT);
        assertThat(apply(put(0, 1).setRestore(restore.setRevive(true)))).isEqualTo(Outcome.APPLIED);
        assertThat(apply(put((second - HOUR) * RIDES_PER_SECOND, 3))).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void onceDeletionsAreForgottenAPutMustSayWhenItWasSent() {
        ride(HOUR / 2);
        assertThat(apply(put(-1, 1).setPutSeen(0))).isEqualTo(Outcome.APPLIED);
        ride(HOUR);
        restart();
        assertThat(steady.head().getDeletionsForgotten()).isPositive();

        assertThat(apply(put(0, 1).setPutSeen(0))).isEqualTo(Outcome.INVALID);
        assertThat(apply(put(0, 1).setPutSeen(snapshotAt(0)))).isEqualTo(Outcome.REFUSED);
        assertThat(apply(put(-1, 1).setPutSeen(0))).isEqualTo(Outcome.DUPLICATE);
        assertThat(apply(put(0, 1).setPutSeen(snapshotAt(second - HOUR + 1)))).isEqualTo(Outcome.APPLIED);
        assertThat(apply(put(0, 1).setPutSeen(snapshotAt(second)))).isEqualTo(Outcome.DUPLICATE);
        assertThat(apply(put(1, 1))).as("a row of level 6").isEqualTo(Outcome.APPLIED);
    }

    @Test
    void aTableThatIsBehindStillFindsAFenceWhoseDeletionHasLostItsName() {
        for (int ride = 0; ride < 5000; ride++) {
            begin();
            apply(put(ride, 1));
            apply(delete(ride));
        }
        assertThat(steady.head().getBuriedThrough()).isPositive();
        apply(put(0, 3));
        restart();

        assertThat(steady.named("pickup-0", 1)).isNotNull();
        assertThat(restarted.named("pickup-0", 1)).isNotNull();
        assertThat(restarted.named("pickup-0", 2)).isNull();
    }

    @ParameterizedTest(name = "a recovery skips {0} steps")
    @ValueSource(ints = {0, 1000})
    void aSpacesFencesAreDeletedInBoundedSteps(int skipped) {
        begin();
        apply(CommonRow.newBuilder().setPutSpace(Space.newBuilder().setName("big")));
        int space = steady.spaces.lastNumber();
        for (int ride = 0; ride < 10_000; ride++) {
            CommonRow.Builder row = put(ride, 1);
            row.getPutBuilder().setName(SpacePrefix.name(space, "f" + ride));
            apply(row);
        }
        begin();
        apply(CommonRow.newBuilder()
                .setDeleteSpace(DeleteSpaceRequest.newBuilder().setName("big")));
        second += skipped;

        for (int left = 10_000; left > 0; begin()) {
            assertThat(left - steady.fenceCount()).isLessThanOrEqualTo(1024);
            left = steady.fenceCount();
            restart();
            assertThat(restarted.spaces.sweepsAt(second + 1L)).isEqualTo(left > 0);
        }
    }

    @Test
    void aFullClusterMovesNoFenceButDeletesIt() {
        begin();
        apply(put(0, 0));
        int full = GrowthLimit.of(CEILING, false);

        assertThat(steady.apply(put(0, 1).build(), full).getOutcome()).isEqualTo(Outcome.REFUSED);
        assertThat(steady.apply(delete(0).build(), full).getOutcome()).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void theLaterOfTwoBackupsFromALostTimeDeletesTheEarlierOnesFence() {
        second = 10;
        begin();
        var restore = FenceRestore.newBuilder().setOwn(true);
        restore.getBackupBuilder().setOrigin(7).setSnapshot(snapshotAt(1));
        apply(put(0, 1).setRestore(restore));
        restore.getBackupBuilder().setSnapshot(snapshotAt(2));

        assertThat(apply(delete(0).setRestore(restore))).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void aLaterBackupPutsAFenceWhoseRestoredDeletionIsBuried() {
        var restore = FenceRestore.newBuilder();
        restore.getBackupBuilder().setOrigin(7).setSnapshot(1);
        for (int ride = 0; ride < 5000; ride++) {
            begin();
            apply(delete(ride).setRestore(restore));
        }
        assertThat(steady.head().getBuriedThrough()).isPositive();
        restart();
        restore.getBackupBuilder().setSnapshot(2);

        assertThat(apply(put(0, 3).setRestore(restore))).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void aLaterBackupPutsFencesWhoseDeletionsFromTwoBackupsAreBuriedTogether() {
        for (int ride = 0; ride < 5000; ride++) {
            begin();
            apply(delete(ride).setRestore(backup(1 + ride % 2)));
        }
        restart();

        assertThat(apply(put(0, 3).setRestore(backup(3)))).isEqualTo(Outcome.APPLIED);
        assertThat(apply(put(1, 3).setRestore(backup(3)))).isEqualTo(Outcome.APPLIED);
        assertThat(apply(put(3, 3).setRestore(backup(1)))).isEqualTo(Outcome.SUPERSEDED);
    }

    @Test
    void aBackupHasEveryDeletionThatStillCounts() {
        ride(100);
        List<CommonRow> rows = exported();

        assertThat(rows.stream()
                        .mapToLong(row -> row.hasGraves()
                                ? new GravePairs(row.getGraves().getGraves().getPairs()).size()
                                : 1)
                        .sum())
                .isEqualTo(100L * RIDES_PER_SECOND);
    }

    @Test
    void restoredGravesKeepLatePutsOutOfAnotherSpaceAndTakeTheirMemoryOnce() {
        ride(100);
        List<CommonRow> graves =
                exported().stream().filter(CommonRow::hasGraves).toList();
        apply(CommonRow.newBuilder().setPutSpace(Space.newBuilder().setName("copy")));
        int space = steady.spaces.lastNumber();

        for (Outcome expected : List.of(Outcome.APPLIED, Outcome.DUPLICATE)) {
            for (CommonRow each : graves) {
                CommonRow.Builder row = each.toBuilder().setRestore(backup(1));
                row.getGravesBuilder().setSpace(space);
                assertThat(apply(row)).isEqualTo(expected);
            }
            restart();
        }

        for (int version = 1; version <= 3; version++) {
            CommonRow.Builder row = put(0, version);
            row.getPutBuilder().setName(SpacePrefix.name(space, "pickup-0"));
            assertThat(apply(row)).isEqualTo(version < 3 ? Outcome.SUPERSEDED : Outcome.APPLIED);
        }
    }

    @Test
    void theHighestRestoredDeletionCountsUntilTheSpaceHasOneOfItsOwn() {
        begin();
        apply(put(1, 1));
        apply(delete(0).setRestore(backup(1)));
        apply(graves(Map.of("pickup-0", 9L, "pickup-1", 9L), 3));
        apply(graves(Map.of("pickup-0", 4L), 2));
        restart();

        assertThat(apply(put(0, 8))).isEqualTo(Outcome.SUPERSEDED);
        assertThat(apply(delete(1))).isEqualTo(Outcome.APPLIED);
        assertThat(apply(put(1, 3))).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void theOldGravesOfALargerClusterDoNotFillThisOne() {
        second = 2 * HOUR;
        ride(100);
        for (int lot = 0; lot < 100; lot++) {
            String prefix = lot + "-";
            begin();
            assertThat(apply(graves(
                            IntStream.range(0, GravePairs.MOST)
                                    .boxed()
                                    .collect(Collectors.toMap(n -> prefix + n, n -> 2L)),
                            1)))
                    .isIn(Outcome.APPLIED, Outcome.SUPERSEDED);
        }

        assertThat(steady.editions.weight()).isLessThan(7 * CEILING);
    }

    private List<CommonRow> exported() {
        CatalogImage image = steady.editions.imageAt(steady.editions.count());
        return IntStream.range(0, image.slots())
                .boxed()
                .flatMap(slot -> image.rows(slot, snapshotAt(second)).stream())
                .toList();
    }

    private static CommonRow.Builder graves(Map<String, Long> versions, long backup) {
        var row = CommonRow.newBuilder().setRestore(backup(backup));
        row.getGravesBuilder().getGravesBuilder().setSnapshot(snapshotAt(0)).setPairs(GravePairs.encode(versions));
        return row;
    }

    private static FenceRestore.Builder backup(long snapshot) {
        var restore = FenceRestore.newBuilder();
        restore.getBackupBuilder().setOrigin(7).setSnapshot(snapshot);
        return restore;
    }

    private void ride(int seconds) {
        for (int end = second + seconds; second < end; ) {
            int first = second * RIDES_PER_SECOND;
            begin();
            for (int ride = first; ride < first + RIDES_PER_SECOND; ride++) {
                assertThat(apply(put(ride, 1))).isEqualTo(Outcome.APPLIED);
                assertThat(apply(delete(ride))).isEqualTo(Outcome.APPLIED);
            }
            checkpoint(steady);
            if (second % 10 == 0) {
                checkpoint(restarted);
            }
            if (second % 333 == 0) {
                restart();
            }
        }
    }

    private static void checkpoint(Catalog catalog) {
        catalog.editions.searchFrom(catalog.editions.count());
        catalog.raiseFloor(catalog.editions.count());
    }

    private void restart() {
        restarted = new Catalog(
                restarted.head(),
                restarted.editions.all().stream().map(Edition::stored).toList());
        assertThat(restarted.head().toBuilder().clearFloor().build())
                .isEqualTo(steady.head().toBuilder().clearFloor().build());
    }

    private void begin() {
        second++;
        Step step = Step.newBuilder()
                .setLevel(Level.ofThisRelease())
                .setNumber(second)
                .setSnapshot(snapshotAt(second))
                .build();
        steady.begin(step);
        restarted.begin(step);
    }

    private static long snapshotAt(int second) {
        return SimNode.EPOCH_MICROS + TimeUnit.SECONDS.toMicros(second);
    }

    private Outcome apply(CommonRow.Builder row) {
        int limit = GrowthLimit.of(CEILING, true);
        Outcome outcome = steady.apply(row.build(), limit).getOutcome();
        assertThat(restarted.apply(row.build(), limit).getOutcome()).isEqualTo(outcome);
        return outcome;
    }

    private static CommonRow.Builder put(int ride, long version) {
        var row = CommonRow.newBuilder();
        row.getPutBuilder()
                .setName("pickup-" + ride)
                .setVersion(version)
                .getCircleBuilder()
                .setLon(ride % 1000 / 100.0)
                .setLat(1)
                .setMeters(30);
        return row;
    }

    private static CommonRow.Builder delete(int ride) {
        var row = CommonRow.newBuilder();
        row.getDeleteBuilder().setName("pickup-" + ride).setVersion(2);
        return row;
    }
}
