package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Damage that nobody looks for would gather until no good copy is left. */
class DamagedFilesTest {
    enum Harm {
        FLIP,
        EMPTY,
        DELETE
    }

    @ParameterizedTest
    @CsvSource({
        "catalog,FLIP",
        "catalog,DELETE",
        "table-,FLIP",
        "table-,EMPTY",
        "batches-,FLIP",
        "batches-,EMPTY",
        "events-,FLIP",
        "events-,DELETE"
    })
    void nothingIsLostIfOneDiskAfterAnotherIsDamaged(String kind, Harm harm) {
        var cluster = new Disaster(1, 3);
        cluster.putFence("a", "depot", 10);
        cluster.move("a", 10);
        for (int round = 0; round < 250; round++) {
            cluster.report("a", 10);
            cluster.world.runFor(millis(40));
        }
        cluster.move("a", 10);
        Map<String, Long> seqs = cluster.seqs("a");
        for (String node : cluster.names) {
            Disk disk = cluster.world.node(node).disk(Address.LEDGER);
            List<String> names =
                    disk.list().stream().filter(name -> name.startsWith(kind)).toList();
            assertThat(names).isNotEmpty();
            names.forEach(name -> damage(disk, name, harm));
            cluster.world.runFor(millis(15_000));
            cluster.awaitWhole("a", 3);
        }

        cluster.leaveOnly();
        cluster.names.forEach(cluster::start);
        cluster.awaitWhole("a", 3);

        cluster.names.forEach(
                node -> assertThat(cluster.world.node(node).disk(Address.LEDGER).list())
                        .noneMatch(name -> name.endsWith(".damaged")));
        assertThat(cluster.seqs("a")).isEqualTo(seqs);
        assertThat(cluster.events("a")).isEqualTo(Map.of("ENTER depot", Disaster.CARS));
    }

    @Test
    void eventsOutliveDamageToAllCopiesAtOnceInDifferentPlaces() {
        var cluster = new Disaster(1, 3);
        cluster.putFence("a", "depot", 10);
        for (int round = 0; round < 6; round++) {
            cluster.move("a", 10 + round % 2);
            cluster.world.runFor(millis(6_000));
        }
        for (int node = 0; node < 3; node++) {
            Disk disk = cluster.world.node(cluster.names.get(node)).disk(Address.LEDGER);
            for (String name : disk.list()) {
                if (name.startsWith("events-")) {
                    try (Disk.File file = disk.open(name)) {
                        flip(file, 1 + file.size() * 2 * node / 5);
                    }
                }
            }
        }

        cluster.world.runFor(millis(30_000));

        assertThat(cluster.events("a"))
                .isEqualTo(Map.of("ENTER depot", 3 * Disaster.CARS, "LEAVE depot", 3 * Disaster.CARS));
    }

    private static void flip(Disk.File file, long offset) {
        byte[] one = new byte[1];
        file.read(offset, ByteBuffer.wrap(one));
        one[0] ^= 1;
        file.write(offset, ByteBuffer.wrap(one));
    }

    private static void damage(Disk disk, String name, Harm harm) {
        try (Disk.File file = disk.open(name)) {
            if (harm == Harm.FLIP) {
                flip(file, file.size() / 2);
            } else {
                file.truncate(0);
            }
            file.sync();
        }
        if (harm == Harm.DELETE) {
            disk.delete(name);
        }
    }
}
