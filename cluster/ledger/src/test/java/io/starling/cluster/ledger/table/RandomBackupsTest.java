package io.starling.cluster.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.StoredObject;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups of one fleet's history give the newest, in whatever order they are restored. */
class RandomBackupsTest {
    private static final List<String> IDS =
            IntStream.range(0, 8).mapToObj(id -> "car-" + id).toList();

    private final Map<String, Long> seqs = new HashMap<>();
    private final Set<String> forgotten = new HashSet<>();
    private final Random random = new Random(0);

    @ParameterizedTest(name = "the fleet moves to other clusters: {0}")
    @ValueSource(booleans = {false, true})
    void anyOrderOfRestoresGivesTheNewestBackup(boolean moves) {
        for (int seed = 0; seed < 150; seed++) {
            random.setSeed(seed);
            seqs.clear();
            forgotten.clear();
            check("seed " + seed, moves);
        }
    }

    private void check(String seed, boolean moves) {
        var fleet = new BackedUpTable();
        List<BackedUpTable.Backup> backups = new ArrayList<>();
        for (int day = 0; day < 6; day++) {
            if (moves && day > 0 && random.nextInt(3) == 0) {
                fleet = move(fleet, backups.get(day - 1));
            }
            live(fleet);
            backups.add(fleet.backup());
        }
        for (BackedUpTable.Backup backup : List.copyOf(backups)) {
            if (random.nextInt(3) == 0) {
                backups.add(random.nextBoolean() ? backup : move(fleet, backup).backup());
            }
        }
        Collections.shuffle(backups, random);

        var restored = new BackedUpTable(fleet);
        Set<String> named = new HashSet<>();
        for (BackedUpTable.Backup backup : backups) {
            named.addAll(restored.restore(backup));
            restored = random.nextInt(4) == 0 ? move(restored, restored.backup()) : restored;
        }

        assertThat(named).as(seed).isSubsetOf(forgotten);
        for (String id : IDS) {
            assertThat(shown(restored.object(id))).as("%s of %s", id, seed).isEqualTo(shown(fleet.object(id)));
        }
    }

    private static BackedUpTable move(BackedUpTable from, BackedUpTable.Backup backup) {
        var to = new BackedUpTable(from);
        assertThat(to.restore(backup)).isEmpty();
        return to;
    }

    private void live(BackedUpTable fleet) {
        for (int i = random.nextInt(40); i > 0; i--) {
            String id = IDS.get(random.nextInt(IDS.size()));
            fleet.write("id:'%s' %s".formatted(id, random.nextBoolean() ? report(id) : mark()));
            if (random.nextInt(30) == 0) {
                List<String> before = ids(fleet);
                fleet.forget();
                before.stream().filter(each -> !ids(fleet).contains(each)).forEach(each -> {
                    forgotten.add(each);
                    seqs.remove(each);
                });
            }
        }
    }

    private static List<String> ids(BackedUpTable fleet) {
        return fleet.steps.rows.slots().stream()
                .flatMap(Optional::stream)
                .map(StoredObject::getId)
                .toList();
    }

    private String report(String id) {
        long seq = seqs.merge(id, 4L, Long::sum) + random.nextInt(8);
        return "seq:" + seq
                + (random.nextInt(3) == 0
                        ? " op:REMOVE"
                        : " lat:2 lon:" + random.nextInt(99)
                                + either("", " tags{values:'%d'}".formatted(random.nextInt(9)))
                                + either("", " fields{values{key:'seats' value:%d}}".formatted(random.nextInt(9)))
                                + either("", " ttl_seconds:20"));
    }

    private String mark() {
        String ride = " holder:'ride-" + random.nextInt(3) + "'";
        return "op:MARK mark{key:'" + random.nextLong() + "' "
                + either(
                        "add:'banned'}",
                        "drop:'banned'}",
                        "drop:'claimed'" + either("", ride) + "}",
                        "add:'claimed'" + ride + either("", " renew:true") + "} ttl_seconds:" + either("30", "7200"),
                        "set_fields{key:'rating' value:" + random.nextInt(5) + "}}",
                        "drop_fields:'rating'}");
    }

    private String either(String... texts) {
        return texts[random.nextInt(texts.length)];
    }

    private static StoredObject shown(StoredObject object) {
        return object.toBuilder().clearFieldsVersion().build();
    }
}
