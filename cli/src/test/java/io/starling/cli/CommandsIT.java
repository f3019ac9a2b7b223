package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ExportPart;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.cli.backup.BackupFile;
import io.starling.client.ClientOptions;
import io.starling.client.Queries;
import io.starling.client.StarlingClient;
import io.starling.client.WriteResult;
import io.starling.client.WriteResults;
import io.starling.client.Writes;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The commands that talk to a cluster, against real ones. */
class CommandsIT extends EndToEnd {
    private static final int CARS = 2000;
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @Test
    void aBackupUnderLoadIsOneSnapshotAndRestoresIntoASecuredClusterOfAnotherSize() throws Exception {
        String source = "127.0.0.1:" + starling.port;
        starling.run("up --nodes 3 --dir cluster --port " + starling.port);
        Files.writeString(folder.resolve("trace"), """
                {"at":0,"op":"update","id":"gone","seq":1,"lon":1,"lat":2}
                {"at":1,"op":"remove","id":"gone","seq":2}
                {"at":2,"op":"mark","id":"unborn","add":["vip"],"key":"k"}
                {"at":3,"op":"update","id":"van","epoch":3,"seq":1,"lon":1,"lat":2,"speed":90,"heading":270,"tags":["free"],"ttlSeconds":3600}
                {"at":4,"op":"mark","id":"van","add":["claimed"],"if":{"all":["free"],"none":["claimed"]},"key":"k"}
                {"at":5,"op":"mark","id":"van","add":["held"],"ttlSeconds":3600,"key":"hold"}
                {"at":6,"op":"update","id":"late","seq":1,"lon":5,"lat":6,"fixTime":1000000000000.5}
                """);
        starling.run("replay trace --speed 2 --timeout 60 --server " + source);
        List<WriteResults> rounds = backUpUnderLoad(source);
        starling.run("down --dir cluster");

        Map<String, StoredObject> saved = new HashMap<>();
        long snapshot = BackupFile.read(folder.resolve("backup"), part -> addTo(saved, part))
                .snapshot();
        assertThat(saved).hasSize(CARS + 4).containsKeys("gone", "unborn");
        assertThat(saved.get("van").getSpeedMicros()).isEqualTo(90_000_000);
        assertThat(saved.get("van").getMarkExpiresMap()).containsOnlyKeys("held");
        assertThat(saved.get("late").getFixTime()).isEqualTo(1_000_000_000_000L);
        for (int car = 0; car < CARS; car++) {
            assertThat(saved.get("car-" + car).getSeq()).isEqualTo(roundsUpTo(snapshot, rounds, car));
        }

        String target = "127.0.0.1:" + (starling.port + 14);
        String peer = "127.0.0.1:" + (starling.port + 15);
        starling.run("certs 127.0.0.1");
        for (String name : List.of("backup", "certs/ca.key", "cluster/node-0/log.0", "cluster/node-0/out")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder.resolve(name))))
                    .as(name)
                    .isEqualTo("rw-------");
        }
        starling.start("node --dir alone --tls certs/127.0.0.1 --tokens certs/127.0.0.1/tokens --name " + peer
                + " --seeds " + peer + " --api " + target);
        String secured = " --timeout 60 --ca certs/ca.crt --server " + target + " --token ";
        starling.run("init" + secured + starling.token("admin"));
        byte[] whole = Files.readAllBytes(folder.resolve("backup"));
        Files.write(folder.resolve("cut"), Arrays.copyOf(whole, whole.length - 1));

        assertThat(starling.run("restore cut" + secured + starling.token("admin"), 1))
                .contains("cut off")
                .hasLineCount(1);
        assertThat(export(target)).isEmpty();
        long downBefore = downMicros(target);
        starling.run("restore backup" + secured + starling.token("admin"));

        Map<String, StoredObject> restored = export(target);
        long held = saved.get("van").getMarkExpiresOrThrow("held");
        assertThat(restored.get("van").getMarkExpiresOrThrow("held") - held)
                .as("only a stall of the machine may prolong the mark")
                .isBetween(0L, downMicros(target) - downBefore);
        assertThat(restored.get("van").getExpiryOriginsOrThrow("held").getSnapshot())
                .as("the backup that the expiry came from")
                .isEqualTo(snapshot);
        restored.put(
                "van",
                restored.get("van").toBuilder()
                        .putMarkExpires("held", held)
                        .removeExpiryOrigins("held")
                        .build());
        assertThat(restored).isEqualTo(saved);
        assertThat(starling.run("query --nearest 1,2 --all claimed" + secured + starling.token("read")))
                .contains("\"van\"");
        assertThat(starling.run(
                        "watch --seconds 3 --circle 1,2,10 --all claimed --count" + secured + starling.token("read")))
                .contains("\"count\":1}");
        assertThat(starling.run("query --id van --id gone" + secured + starling.token("read")))
                .contains("\"van\"")
                .doesNotContain("gone", "meters");
        assertThat(retryOfClaim(target).snapshot()).as("its first outcome").isLessThanOrEqualTo(snapshot);
        assertThat(starling.run("get gone" + secured + starling.token("read"), 3))
                .contains("absent");
    }

    /** Every car reports in every round, with the round's number from 1, from before the backup until after it. */
    private List<WriteResults> backUpUnderLoad(String server) throws Exception {
        List<WriteResults> rounds = new ArrayList<>();
        try (var client = StarlingClient.connect(ClientOptions.servers(server).retryFor(PATIENCE))) {
            rounds.add(report(client, 1));
            Process backup = starling.start("backup backup --timeout 60 --server " + server);
            do {
                rounds.add(report(client, rounds.size() + 1));
            } while (!backup.waitFor(20, TimeUnit.MILLISECONDS));
            assertThat(backup.exitValue()).as(starling.output()).isZero();
        }
        return rounds;
    }

    private static WriteResults report(StarlingClient client, int seq) {
        List<Write> writes = IntStream.range(0, CARS)
                .mapToObj(car -> Writes.update("car-" + car, seq, 13 + car * 1e-4, 52 + seq * 1e-5)
                        .build())
                .toList();
        var settled = new CompletableFuture<WriteResults>();
        client.write(writes, settled::complete);
        assertThat(IntStream.range(0, CARS).mapToObj(settled.join()::get)).allMatch(result -> result.isApplied());
        return settled.join();
    }

    private static long roundsUpTo(long snapshot, List<WriteResults> rounds, int car) {
        return rounds.stream().filter(round -> round.snapshot(car) <= snapshot).count();
    }

    private WriteResult retryOfClaim(String server) throws Exception {
        try (var client = StarlingClient.connect(asAdmin(server))) {
            WriteResult retry = client.write(Writes.claim("van", "claimed", Queries.having("free"), "k"))
                    .join();
            assertThat(retry.isApplied()).as("%s", retry).isTrue();
            return retry;
        }
    }

    private ClientOptions asAdmin(String server) throws Exception {
        return ClientOptions.servers(server)
                .trustedCertificates(folder.resolve("certs/ca.crt"))
                .token(starling.token("admin"))
                .timeout(PATIENCE);
    }

    private Map<String, StoredObject> export(String server) throws Exception {
        Map<String, StoredObject> objects = new HashMap<>();
        try (var client = StarlingClient.connect(asAdmin(server));
                var export = client.export()) {
            for (ExportPart part = export.next(); part != null; part = export.next()) {
                addTo(objects, part);
            }
        }
        return objects;
    }

    private long downMicros(String server) throws Exception {
        try (var client = StarlingClient.connect(asAdmin(server))) {
            return client.status().get().getDowntimesList().stream()
                    .mapToLong(down -> down.getTo() - down.getFrom())
                    .sum();
        }
    }

    private static void addTo(Map<String, StoredObject> objects, ExportPart part) {
        part.getObjectsList()
                .forEach(object -> assertThat(objects.put(
                                object.getId(),
                                object.toBuilder().clearSources().build()))
                        .isNull());
    }
}
