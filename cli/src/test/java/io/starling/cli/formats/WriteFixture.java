package io.starling.cli.formats;

import com.google.protobuf.TextFormat;
import io.starling.api.v1.Circle;
import io.starling.api.v1.Fence;
import io.starling.api.v1.Forwarder;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Space;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.cli.backup.Backups;
import io.starling.cli.maps.MapSource;
import io.starling.cli.maps.RiverTown;
import io.starling.client.Queries;
import io.starling.client.SourceLag;
import io.starling.client.StarlingClient;
import io.starling.client.Writes;
import io.starling.model.SpaceRules;
import io.starling.roads.Profile;
import io.starling.roads.RoadMap;
import io.starling.server.disk.Reserve;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Writes a release's fixture for {@link FormatsTest}. {@code docs/formats.md} has the command. */
public final class WriteFixture {
    private static final int CARS = 100;
    private static final int CHECKPOINTS = 40;

    private static final String API = "127.0.0.1:7000";

    private WriteFixture() {}

    /** Takes the new fixture's folder, an empty folder to work in, and the release's {@code bin/starling}. */
    public static void main(String[] arguments) throws Exception {
        Path fixture = Files.createDirectory(Path.of(arguments[0]));
        Path scratch = Path.of(arguments[1]);
        Path data = scratch.resolve("data");
        Process process = start(
                scratch,
                arguments[2],
                "node",
                "--dir=" + data,
                "--name=" + FixtureNode.NAME,
                "--api=" + API,
                "--machine=machine",
                "--hosts=1");
        try (var admin = StarlingClient.connect(FixtureNode.options(API))) {
            if (start(scratch, arguments[2], "init", "--server=" + API).waitFor() != 0) {
                throw new IOException("init failed");
            }
            // Each kind of record is written twice: early for the checkpoints, and last for the log alone.
            writeEveryKind(admin, "early", townMap(scratch, Profile.CAR));
            for (int seq = 1;
                    files(data).stream().filter(WriteFixture::isCheckpoint).count() < CHECKPOINTS;
                    seq++) {
                write(admin, reports(seq));
            }
            writeEveryKind(admin, "late", townMap(scratch, Profile.FOOT));
            Backups.save(admin, fixture.resolve(FormatsTest.BACKUP), progress -> {});
            String text = TextFormat.printer()
                    .printToString(FixtureNode.export(admin).toBuilder().clearSnapshot());
            Files.writeString(fixture.resolve(FormatsTest.CONTENTS), text);
            Files.write(fixture.resolve(FormatsTest.FACTS), Facts.of(admin, WriteFixture::connect, object -> object));
        } finally {
            process.destroyForcibly().waitFor();
        }
        Files.deleteIfExists(data.resolve(Reserve.FILE));
        try (var zip = new ZipOutputStream(Files.newOutputStream(fixture.resolve(FormatsTest.DATA)))) {
            for (Path file : files(data)) {
                zip.putNextEntry(new ZipEntry(data.relativize(file).toString()));
                Files.copy(file, zip);
            }
        }
    }

    private static Process start(Path scratch, String... command) throws IOException {
        var builder = new ProcessBuilder(command).inheritIO();
        builder.environment().put("XDG_STATE_HOME", scratch.resolve("notes").toString());
        return builder.start();
    }

    private static StarlingClient connect(String space) {
        return StarlingClient.connect(FixtureNode.options(API).space(space));
    }

    private static RoadMap townMap(Path scratch, Profile profile) throws IOException {
        return MapSource.read(Files.writeString(scratch.resolve("town.osm"), RiverTown.xml("")), Optional.of(profile));
    }

    /** In {@code default}, in a space with this name, and in one that is then deleted. */
    private static void writeEveryKind(StarlingClient admin, String prefix, RoadMap map) throws InterruptedException {
        String deleted = prefix + "-deleted";
        admin.spaces()
                .put(Space.newBuilder()
                        .setName(prefix)
                        .setMaxIds(100_000)
                        .setWritesPerSecond(50_000)
                        .setStandingQueries(10)
                        .build())
                .join();
        admin.spaces().put(Space.newBuilder().setName(deleted).build()).join();
        for (String space : List.of(SpaceRules.DEFAULT, prefix, deleted)) {
            try (StarlingClient client = connect(space)) {
                fences(prefix)
                        .forEach(fence ->
                                failOn(client.fences().put(fence).join().getError()));
                write(client, oddities(prefix));
                write(client, changed(prefix));
                write(client, overtaken(prefix));
                failOn(client.fences().delete(prefix + "-closed", 2).join().getError());
                saveForwarder(client, prefix);
                putMaps(client, prefix, map);
                if (!space.equals(SpaceRules.DEFAULT)) {
                    write(client, List.of(Writes.update(Facts.CLAIMED, 1, 1, 2).build()));
                    write(
                            client,
                            List.of(Writes.mark(
                                            Facts.CLAIMED,
                                            Mark.newBuilder()
                                                    .addAdd("ride")
                                                    .setHolder("a")
                                                    .setKey("lasting"))
                                    .toBuilder()
                                    .setTtlSeconds(3600)
                                    .build()));
                    registerSource(client);
                }
            }
        }
        admin.spaces().delete(deleted).join();
    }

    private static List<Fence> fences(String prefix) {
        Fence depot = Fence.newBuilder()
                .setVersion(1)
                .setChannel(Facts.CHANNEL)
                .setCircle(Circle.newBuilder().setLon(1).setLat(2).setMeters(20))
                .build();
        var charged = depot.toBuilder().setName(prefix + "-charged").setLeaveAfterSeconds(60);
        charged.getFilterBuilder()
                .addNone("claimed")
                .addWhereBuilder()
                .setField("battery")
                .setMin(40);
        var gate = depot.toBuilder().setName(prefix + "-gate").setCross(true);
        gate.getWithinBuilder()
                .addPolygonsBuilder()
                .addRingsBuilder()
                .addAllLonLat(List.of(1.0004, 1.9, 1.0006, 1.9, 1.0005, 2.1, 1.0004, 1.9));
        return List.of(
                depot.toBuilder()
                        .setName(prefix + "-depot")
                        .setDwellSeconds(0.001)
                        .build(),
                depot.toBuilder().setName(prefix + "-closed").build(),
                charged.build(),
                gate.build());
    }

    /** One stays, one is deleted, and one is replaced by the next call. A cab is on each bank of the river. */
    private static void putMaps(StarlingClient client, String prefix, RoadMap map) {
        for (String name : List.of(prefix + "-town", "deleted", "replaced")) {
            client.maps().put(name, map.file()).join();
        }
        client.maps().delete("deleted").join();
        write(
                client,
                List.of(
                        Writes.update(prefix + "-across", 1, 13.002, 52.001).build(),
                        Writes.update(prefix + "-along", 1, 13.006, 52)
                                .setSpeed(10)
                                .setHeading(90)
                                .build()));
    }

    private static void saveForwarder(StarlingClient client, String name) throws InterruptedException {
        String cursor = Facts.events(client).get(1).getCursor();
        failOn(client.fences()
                .save(Forwarder.newBuilder()
                        .setName(name)
                        .setChannel(Facts.CHANNEL)
                        .setVersion(1)
                        .setCursor(cursor)
                        .build())
                .join()
                .getError());
    }

    private static void registerSource(StarlingClient client) throws InterruptedException {
        client.sources().report(() -> List.of(SourceLag.of(Facts.SOURCE, Duration.ZERO, 2, List.of(0, 1))));
        while (client.status().join().getSourcesCount() == 0) {
            Thread.sleep(50);
        }
        client.sources()
                .saveBookmarks(Facts.SOURCE, Map.of(0, "41", 1, "größe"))
                .join();
    }

    /** They leave tags, marks, fields and a removal that each have a version of their own. */
    private static List<Write> overtaken(String prefix) {
        String id = prefix + "-overtaken";
        return List.of(
                Writes.update(id, 3, 5, 6).build(),
                Writes.mark(id, Mark.newBuilder().addAdd("older").setKey("older")),
                Writes.update(id, 1, 5, 6).setEpoch(1).build(),
                Writes.mark(id, Mark.newBuilder().addAdd("newer").setKey("newer")),
                Writes.update(id, 2, 5, 6).setEpoch(1).build(),
                Writes.update(id, 4, 7, 8).setTags(Writes.tags("busy")).build(),
                Writes.update(id, 5, 7, 8)
                        .setFields(Writes.fields(Map.of("seats", 4.0)))
                        .build(),
                Writes.remove(id, 2).build());
    }

    private static void failOn(String error) {
        if (!error.isEmpty()) {
            throw new IllegalStateException(error);
        }
    }

    private static List<Write> reports(int seq) {
        return IntStream.range(0, CARS)
                .mapToObj(car -> Writes.update("car-" + car, seq, 13 + car * 1e-3, 52 + seq * 1e-5)
                        .build())
                .toList();
    }

    private static List<Write> oddities(String prefix) {
        List<Write> writes = new ArrayList<>();
        String van = prefix + "-van";
        writes.add(Writes.update(van, Long.MAX_VALUE, -180, -90)
                .setEpoch(3)
                .setSpeed(12.5)
                .setHeading(270)
                .setTags(Writes.tags("free", "größe:2"))
                .build());
        writes.add(Writes.claim(van, "claimed", Queries.having("free"), "winner"));
        writes.add(Writes.claim(van, "claimed", Queries.having("free"), "loser"));
        writes.add(Writes.claim(prefix + "-unreported", "banned", Queries.having(), "ban"));
        writes.add(Writes.update(prefix + "-" + "é".repeat(28), 1, 180, 90).build());
        writes.add(Writes.update(prefix + "-expired", 1, 1, 2)
                .setTtlSeconds(0.001)
                .setTags(Writes.tags("free"))
                .build());
        writes.add(Writes.update(prefix + "-removed", 1, 1, 2).build());
        writes.add(Writes.remove(prefix + "-removed", 2).build());
        writes.add(Writes.update(prefix + "-jet", 1, 1, 2).setSpeed(90).build());
        writes.add(Writes.update(prefix + "-late", 1, 1, 2)
                .setFixTime(System.currentTimeMillis() - 3_600_000)
                .build());
        writes.add(Writes.claim(prefix + "-jet", "claimed", Queries.having(), "brief", Duration.ofNanos(1000)));
        writes.add(Writes.update(prefix + "-walker", 1, 1, 2).build());
        writes.add(
                Writes.mark(van, Mark.newBuilder().addAdd("ride").setHolder("a").setKey("a")));
        writes.add(
                Writes.mark(van, Mark.newBuilder().addAdd("ride").setHolder("b").setKey("b")));
        writes.add(Writes.releaseHeld(van, "ride", "b"));
        writes.add(Writes.update(prefix + "-electric", 1, 1, 2)
                .setFields(Writes.fields(Map.of("battery", 41.5, "größe", Math.PI)))
                .build());
        writes.add(Writes.update(prefix + "-electric", 2, 1, 2).build());
        writes.add(Writes.setFields(prefix + "-electric", Map.of("rating", 4.72), "rated"));
        writes.add(Writes.update(prefix + "-wide", 1, 1, 2)
                .setTags(Writes.tags("a".repeat(128), "b".repeat(128)))
                .build());
        return writes;
    }

    /** Writes whose meaning has changed between releases. They follow the oddities. */
    private static List<Write> changed(String prefix) {
        List<Write> writes = new ArrayList<>();
        writes.add(Writes.update(prefix + "-walker", 2, 1.001, 2).build());
        writes.add(Writes.release(prefix + "-van", "claimed", "winner"));
        writes.add(Writes.claim(prefix + "-expired", "claimed", Queries.having("free"), "ride"));
        writes.add(Writes.claim(prefix + "-removed", "claimed", Queries.having(), "ride"));
        writes.add(Writes.mark(
                prefix + "-expired", Mark.newBuilder().addAdd("held").setKey("hold")));
        writes.add(Writes.renew(prefix + "-expired", List.of("held"), "renewal", Duration.ofNanos(1000)));
        String taxi = prefix + "-taxi";
        var claim = Mark.newBuilder().addAdd("claimed").setHolder("a");
        var release = Mark.newBuilder().addDrop("claimed").setHolder("a").setKey("2");
        writes.add(Writes.update(taxi, 1, 1, 2).build());
        writes.add(Writes.mark(taxi, claim.setKey("1")));
        writes.add(Writes.mark(taxi, release));
        writes.add(Writes.mark(taxi, claim.setKey("3")));
        writes.add(Writes.mark(taxi, release));
        for (int seq = 1; seq <= 3; seq++) {
            String id = prefix + "-restored-" + seq;
            writes.add(Writes.update(id, 2, 3, 4).build());
            writes.add(Writes.mark(id, Mark.newBuilder().addAdd("own").setKey("own")));
            writes.add(Write.newBuilder()
                    .setOp(Write.Op.RESTORE)
                    .setId(id)
                    .setStored(StoredObject.newBuilder()
                            .setSeq(seq)
                            .setPlaced(true)
                            .addMarks("saved"))
                    .build());
        }
        return writes;
    }

    private static void write(StarlingClient client, List<Write> writes) {
        for (var future : writes.stream().map(client::write).toList()) {
            String error = future.join().error();
            if (!error.startsWith("key was used")) {
                failOn(error);
            }
        }
    }

    private static boolean isCheckpoint(Path file) {
        return file.getFileName().toString().matches("table-\\d+");
    }

    /** Unlike {@link Files#walk}, this does not fail on a file that the running node deletes meanwhile. */
    private static List<Path> files(Path folder) throws IOException {
        List<Path> files = new ArrayList<>();
        try (Stream<Path> entries = Files.list(folder)) {
            for (Path entry : entries.sorted().toList()) {
                files.addAll(Files.isDirectory(entry) ? files(entry) : List.of(entry));
            }
        }
        return files;
    }
}
