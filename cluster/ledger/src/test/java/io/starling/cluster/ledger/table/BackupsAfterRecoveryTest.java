package io.starling.cluster.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.FenceOp;
import io.starling.api.v1.Outcome;
import io.starling.cluster.env.Level;
import io.starling.cluster.ledger.table.BackedUpTable.Backup;
import io.starling.model.Restores;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores across a break in a cluster's history. */
class BackupsAfterRecoveryTest {
    private static final String REPORT = "id:'car' lon:1 lat:2 seq:";
    private static final String REMOVAL = "id:'car' op:REMOVE seq:";
    private static final String BAN = "id:'car' op:MARK mark{add:'banned' key:'ban'}";
    private static final String PARDON = "id:'car' op:MARK mark{drop:'banned' key:'pardon'}";

    private final BackedUpTable first = new BackedUpTable();
    private final BackedUpTable second = new BackedUpTable(first);

    @Test
    void anIdThatWasReusedInTheLostTimeComesBack() {
        first.write(REPORT + 8, REMOVAL + 9);
        second.write(REPORT + 8, REMOVAL + 9);
        Backup older = first.backup();
        first.forget();
        first.write(REPORT + 1, BAN);
        Backup newer = first.backup();
        second.recoverFrom(first);

        assertThat(second.restore(newer)).isEmpty();
        assertThat(second.object("car").getSeq()).isEqualTo(1);
        assertThat(second.restore(older)).containsExactly("car");
        assertThat(second.write(REPORT + 2)).containsExactly(Outcome.APPLIED);

        assertThat(second.restore(newer)).isEmpty();
        assertThat(second.object("car").getSeq()).isEqualTo(2);
        assertThat(second.object("car").getMarksList()).containsExactly("banned");
    }

    @Test
    void aLostChangeOfARestoredMarkIsInTheNextBackupOnceItIsBack() {
        var survivor = new BackedUpTable(first);
        var last = new BackedUpTable(first);
        first.write(REPORT + 1, PARDON);
        Backup move = first.backup();
        second.restore(move);
        last.restore(second.backup());
        survivor.restore(move);
        second.write(BAN);
        Backup lost = second.backup();
        survivor.recoverFrom(second);
        survivor.restore(lost);

        assertThat(last.restore(survivor.backup())).isEmpty();

        assertThat(last.object("car").getMarksList()).containsExactly("banned");
    }

    @ParameterizedTest(name = "another has claimed it in the lost time: {0}")
    @ValueSource(booleans = {false, true})
    void aReleaseAfterARecoveryEndsNoOthersClaimUnnamed(boolean claimedAgain) {
        String claim = "id:'car' op:MARK mark{add:'claimed' holder:'%1$s' key:'%1$s'}";
        String release = "id:'car' op:MARK mark{drop:'claimed' holder:'one' key:'end'}";
        List.of(first, second).forEach(table -> table.write(REPORT + 1, claim.formatted("one")));
        if (claimedAgain) {
            first.write(release, claim.formatted("two"));
        }
        Backup lost = first.backup();
        second.recoverFrom(first);
        second.write(release);

        assertThat(second.restore(lost)).hasSize(claimedAgain ? 1 : 0);
        assertThat(second.object("car").getMarksList()).isEmpty();
    }

    @Test
    void theBackupsOfAnotherSpaceKeepTheirOrder() {
        first.write(REPORT + 1, BAN);
        Backup older = first.backup();
        first.write(PARDON);
        Backup newer = first.backup();
        second.write();
        second.recoverFrom(first);
        second.made = second.steps.rows.snapshot;

        assertThat(second.restore(older)).isEmpty();
        assertThat(second.restore(newer)).isEmpty();

        assertThat(second.object("car").getMarksList()).isEmpty();
    }

    @Test
    void aBackupFromBeforeARecoveryRevivesNothingThatALaterOneLacks() {
        first.write(REPORT + 1);
        Backup older = first.backup();
        first.write(REMOVAL + 2);
        first.recoverFrom(first);
        first.forget();
        second.restore(first.backup());

        assertThat(second.restore(older)).containsExactly("car");
    }

    @Test
    void aLaterBackupEndsOrNamesABanWhoseBackupWasNotNoted() {
        first.write(REPORT + 1, BAN);
        second.take(List.of(), Restores.writesOf(first.backup().objects().get(0)));
        first.write(PARDON);

        boolean named = second.restore(first.backup()).contains("car");

        assertThat(named || second.object("car").getMarksList().isEmpty()).isTrue();
    }

    @Test
    void anOlderBackupRevivesNoBanThatAnUnnotedOneHadLifted() {
        first.write(REPORT + 1, BAN);
        Backup older = first.backup();
        first.write(PARDON);
        second.take(List.of(), Restores.writesOf(first.backup().objects().get(0)));

        assertThat(second.restore(older)).containsExactly("car");
        assertThat(second.object("car").getMarksList()).isEmpty();
    }

    @Test
    void aLateFirstWriteAfterTheUpgradeCastsNoDoubtOnEarlierBackups() {
        second.steps.rows.format = 5;
        second.write(REPORT + 1);
        second.steps.rows.format = Level.EIGHT;
        second.write();
        Backup afterTheUpgrade = first.backup();

        second.write(REPORT + 2);

        try (TableImage image = second.steps.rows.table.image()) {
            assertThat(image.unnotedUntil()).isLessThan(afterTheUpgrade.id().getSnapshot());
        }
    }

    @ParameterizedTest(name = "from level {0}")
    @ValueSource(ints = {5, 7})
    void fencesWithoutObjectsAreInDoubtIfTheyHaveMigrated(int level) {
        var depot = FenceOp.newBuilder();
        depot.getPutBuilder().setName("depot").setVersion(1).getCircleBuilder().setMeters(100);
        second.steps.rows.format = level;
        second.steps.take(second.steps.after(1).setLevel(level).build(), List.of(depot.build()), List.of());
        long put = second.steps.rows.snapshot;
        second.steps.rows.format = Level.EIGHT;
        second.write();
        second.steps.reload();

        try (TableImage image = second.steps.rows.table.image()) {
            assertThat(image.unnotedUntil() >= put).isEqualTo(level < Level.SIX);
        }
    }

    @Test
    void aBackupFromAfterARecoveryEndsWhatItLacks() {
        first.write(REPORT + 1);
        second.restore(first.backup());
        first.write(REMOVAL + 2);
        first.recoverFrom(first);
        first.forget();

        assertThat(second.restore(first.backup())).isEmpty();
        assertThat(second.object("car").getPlaced()).isFalse();
    }

    @Test
    void aBackupFromTheLostTimeRevivesNothingThatALaterOneLacks() {
        second.write();
        first.write(REPORT + 1);
        Backup lost = first.backup();
        second.recoverFrom(first);
        second.write(REMOVAL + 2);
        second.forget();
        var third = new BackedUpTable(first);
        third.restore(second.backup());

        assertThat(third.restore(lost)).containsExactly("car");
        assertThat(third.backup().objects()).isEmpty();
        assertThat(third.restoreWithForgotten(lost)).isEmpty();
        assertThat(third.object("car").getPlaced()).isTrue();
    }

    @Test
    void aBackupFromTheLostTimeLeavesTheNextCarWithItsId() {
        second.write();
        first.write(REPORT + 8, REMOVAL + 9);
        Backup lost = first.backup();
        second.recoverFrom(first);
        second.write(REPORT + 2);

        assertThat(second.restore(lost)).containsExactly("car");
        assertThat(second.write(REPORT + 3)).containsExactly(Outcome.APPLIED);
    }

    @Test
    void theOlderOfTwoBackupsFromTheLostTimeRevivesNothing() {
        second.write();
        first.write(REPORT + 1);
        Backup older = first.backup();
        first.write(REMOVAL + 2);
        first.forget();
        Backup newer = first.backup();
        second.recoverFrom(first);
        second.restore(newer);

        assertThat(second.restore(older)).containsExactly("car");
        assertThat(second.backup().objects()).isEmpty();
    }

    @Test
    void aBanThatCameThroughABackupOfTheLostTimeIsNotTheClustersOwn() {
        var third = new BackedUpTable(first);
        third.write();
        first.write(REPORT + 1, BAN);
        second.restore(first.backup());
        Backup lost = second.backup();
        third.recoverFrom(second);
        third.restore(lost);
        first.write(PARDON);

        assertThat(third.restore(first.backup())).containsExactly("car");
    }
}
