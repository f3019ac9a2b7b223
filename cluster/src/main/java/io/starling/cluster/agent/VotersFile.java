package io.starling.cluster.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.storage.Records;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Remembers the voters, so that a node finds its cluster after a restart even if the seeds are gone. It is only a hint. */
final class VotersFile {
    private static final String NAME = "voters";
    private static final String DRAFT_NAME = "voters.new";

    private final Env env;

    private Env.@Nullable Lane lane;
    private List<String> voters;

    VotersFile(Env env) {
        this.env = env;
        voters = read(env.disk());
    }

    /** None, if the file is missing or damaged. */
    static List<String> read(Disk disk) {
        if (!disk.list().contains(NAME)) {
            return List.of();
        }
        try (Disk.File file = disk.open(NAME)) {
            ByteBuffer names = new Records.Reader(file, 0).next();
            return names == null
                    ? List.of()
                    : UTF_8.decode(names).toString().lines().toList();
        }
    }

    List<String> voters() {
        return voters;
    }

    /** Writes off the agent's thread, whose silence would count as the node's. */
    void save(List<String> next) {
        if (next.isEmpty() || next.equals(voters)) {
            return;
        }
        voters = next;
        lane = lane == null ? env.newLane("voters") : lane;
        Disk disk = env.disk();
        lane.submit(() -> write(disk, next), () -> {});
    }

    static void write(Disk disk, List<String> names) {
        try {
            try (Disk.File draft = disk.open(DRAFT_NAME)) {
                draft.truncate(0);
                Records.append(draft, 0, UTF_8.encode(String.join("\n", names)));
                draft.sync();
            }
            disk.rename(DRAFT_NAME, NAME);
        } catch (UncheckedIOException e) {
            LoggerFactory.getLogger(VotersFile.class).warn("Cannot remember the voters: {}", e.getMessage());
        }
    }
}
