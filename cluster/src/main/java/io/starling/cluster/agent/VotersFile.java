package io.starling.cluster.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Remembers the voters, so that a node finds its cluster after a restart even if the seeds are gone. It is only a hint. */
final class VotersFile {
    private static final String NAME = "voters";

    private final Env env;

    private Env.@Nullable Lane lane;
    private List<String> voters;

    VotersFile(Env env) {
        this.env = env;
        voters = read(env.disk());
    }

    /** None, if the file is missing or damaged. */
    static List<String> read(Disk disk) {
        return UTF_8.decode(RecordFile.read(disk, NAME)).toString().lines().toList();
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
        RecordFile.write(disk, NAME, UTF_8.encode(String.join("\n", names)));
    }
}
