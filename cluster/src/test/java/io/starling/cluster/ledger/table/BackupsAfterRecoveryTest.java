package io.starling.cluster.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.cluster.ledger.table.BackedUpTable.Backup;
import io.starling.model.Restores;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    @ExpectedToFail(
            value = "loss-6: backups from before and after a recovery count as unrelated",
            withExceptions = AssertionError.class)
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
    @ExpectedToFail(
            value = "loss-6: a restore below level 6 notes no backup, so its marks count as written here",
            withExceptions = AssertionError.class)
    void aLaterBackupEndsOrNamesABanWhoseBackupWasNotNoted() {
        first.write(REPORT + 1, BAN);
        second.take(List.of(), Restores.writesOf(first.backup().objects().get(0)));
        first.write(PARDON);

        boolean named = second.restore(first.backup()).contains("car");

        assertThat(named || second.object("car").getMarksList().isEmpty()).isTrue();
    }
}
