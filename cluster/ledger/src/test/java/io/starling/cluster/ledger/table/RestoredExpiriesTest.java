package io.starling.cluster.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.StoredObject;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A backup has a mark that the table has too, but with another expiry. */
class RestoredExpiriesTest {
    private static final String REPORT = "id:'car' lon:1 lat:2 seq:";

    private final BackedUpTable first = new BackedUpTable();
    private final BackedUpTable second = new BackedUpTable(first);

    @ParameterizedTest(name = "renewed at home: {0}")
    @ValueSource(booleans = {false, true})
    void aClaimThatComesBackLastsAsLongAsItsHolderWasTold(boolean atHome) {
        first.write(REPORT + 1, add("ride", 45));
        second.restore(first.backup());
        second.write(REPORT + 2);
        BackedUpTable renewer = atHome ? first : second;
        renewer.write("id:'car' op:MARK ttl_seconds:3600 mark{renew:true holder:'ride'}");
        Map<String, Long> told = expiries(renewer);
        BackedUpTable.Backup backup = second.backup();

        assertThat(first.restore(backup)).isEmpty();
        assertThat(first.restore(backup)).isEmpty();

        first.forget();
        assertThat(expiries(first)).isEqualTo(told).isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource({"45,0", "0,45", "45,3600", "3600,45"})
    void aBanThatComesBackToAnIdleClusterGetsItsNewExpiry(int before, int after) {
        first.write(REPORT + 1, add("", before));
        second.restore(first.backup());
        second.write(add("", after));

        assertThat(first.restore(second.backup())).isEmpty();
        assertThat(expiries(first)).isEqualTo(expiries(second));
    }

    @ParameterizedTest
    @CsvSource({"45,0", "0,45", "45,3600", "3600,45"})
    void aBanThatComesBackWithAnotherExpiryIsNamed(int before, int after) {
        first.write(REPORT + 1, add("", before));
        second.restore(first.backup());
        second.write(REPORT + 2);
        markAtHome();
        assertThat(first.restore(second.backup())).isEmpty();
        second.write(add("", after));

        assertThat(first.restore(second.backup())).containsExactly("car");
    }

    @Test
    void unrelatedBackupsThatDisagreeAreNamed() {
        var third = new BackedUpTable(first);
        first.write(REPORT + 1, add("", 45));
        second.write(REPORT + 2, add("", 0));

        assertThat(third.restore(first.backup())).isEmpty();
        assertThat(third.restore(second.backup())).containsExactly("car");
    }

    @Test
    void anOutageThatProlongedAMarkIsNoDispute() {
        first.write(REPORT + 1, add("", 45));
        BackedUpTable.Backup backup = first.backup();
        second.restore(backup);
        second.steps.take(second.steps.after(500).setDownMicros(400).build(), List.of(), List.of());

        assertThat(second.restore(backup)).isEmpty();
        assertThat(expiries(second)).isNotEqualTo(expiries(first));
    }

    @Test
    void anOutageOfTheOtherClusterIsNoDispute() {
        moveOut();
        outage(second);

        assertThat(first.restore(second.backup())).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "K58: a backup of 0.7.0 does not say where an expiry came from",
            withExceptions = AssertionError.class)
    void norIsItByABackupOfAnEarlierRelease() {
        moveOut();
        outage(second);
        BackedUpTable.Backup back = second.backup();
        List<StoredObject> earlier = back.objects().stream()
                .map(object -> object.toBuilder().clearExpiryOrigins().build())
                .toList();

        assertThat(first.restore(new BackedUpTable.Backup(back.id(), back.ancestors(), earlier, back.fences())))
                .isEmpty();
    }

    @Test
    void norIsTheOutageThatMadeTheFleetMove() {
        moveOut();
        outage(first);
        BackedUpTable.Backup back = second.backup();

        assertThat(first.restore(back)).isEmpty();
        assertThat(first.restore(back)).isEmpty();
    }

    @ParameterizedTest(name = "it was shortened on the way: {0}")
    @ValueSource(booleans = {false, true})
    void onTheWayBackThroughAThirdClusterOnlyAChangeIsNamed(boolean changed) {
        var third = new BackedUpTable(first);
        moveOut();
        outage(second);
        if (changed) {
            second.write(add("", 44));
        }
        third.restore(second.backup());
        third.write(REPORT + 3);
        outage(third);

        assertThat(first.restore(third.backup())).hasSize(changed ? 1 : 0);
    }

    private void moveOut() {
        first.write(REPORT + 1, add("", 45));
        second.restore(first.backup());
        second.write(REPORT + 2);
        markAtHome();
    }

    /** The first cluster can then no longer prove that the second has seen all its marks. */
    private void markAtHome() {
        first.write("id:'another' op:MARK mark{drop:'taken' key:'late'}");
    }

    private static void outage(BackedUpTable table) {
        table.write();
        table.steps.take(table.steps.after(500).setDownMicros(400).build(), List.of(), List.of());
    }

    private static Map<String, Long> expiries(BackedUpTable table) {
        return table.object("car").getMarkExpiresMap();
    }

    private static String add(String holder, int seconds) {
        return "id:'car' op:MARK %s mark{add:'taken' holder:'%s' key:'%d'}"
                .formatted(seconds == 0 ? "" : "ttl_seconds:" + seconds, holder, seconds);
    }
}
