package io.starling.cluster.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Remembers some nodes, so that a node finds its cluster after a restart even if the seeds are gone. It is only a hint. */
final class NamesFile {
    static final String VOTERS = "voters";

    private final Env env;
    private final String name;

    private Env.@Nullable Lane lane;
    private List<String> nodes;

    NamesFile(Env env, String name) {
        this.env = env;
        this.name = name;
        nodes = read(env.disk(), name);
    }

    /** None, if the file is missing or damaged. */
    static List<String> read(Disk disk, String name) {
        return UTF_8.decode(RecordFile.read(disk, name)).toString().lines().toList();
    }

    List<String> names() {
        return nodes;
    }

    /** Writes off the agent's thread, whose silence would count as the node's. */
    void save(List<String> next) {
        if (!next.isEmpty() && !next.equals(nodes)) {
            save(next, () -> {});
        }
    }

    void save(List<String> next, Runnable then) {
        nodes = next;
        lane = lane == null ? env.newLane(name) : lane;
        Disk disk = env.disk();
        lane.submit(() -> write(disk, name, next), then);
    }

    static void write(Disk disk, String name, List<String> names) {
        RecordFile.write(disk, name, UTF_8.encode(String.join("\n", names)));
    }
}
