package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.StoredObject;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Level;
import io.starling.cluster.ledger.files.LedgerFiles;
import io.starling.cluster.ledger.files.StoredFiles;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.sim.SimDisk;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.wire.CheckpointHead;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every released folder opens whole and gets new checkpoints, whichever write the power fails in. */
@Execution(ExecutionMode.CONCURRENT)
class CrashInAMigrationTest {
    /** The sync that fails is the first, and then each time so many times later. With 1, the test tries every one. */
    private static final int GROWTH = Integer.getInteger("migration.growth", 3);

    private static final List<Integer> SLOTS = List.of(Address.AGENT, Address.SEQUENCER, Address.LEDGER);

    static List<Path> releases() throws IOException {
        try (Stream<Path> folders = Files.list(Path.of("../../cli/src/test/formats"))) {
            return folders.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("releases")
    void aFolderOpensWhole(Path release) throws IOException {
        ExportPart written = TextFormat.parse(Files.readString(release.resolve("contents.txtpb")), ExportPart.class);
        var calm = new Run(release, written);
        calm.start();
        List<StoredObject> objects = calm.finish();
        Map<String, Integer> events = calm.events();
        assertThat(events.isEmpty()).isEqualTo(written.getFences().isEmpty());
        assertThat(objects)
                .map(CrashInAMigrationTest::summary)
                .containsExactlyInAnyOrderElementsOf(written.getObjectsList().stream()
                        .map(CrashInAMigrationTest::summary)
                        .toList());

        for (int slot : SLOTS) {
            for (int sync = 1; sync <= calm.syncs(slot); sync = Math.max(sync + 1, sync * GROWTH)) {
                var run = new Run(release, written);
                run.crashAt(slot, sync);
                run.start();
                assertThat(run.finish())
                        .as("after sync %d of slot %d", sync, slot)
                        .containsExactlyInAnyOrderElementsOf(objects);
                assertThat(run.events())
                        .as("after sync %d of slot %d", sync, slot)
                        .isEqualTo(events);
            }
        }
    }

    private static List<Object> summary(StoredObject object) {
        return List.of(object.getId(), object.getSeq(), object.getLonE7(), object.getTagsList(), object.getMarksList());
    }

    private static final class Run {
        private final WholeNodes nodes = new WholeNodes();
        private final OldFolders folders;
        private final SimNode node;
        private final boolean migrates;
        private final int finalLevel;
        private final List<Long> syncsBefore;
        private long firstNewStep = Long.MAX_VALUE;

        Run(Path release, ExportPart written) {
            folders = new OldFolders(nodes.world, release.resolve("data.zip"));
            node = nodes.world.node(folders.nodes().get(0));
            // An hour after its last report, so that no event has expired.
            long last = written.getObjectsList().stream()
                    .mapToLong(StoredObject::getReported)
                    .max()
                    .orElseThrow();
            node.jumpClock(last + TimeUnit.HOURS.toMicros(1) - SimNode.EPOCH_MICROS);
            // The node that wrote this one left its folder's mark at 5.
            folders.levels.replaceAll((name, level) -> release.endsWith("0.7.0") ? Level.SIX : level);
            int marked = folders.levels.get(node.name());
            migrates = marked < Level.SIX;
            finalLevel = marked < Level.ofThisRelease() - 1 ? Level.ofThisRelease() : marked;
            nodes.clusterId = marked >= Level.SEVEN ? written.getCluster() : 0;
            syncsBefore = SLOTS.stream().map(slot -> node.disk(slot).syncs()).toList();
            nodes.world.network().tap((from, to, message) -> {
                message.getCuts().getSteps().getStepsList().stream()
                        .filter(step -> step.getLevel() >= Level.SIX)
                        .forEach(step -> firstNewStep = Math.min(firstNewStep, step.getNumber()));
                return message;
            });
        }

        void start() {
            nodes.start(node.name(), folders.nodes(), 1, folders.levelOf(node.name(), Level.ofThisRelease()));
        }

        long syncs(int slot) {
            return node.disk(slot).syncs() - syncsBefore.get(SLOTS.indexOf(slot));
        }

        void crashAt(int slot, int sync) {
            node.disk(slot).failPowerAtSync(sync, node::powerLoss);
            try {
                start();
                assertThat(nodes.world.runUntil(() -> !node.up(), millis(120_000)))
                        .as("sync %d of slot %d comes", sync, slot)
                        .isTrue();
            } catch (SimDisk.PowerFailure whileStarting) {
                node.crash();
            }
        }

        /** Runs until the node serves and has saved every shard that migrates, and returns its objects. */
        List<StoredObject> finish() {
            for (int tick = 0; !serves() || (migrates && !isSaved()); tick++) {
                assertThat(tick).as("ticks until it has migrated").isLessThan(40);
                nodes.world.runFor(millis(500));
            }
            assertThat(folders.levels.values()).containsOnly(finalLevel);
            List<StoredObject> objects = new ArrayList<>();
            WritePort.Export export = nodes.ports(node.name()).writes().export();
            ExportPart part;
            do {
                part = nodes.<ExportPart>ask(export::next).orElseThrow();
                // Downtime prolongs marks.
                part.getObjectsList()
                        .forEach(object -> objects.add(
                                object.toBuilder().clearMarkExpires().build()));
            } while (part.getObjectsCount() > 0);
            return objects;
        }

        Map<String, Integer> events() {
            return new Disaster(nodes, folders).events(node.name());
        }

        private boolean serves() {
            return nodes.ports(node.name()).queries().unready().isEmpty();
        }

        private boolean isSaved() {
            List<Long> steps = new ArrayList<>();
            for (int shard = 0; shard < Shards.COUNT; shard++) {
                if (node.disk(Address.LEDGER).list().contains(LedgerFiles.checkpoint(shard))) {
                    StoredFiles.readCheckpoint(
                            node.disk(Address.LEDGER),
                            LedgerFiles.checkpoint(shard),
                            (head, parts) ->
                                    steps.add(CheckpointHead.parseFrom(head).getStep()));
                }
            }
            return steps.stream().filter(step -> step >= firstNewStep).count() == Shards.COUNT;
        }
    }
}
