package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.api.v1.Circle;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceOp;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
        report(cluster, 10);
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

    /** Each file gets what its own name, or else the longest of its kind, once had. All checksums are right. */
    @ParameterizedTest
    @ValueSource(strings = {"table-", "batches-", "catalog", "events-", ""})
    void nothingIsLostIfOneDiskAfterAnotherIsRolledBackWhileItsNodeRuns(String kind) {
        var cluster = new Disaster(1, 3);
        for (int fence = 0; fence < 3; fence++) {
            cluster.putFence("a", "far-" + fence, 20);
        }
        report(cluster, 11);
        Map<String, Map<String, byte[]>> before = new HashMap<>();
        cluster.names.forEach(
                node -> before.put(node, contents(cluster.world.node(node).disk(Address.LEDGER))));
        cluster.leaveOnly(); // A start makes the catalog's file shorter.
        cluster.names.forEach(cluster::start);
        cluster.awaitWhole("a", 3);
        cluster.change(
                "a",
                FenceOp.newBuilder()
                        .setPut(Fence.newBuilder()
                                .setName("d")
                                .setVersion(1)
                                .setChannel("all")
                                .setCircle(Circle.newBuilder()
                                        .setLon(10)
                                        .setLat(50)
                                        .setMeters(100))));
        report(cluster, 10);
        Map<String, Long> seqs = cluster.seqs("a");

        for (String node : cluster.names) {
            Disk disk = cluster.world.node(node).disk(Address.LEDGER);
            assertThat(disk.list())
                    .as("the kinds that are tested")
                    .allMatch(name -> name.matches("(table-|batches-|events-|catalog).*|.*\\.new"));
            disk.list().stream()
                    .filter(name -> name.startsWith(kind))
                    .forEach(name -> rollBack(disk, name, before.getOrDefault(node, Map.of())));
            cluster.world.runFor(millis(15_000));
            cluster.awaitWhole("a", 3);
        }
        cluster.leaveOnly();
        cluster.names.forEach(cluster::start);
        cluster.awaitWhole("a", 3);

        assertThat(cluster.seqs("a")).isEqualTo(seqs);
        assertThat(cluster.events("a")).isEqualTo(Map.of("ENTER d", Disaster.CARS));
    }

    private static void report(Disaster cluster, double lon) {
        for (int round = 0; round < 250; round++) {
            cluster.report("a", lon);
            cluster.world.runFor(millis(40));
        }
        cluster.move("a", lon);
    }

    private static Map<String, byte[]> contents(Disk disk) {
        Map<String, byte[]> all = new TreeMap<>();
        for (String name : disk.list()) {
            try (Disk.File file = disk.open(name)) {
                byte[] bytes = new byte[(int) file.size()];
                file.read(0, ByteBuffer.wrap(bytes));
                all.put(name, bytes);
            }
        }
        return all;
    }

    private static void rollBack(Disk disk, String name, Map<String, byte[]> before) {
        byte[] longest = before.entrySet().stream()
                .filter(old -> old.getKey().regionMatches(0, name, 0, 5))
                .map(Map.Entry::getValue)
                .max(Comparator.comparingInt(bytes -> bytes.length))
                .orElse(new byte[0]);
        try (Disk.File file = disk.open(name)) {
            file.truncate(0);
            file.write(0, ByteBuffer.wrap(before.getOrDefault(name, longest)));
            file.sync();
        }
    }

    @Test
    void nodesThatHaveSeenAllVotersGoBackNeverStartAgain() {
        var cluster = new Disaster(1, 3);
        cluster.move("a", 10);
        cluster.move("a", 11);
        for (String node : cluster.names) {
            cluster.world.node(node).crash();
            try (Disk.File file =
                    cluster.world.node(node).disk(Address.SEQUENCER).open("raft")) {
                flip(file, file.size() - 2000);
            }
        }
        cluster.world.expectStops(
                stop -> String.valueOf(stop.cause().getMessage()).contains("rolled back"));
        cluster.names.forEach(cluster::start);
        cluster.world.runFor(millis(20_000));

        assertThat(cluster.names)
                .filteredOn(node -> !cluster.world.node(node).up())
                .hasSizeGreaterThan(1)
                .allSatisfy(
                        node -> assertThatThrownBy(() -> cluster.start(node)).hasMessageContaining("rolled back"));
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
