package io.starling.cluster.ledger.table;

import static io.starling.cluster.ledger.table.TestTable.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.MarkField;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Level;
import io.starling.cluster.wire.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Restores into a table that has lost writes to {@code recover}. */
class LossesTest {
    private static final long CLUSTER = 77;

    private final TestTable whole = new TestTable();
    private final TestTable survivor = new TestTable();
    private int keys;

    @Test
    void backupsInAnyOrderGiveTheMarksAndFieldsOfATableThatLostNothing() {
        for (int seed = 0; seed < 300; seed++) {
            new LossesTest().restoreAtRandom(seed);
        }
    }

    private void restoreAtRandom(int seed) {
        var random = new Random(seed);
        List<List<Write>> backups = new ArrayList<>();
        for (int stage = 0; stage < 4; stage++) {
            markAtRandom(random, stage < 2 ? List.of(whole, survivor) : List.of(whole));
            backups.add(backup(CLUSTER));
        }
        for (int recoveries = random.nextInt(1, 3); recoveries > 0; recoveries--) {
            recoverAfter(SECOND);
            markAtRandom(random, List.of(whole, survivor));
        }
        backups.addAll(List.copyOf(backups));
        Collections.shuffle(backups, random);
        for (List<Write> backup : backups) {
            survivor.apply(backup);
            survivor.reload();
            markAtRandom(random, random.nextInt(8) == 0 ? List.of(whole, survivor) : List.of());
        }
        assertThat(marked(survivor)).as("seed %d", seed).isEqualTo(marked(whole));
    }

    @Test
    void aClaimPassesToTheHolderThatTheBackupNames() {
        mark("mark{add:'claimed' holder:'a'", whole, survivor);
        mark("mark{drop:'claimed' holder:'a'", whole);
        mark("mark{add:'claimed' holder:'b'", whole);
        List<Write> backup = backup(CLUSTER);
        recoverAfter(SECOND);

        survivor.apply(backup);

        assertThat(survivor.object("car").getMarkHoldersMap()).isEqualTo(Map.of("claimed", "b"));
    }

    @Test
    void theReleaseOfALostClaimAlsoEndsTheOneBeforeIt() {
        mark("mark{add:'claimed' holder:'a'", whole, survivor);
        mark("mark{drop:'claimed' holder:'a'", whole);
        mark("mark{add:'claimed' holder:'b'", whole);
        List<Write> backup = backup(CLUSTER);
        recoverAfter(SECOND);
        mark("mark{drop:'claimed' holder:'b'", survivor);

        survivor.apply(backup);

        assertThat(survivor.object("car").getMarksList()).isEmpty();
    }

    @Test
    void aRestoreAgesNoClaimThatSurvivedButRepeatsALostTimeToLive() {
        mark("ttl_seconds:30 mark{add:'claimed' holder:'a'", whole, survivor);
        mark("mark{add:'banned'", whole, survivor);
        mark("ttl_seconds:5 mark{add:'banned'", whole);
        List<Write> backup = backup(CLUSTER);
        recoverAfter(600 * SECOND);
        long expires = survivor.object("car").getMarkExpiresOrThrow("claimed");

        survivor.apply(backup);
        survivor.snapshot += 6 * SECOND;

        assertThat(survivor.object("car").getMarksList()).containsExactly("claimed");
        assertThat(survivor.object("car").getMarkExpiresOrThrow("claimed")).isEqualTo(expires);
    }

    @Test
    void anotherClustersBackupEndsNothing() {
        mark("mark{add:'banned' set_fields{key:'score' value:1}", survivor);
        whole.snapshot += SECOND;
        mark("mark{add:'new' set_fields{key:'score' value:2}", whole);
        List<Write> backup = backup(CLUSTER + 1);
        recoverAfter(SECOND);

        survivor.apply(backup);

        assertThat(marked(survivor)).isEqualTo(List.of(List.of("banned", "new"), Map.of("score", 1.0)));
    }

    @Test
    void objectsThatAreMarkedAfterARecoveryStillShareTheirSet() {
        recoverAfter(SECOND);
        IntStream.range(0, 2).forEach(car -> survivor.write("id:'" + car + "' op:MARK mark{add:'checked' key:'k'}"));
        assertThat(survivor.table.labelsNumber(0)).isEqualTo(survivor.table.labelsNumber(1));
    }

    private void markAtRandom(Random random, List<TestTable> tables) {
        for (int left = random.nextInt(1, 5); left > 0; left--) {
            String name = "'n" + random.nextInt(3) + "'";
            List<String> changes = List.of(
                    "add:" + name,
                    "drop:" + name,
                    "set_fields{key:" + name + " value:" + keys + "}",
                    "drop_fields:" + name);
            mark("mark{" + changes.get(random.nextInt(changes.size())), tables.toArray(TestTable[]::new));
        }
    }

    /** Takes the write's text up to its key. */
    private void mark(String start, TestTable... tables) {
        keys++;
        for (TestTable table : tables) {
            table.write("id:'car' seq:1 lon:1 lat:2", "id:'car' op:MARK " + start + " key:'" + keys + "'}");
        }
    }

    private List<Write> backup(long cluster) {
        return whole.objects().stream()
                .map(object -> TestTable.restoring(object.toBuilder()
                        .setExported(whole.snapshot)
                        .setCluster(cluster)
                        .build()))
                .toList();
    }

    private void recoverAfter(long outage) {
        long last = survivor.snapshot;
        whole.snapshot += outage;
        survivor.snapshot = whole.snapshot;
        survivor.table.noteLoss(List.of(CLUSTER), last, survivor.snapshot);
        survivor.table.onStep(
                last,
                Step.newBuilder()
                        .setLevel(Level.ofThisRelease())
                        .setSnapshot(survivor.snapshot)
                        .setDownMicros(survivor.snapshot - last)
                        .build());
        survivor.reload();
    }

    private static List<Object> marked(TestTable table) {
        StoredObject car = table.object("car");
        return List.of(
                List.copyOf(car.getMarksList()),
                car.getMarkFieldsList().stream().collect(Collectors.toMap(MarkField::getName, MarkField::getValue)));
    }
}
