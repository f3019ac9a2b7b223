package io.starling.cli.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.api.v1.Fence;
import io.starling.api.v1.Space;
import io.starling.api.v1.StoredObject;
import io.starling.cli.backup.BackupFile;
import io.starling.cli.backup.Backups;
import io.starling.cli.backup.HandMadeBackup;
import io.starling.cli.backup.Restore;
import io.starling.cli.backup.Restore.Cause;
import io.starling.cli.backup.Restore.LeftOut;
import io.starling.cli.backup.SavedSpace;
import io.starling.cli.remote.RestoreCommand;
import io.starling.cli.trace.Tally;
import io.starling.client.Queries;
import io.starling.client.StarlingClient;
import io.starling.client.Writes;
import io.starling.model.Restores;
import io.starling.model.SpaceRules;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Backups that do not tell where their data came from, and spaces that have taken in some without a trace. */
@Execution(ExecutionMode.CONCURRENT) // Each test mostly waits for nodes of its own.
class OldBackupsTest {
    private static final Space RIDES = Space.newBuilder().setName("rides").build();
    private static final Fence DEPOT = Fence.newBuilder()
            .setName("depot")
            .setVersion(1)
            .setChannel("all")
            .setCircle(Queries.circle(10, 50, 50).getCircle())
            .build();

    @TempDir
    Path folder = Path.of("");

    /** A recovery gives a cluster a new id, so its backups of 0.6.0 look like those of two clusters. */
    @ParameterizedTest(name = "{0} first")
    @CsvSource({"before,after", "after,before"})
    void oldBackupsOfTwoClustersAreMergedOnlyIfThatIsAskedFor(String taken, String other) throws Exception {
        for (String each : List.of("before", "after")) {
            try (var node = node(each + "-node")) {
                report(node.client, each);
                HandMadeBackup.makeOld(save(node.client, each));
            }
        }
        try (var node = node("target")) {
            assertThat(restore(node, taken)).isZero();

            assertThat(restore(node, other)).isOne();
            assertThat(restore(node, other, "--space", "default")).isOne();
            assertThat(ids(node.client)).containsExactly(taken);

            assertThat(restore(node, other, "--merge")).isZero();
            assertThat(ids(node.client)).containsExactlyInAnyOrder(taken, other);
        }
    }

    /** The second cluster may have restored the first one's backup on 0.6.0, and a file of 0.7.0 would not say so. */
    @Test
    void soAreThoseOfTheReleaseAfterIt() throws Exception {
        for (String each : List.of("before", "after")) {
            try (var node = node(each + "-node")) {
                report(node.client, each);
                HandMadeBackup.makeSilentOnItsPast(save(node.client, each));
            }
        }
        try (var node = node("target")) {
            assertThat(restore(node, "before")).isZero();

            assertThat(restore(node, "after")).isOne();
            assertThat(ids(node.client)).containsExactly("before");

            assertThat(restore(node, "after", "--merge")).isZero();
        }
    }

    @Test
    void aSpaceThatHadOnlyFencesNamesThoseThatAnOldFleetsBackupLacks() throws Exception {
        try (var node = node("target");
                var source = node("source")) {
            node.client.fences().put(DEPOT).join();
            restoreUnnoted(source, "lasting");
            save(source.client, "later");

            assertThat(run(node.client, "later", progress -> {}))
                    .containsExactly(new LeftOut(Cause.LIVE_FENCE, "depot"));
            assertThat(restore(node, "later", "--merge")).isZero();
        }
    }

    @Test
    void newBackupsOfTwoClustersAreMerged() throws Exception {
        for (String each : List.of("north", "south")) {
            try (var node = node(each + "-node")) {
                report(node.client, each);
                save(node.client, each);
            }
        }
        try (var node = node("target")) {
            assertThat(restore(node, "south")).isZero();
            assertThat(restore(node, "north")).isZero();

            assertThat(ids(node.client)).containsExactlyInAnyOrder("north", "south");
        }
    }

    @Test
    void oldBackupsOfTwoSpacesOfOneNameAreNotMerged() throws Exception {
        try (var node = node("source")) {
            for (String each : List.of("former", "next")) {
                node.client.spaces().put(RIDES).join();
                try (var rides = node.connect("rides")) {
                    report(rides, each);
                }
                HandMadeBackup.makeOld(save(node.client, each));
                node.client.spaces().delete("rides").join();
            }
        }
        try (var node = node("target")) {
            assertThat(restore(node, "former")).isZero();

            assertThat(restore(node, "next")).isOne();

            try (var rides = node.connect("rides")) {
                assertThat(ids(rides)).containsExactly("former");
            }
        }
    }

    @ParameterizedTest(name = "it had come to: {0}")
    @ValueSource(strings = {"Fences", "Restored"})
    void anInterruptedRestoreOfAnOldBackupCanBeRepeatedUnderAReportingFleet(String stage) throws Exception {
        try (var node = node("source")) {
            node.client.fences().put(DEPOT).join();
            report(node.client, cars(200));
            HandMadeBackup.makeOld(save(node.client, "backup"));
            assertThat(restore(node, "backup")).as("into its own space").isZero();
        }
        try (var node = node("target")) {
            assertThatThrownBy(() -> run(node.client, "backup", progress -> {
                        if (progress.startsWith(stage)) {
                            throw new CancellationException();
                        }
                    }))
                    .isInstanceOf(CancellationException.class);
            report(node.client, "live");

            assertThat(restore(node, "backup")).isZero();

            assertThat(ids(node.client)).hasSize(201);
        }
    }

    @Test
    void aBackupNamesWhatItLacksOfAnUnnotedRestore() throws Exception {
        try (var node = node("target");
                var source = node("source")) {
            node.client.fences().put(DEPOT).join();
            restoreUnnoted(node, "ended", "lasting");
            node.client.fences().put(DEPOT.toBuilder().setName("own").build()).join();
            report(source.client, "lasting");
            save(source.client, "later");
            report(node.client, "live");

            assertThat(run(node.client, "later", progress -> {}))
                    .containsExactly(new LeftOut(Cause.LACKING, "ended"), new LeftOut(Cause.LIVE_FENCE, "depot"));
            assertThat(restore(node, "later")).isOne();
            assertThat(ids(node.client)).containsExactlyInAnyOrder("ended", "lasting", "live");
        }
    }

    @Test
    void itNamesNoObjectThatHasReportedSinceThen() throws Exception {
        try (var node = node("target");
                var source = node("source")) {
            restoreUnnoted(node, "lasting");
            report(node.client, "own");
            report(source.client, "lasting");
            save(source.client, "later");

            assertThat(run(node.client, "later", progress -> {})).isEmpty();
        }
    }

    @Test
    void aBackupFromBeforeAnUnnotedRestoreRevivesNothing() throws Exception {
        try (var node = node("source")) {
            report(node.client, "ended");
            save(node.client, "earlier");
        }
        try (var node = node("between");
                var last = node("last")) {
            restoreUnnoted(node, "lasting");

            assertThat(restore(node, "earlier")).isOne();
            assertThat(ids(node.client)).containsExactly("lasting");

            save(node.client, "later");
            assertThat(restore(last, "earlier")).isZero();
            assertThat(restore(last, "later"))
                    .as("nor does it pass for another fleet's")
                    .isOne();
            assertThat(ids(last.client)).containsExactly("ended");
        }
    }

    /** A table notes the upgrade only at its next write, which in a quiet cluster may be a restore's. */
    @Test
    void whatNotedBackupsHaveBroughtIsNeverInDoubt() throws Exception {
        try (var node = node("source")) {
            node.client.fences().put(DEPOT).join();
            report(node.client, "first");
            save(node.client, "earlier");
            node.client.fences().delete(DEPOT.getName(), 2).join();
            report(node.client, "second");
            save(node.client, "later");
        }
        try (var node = node("target")) {
            node.client
                    .write(Restores.writesOf(
                                    StoredObject.newBuilder().setId("nothing").build())
                            .get(0))
                    .join();
            assertThat(node.export().getOrigins(0).getUnnotedUntil()).isPositive();

            assertThat(restore(node, "earlier")).isZero();
            assertThat(restore(node, "later")).isZero();

            assertThat(ids(node.client)).containsExactlyInAnyOrder("first", "second");
        }
    }

    @ParameterizedTest(name = "from {0}")
    @ValueSource(strings = {"default", "rides"})
    void membersWhoEnteredTogetherKeepTheirOrderInAnotherSpace(String space) throws Exception {
        try (var node = withSpaces();
                var from = node.connect(space);
                var copy = node.connect("copy")) {
            saveQueue(from, cars(200));

            assertThat(run(copy, "backup", progress -> {})).isEmpty();

            assertThat(queue(copy)).hasSize(200).isEqualTo(queue(from));
        }
    }

    @Test
    void whereTooFewIdsShowThatOrderTheFenceIsNamed() throws Exception {
        try (var node = withSpaces();
                var from = node.connect("rides");
                var copy = node.connect("copy")) {
            saveQueue(from, cars(3));

            assertThat(run(copy, "backup", progress -> {}))
                    .containsExactly(new LeftOut(Cause.REORDERED_FENCE, "depot"));
            assertThat(run(from, "backup", progress -> {})).isEmpty();
        }
    }

    private FixtureNode withSpaces() throws IOException {
        FixtureNode node = node("node");
        node.client.spaces().put(RIDES).join();
        node.client.spaces().put(Space.newBuilder().setName("copy").build()).join();
        return node;
    }

    private void saveQueue(StarlingClient client, String... ids) throws IOException, InterruptedException {
        client.fences().put(DEPOT).join();
        report(client, ids);
        HandMadeBackup.makeOld(save(client, "backup"));
    }

    private static List<String> queue(StarlingClient client) {
        return client.fences().members(DEPOT.getName()).join().getMembersList().stream()
                .map(each -> each.getMember().getId())
                .toList();
    }

    /** As the command of 0.6.0 did. */
    private static void restoreUnnoted(FixtureNode node, String... ids) {
        for (String id : ids) {
            var object = StoredObject.newBuilder()
                    .setId(id)
                    .setSeq(1)
                    .setPlaced(true)
                    .setReported(1);
            assertThat(node.client
                            .write(Restores.writesOf(object.build()).get(0))
                            .join()
                            .isApplied())
                    .isTrue();
        }
    }

    private static String[] cars(int count) {
        return IntStream.range(0, count).mapToObj(car -> "car-" + car).toArray(String[]::new);
    }

    /** In one request, and so in one snapshot. */
    private static void report(StarlingClient client, String... ids) {
        var tally = new Tally(client);
        tally.write(
                Stream.of(ids).map(id -> Writes.update(id, 1, 10, 50).build()).toList(), index -> ids[index]);
        tally.finish();
    }

    private static List<String> ids(StarlingClient client) throws InterruptedException {
        return FixtureNode.export(client).getObjectsList().stream()
                .filter(StoredObject::getPlaced)
                .map(StoredObject::getId)
                .toList();
    }

    private FixtureNode node(String name) throws IOException {
        return new FixtureNode(folder.resolve(name));
    }

    private Path save(StarlingClient client, String name) throws IOException, InterruptedException {
        Backups.save(client, folder.resolve(name), progress -> {});
        return folder.resolve(name);
    }

    private List<LeftOut> run(StarlingClient client, String name, Consumer<String> progress) throws IOException {
        Path file = folder.resolve(name);
        SavedSpace saved = SavedSpace.allIn(file).get(SpaceRules.DEFAULT);
        return Restore.run(client, saved, BackupFile.read(file, part -> {}), Set.of(), progress)
                .leftOut();
    }

    private int restore(FixtureNode node, String file, String... options) {
        var usual = Stream.of(folder.resolve(file).toString(), "--server", node.address());
        return new CommandLine(new RestoreCommand())
                .execute(Stream.concat(usual, Stream.of(options)).toArray(String[]::new));
    }
}
