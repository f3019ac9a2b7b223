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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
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

    @ParameterizedTest(name = "a file of one space: {0}")
    @ValueSource(booleans = {false, true})
    void aRepeatLeavesASpaceAloneThatWasMadeAgainInAnotherCluster(boolean alone) throws Exception {
        try (var first = new FixtureNode(folder.resolve("first"))) {
            makeWith(first, "former");
            save(first, "backup", alone);
        }
        try (var second = new FixtureNode(folder.resolve("second"))) {
            second.client.spaces().delete("rides").join();
            makeWith(second, "early");
            assertThat(restore(second, "backup")).isZero();
            assertThat(ids(second)).containsExactlyInAnyOrder("early", "former");
            second.client.spaces().delete("rides").join();
            makeWith(second, "next");

            assertThat(restore(second, "backup")).isOne();
            assertThat(ids(second)).containsExactly("next");

            assertThat(restore(second, "backup", "--space", "rides")).isZero();
            assertThat(restore(second, "backup")).isZero();
            assertThat(ids(second)).containsExactlyInAnyOrder("former", "next");
        }
    }

    @ParameterizedTest(name = "{0} first, files of one space: {2}")
    @CsvSource({"former,next,false", "next,former,true"})
    void twoSpacesOfOneNameAreNotMergedThoughTheyBeganWithTheSameBackup(String taken, String other, boolean alone)
            throws Exception {
        try (var first = new FixtureNode(folder.resolve("first"))) {
            save(first, "template");
            for (String each : List.of("former", "next")) {
                makeWith(first, each);
                assertThat(restore(first, "template", "--space", "rides")).isZero();
                save(first, each, alone);
                first.client.spaces().delete("rides").join();
            }
        }
        try (var second = new FixtureNode(folder.resolve("second"))) {
            second.client.spaces().put(RIDES).join();
            assertThat(restore(second, taken)).isZero();

            assertThat(restore(second, other)).isOne();
            assertThat(ids(second)).containsExactly(taken);
        }
    }

    @Test
    void theWayBackFromAnotherClusterIsOnlyForTheSameSpace() throws Exception {
        try (var first = new FixtureNode(folder.resolve("first"));
                var second = new FixtureNode(folder.resolve("second"))) {
            makeWith(first, "former");
            save(first, "out");
            assertThat(restore(second, "out")).isZero();
            makeWith(second, "same");
            save(second, "same");
            second.client.spaces().delete("rides").join();
            makeWith(second, "next");
            save(second, "next");

            assertThat(restore(first, "next")).isOne();
            assertThat(restore(first, "same")).isZero();
            assertThat(ids(first)).containsExactlyInAnyOrder("former", "same");
        }
    }

    @Test
    void aRestoreThatMadeItsSpaceAgainCanBeRepeated() throws Exception {
        try (var node = new FixtureNode(folder.resolve("node"))) {
            makeWith(node, "former");
            save(node, "backup");
            node.client.spaces().delete("rides").join();

            assertThat(restore(node, "backup")).isZero();
            assertThat(restore(node, "backup")).isZero();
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
        save(node, file, false);
    }

    private void save(FixtureNode node, String file, boolean alone) throws IOException, InterruptedException {
        try (var rides = alone ? node.connect("rides") : null) {
            Backups.save(rides == null ? node.client : rides, folder.resolve(file), progress -> {});
        }
    }

    private int restore(FixtureNode node, String file, String... options) {
        var usual = Stream.of(folder.resolve(file).toString(), "--server", node.address());
        return new CommandLine(new RestoreCommand())
                .execute(Stream.concat(usual, Stream.of(options)).toArray(String[]::new));
    }
}
