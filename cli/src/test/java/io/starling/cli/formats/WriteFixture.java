package io.starling.cli.formats;

import com.google.protobuf.TextFormat;
import io.starling.api.v1.Mark;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.cli.backup.Backups;
import io.starling.client.Queries;
import io.starling.client.StarlingClient;
import io.starling.client.Writes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Writes a release's fixture for {@link FormatsTest}. {@code docs/formats.md} has the command. */
public final class WriteFixture {
    private static final int CARS = 100;
    private static final int CHECKPOINTS = 40;

    private WriteFixture() {}

    /** Takes the new fixture's folder, and an empty folder for the node's data. */
    public static void main(String[] arguments) throws Exception {
        Path fixture = Files.createDirectory(Path.of(arguments[0]));
        Path data = Path.of(arguments[1]);
        try (var node = new FixtureNode(data)) {
            // Each kind of record is written twice: early for the checkpoints, and last for the log alone.
            write(node.client, oddities("early"));
            write(node.client, changed("early"));
            for (int seq = 1;
                    files(data).stream().filter(WriteFixture::isCheckpoint).count() < CHECKPOINTS;
                    seq++) {
                write(node.client, reports(seq));
            }
            write(node.client, oddities("late"));
            write(node.client, changed("late"));
            Backups.save(node.client, fixture.resolve(FormatsTest.BACKUP), progress -> {});
            String text =
                    TextFormat.printer().printToString(node.export().toBuilder().clearSnapshot());
            Files.writeString(fixture.resolve(FormatsTest.CONTENTS), text);
        }
        try (var zip = new ZipOutputStream(Files.newOutputStream(fixture.resolve(FormatsTest.DATA)))) {
            for (Path file : files(data)) {
                zip.putNextEntry(new ZipEntry(data.relativize(file).toString()));
                Files.copy(file, zip);
            }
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
            if (!error.isEmpty() && !error.startsWith("key was used")) {
                throw new IllegalStateException(error);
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
