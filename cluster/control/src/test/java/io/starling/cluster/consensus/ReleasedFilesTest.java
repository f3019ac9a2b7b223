package io.starling.cluster.consensus;

import static io.starling.cluster.consensus.Group.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.storage.Records;
import io.starling.cluster.wire.RaftEntry;
import io.starling.cluster.wire.RaftRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A fixture never changes: when this fails, mend the code. */
class ReleasedFilesTest {
    /**
     * A {@link Group} of 0.3.0 lost its power while it grew from four voters to five. The folder has each node's file,
     * with snapshots and a truncated log among them, and the numbers that had been committed.
     */
    @Test
    void aGroupGoesOnFromTheMiddleOfAChangeOfVoters() throws IOException {
        assertGoesOn(Path.of("src/test/formats/raft-0.3.0"));
    }

    /** Up to 0.4.0, rosters did not say that their only voter had outlived a partner. */
    @Test
    void aSurvivorOfAnEarlierReleaseStartsOnlyOnItsOperatorsWord() throws IOException {
        Group group = Group.running(1, 2);
        group.wanted = List.of("a");
        assertThat(group.settlesWithin(3_000)).isTrue();
        SimNode survivor = group.world.node("a");
        survivor.crash();
        clearOutlived(survivor.disk(Address.SEQUENCER).open("raft"));

        group.start("a");

        assertThat(group.commitsWithin(3_000)).isFalse();
        survivor.crash();
        survivor.notes.write("newest-" + survivor.notes.owner(), 1);
        group.start("a");
        assertThat(group.commitsWithin(3_000)).isTrue();
    }

    private static void clearOutlived(Disk.File file) throws IOException {
        List<RaftRecord.Builder> records = new ArrayList<>();
        var reader = new Records.Reader(file, 0);
        for (ByteBuffer payload = reader.next(); payload != null; payload = reader.next()) {
            records.add(RaftRecord.parseFrom(payload).toBuilder());
        }
        file.truncate(0);
        for (RaftRecord.Builder record : records) {
            record.getEntriesBuilderList().stream()
                    .filter(RaftEntry.Builder::hasChange)
                    .forEach(
                            entry -> entry.getChangeBuilder().getRosterBuilder().clearOutlived());
            Records.append(file, file.size(), ByteBuffer.wrap(record.build().toByteArray()));
        }
        file.sync();
    }

    static void assertGoesOn(Path folder) throws IOException {
        var group = new Group(1, ALL.subList(0, 3));
        LongBuffer committed = read(folder.resolve("history")).asLongBuffer();
        while (committed.hasRemaining()) {
            group.history.add(committed.get());
        }
        for (String name : ALL) {
            if (Files.exists(folder.resolve(name))) {
                Disk.File file = group.world.node(name).disk(Address.SEQUENCER).open("raft");
                file.write(0, read(folder.resolve(name)));
                file.sync();
            }
        }

        ALL.forEach(group::start);

        assertThat(group.settlesWithin(2_000)).as("%s", group).isTrue();
    }

    private static ByteBuffer read(Path file) throws IOException {
        return ByteBuffer.wrap(Files.readAllBytes(file));
    }
}
