package io.starling.cluster.consensus;

import static io.starling.cluster.consensus.Group.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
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
