package io.starling.cli.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Space;
import io.starling.api.v1.StoredObject;
import io.starling.cli.backup.Backups;
import io.starling.cli.remote.RestoreCommand;
import io.starling.client.Writes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import picocli.CommandLine;

/** Backups from before and after a space was deleted. */
class RestoredSpacesTest {
    private static final Space RIDES = Space.newBuilder().setName("rides").build();

    @TempDir
    Path folder = Path.of("");

    @Test
    void aSpaceThatTheLaterBackupLacksIsNamedInEitherOrder() throws Exception {
        try (var first = new FixtureNode(folder.resolve("first"))) {
            makeWith(first, "former");
            save(first, "older");
            first.client.spaces().delete("rides").join();
            save(first, "newer");
        }
        try (var second = new FixtureNode(folder.resolve("second"))) {
            assertThat(restore(second, "older")).isZero();
            assertThat(restore(second, "newer")).isOne();
            assertThat(restore(second, "newer", "--space", "default")).isZero();

            second.client.spaces().delete("rides").join();
            assertThat(restore(second, "newer")).isZero();
            assertThat(restore(second, "older")).isOne();
            assertThat(ids(second)).containsExactly("former");
        }
    }

    @Test
    void theNextSpaceOfItsNameGetsItsObjectsOnlyIfThatIsAskedFor() throws Exception {
        try (var node = new FixtureNode(folder.resolve("node"))) {
            makeWith(node, "former");
            save(node, "backup");
            node.client.spaces().delete("rides").join();
            node.client.spaces().put(RIDES).join();
            assertThat(restore(node, "backup")).isOne();

            makeWith(node, "next");
            assertThat(restore(node, "backup")).isOne();
            assertThat(ids(node)).containsExactly("next");

            assertThat(restore(node, "backup", "--space", "rides")).isZero();
            assertThat(restore(node, "backup")).isZero();
            assertThat(ids(node)).containsExactlyInAnyOrder("former", "next");
        }
    }

    @Test
    @ExpectedToFail(
            value = "loss-7: the ids of both backups count towards maxIds",
            withExceptions = AssertionError.class)
    void theEarlierBackupsIdsDoNotKeepTheLaterOnesOut() throws Exception {
        Space limited = RIDES.toBuilder().setMaxIds(1).setRestoredFrom(1000).build();
        try (var first = new FixtureNode(folder.resolve("first"))) {
            for (String each : List.of("older", "newer")) {
                makeWith(first, each);
                first.client.spaces().put(limited).join();
                save(first, each);
                first.client.spaces().delete("rides").join();
            }
        }
        try (var second = new FixtureNode(folder.resolve("second"))) {
            restore(second, "older");
            restore(second, "newer");

            assertThat(ids(second)).contains("newer");
            assertThat(second.client.spaces().list().join()).anyMatch(each -> each.getMaxIds() == 1);
        }
    }

    @Test
    @ExpectedToFail(
            value = "loss-6: another cluster's backup goes into any space of its name",
            withExceptions = AssertionError.class)
    void aRepeatLeavesASpaceAloneThatWasMadeAgainInAnotherCluster() throws Exception {
        try (var first = new FixtureNode(folder.resolve("first"))) {
            makeWith(first, "former");
            save(first, "backup");
        }
        try (var second = new FixtureNode(folder.resolve("second"))) {
            restore(second, "backup");
            second.client.spaces().delete("rides").join();
            makeWith(second, "next");
            restore(second, "backup");

            assertThat(ids(second)).containsExactly("next");
        }
    }

    private static void makeWith(FixtureNode node, String id) {
        node.client.spaces().put(RIDES).join();
        try (var rides = node.connect("rides")) {
            assertThat(rides.write(Writes.update(id, 1, 10, 50).build()).join().isApplied())
                    .isTrue();
        }
    }

    private static List<String> ids(FixtureNode node) throws InterruptedException {
        try (var rides = node.connect("rides")) {
            return FixtureNode.export(rides).getObjectsList().stream()
                    .map(StoredObject::getId)
                    .toList();
        }
    }

    private void save(FixtureNode node, String file) throws IOException, InterruptedException {
        Backups.save(node.client, folder.resolve(file), progress -> {});
    }

    private int restore(FixtureNode node, String file, String... options) {
        var usual = Stream.of(folder.resolve(file).toString(), "--server", node.address());
        return new CommandLine(new RestoreCommand())
                .execute(Stream.concat(usual, Stream.of(options)).toArray(String[]::new));
    }
}
