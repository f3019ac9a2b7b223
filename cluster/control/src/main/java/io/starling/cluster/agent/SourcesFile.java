package io.starling.cluster.agent;

import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.state.SourceNames;
import io.starling.cluster.wire.RegisteredSources;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Remembers the registered sources, for a recovery that no voter survives. */
final class SourcesFile {
    private static final String NAME = "sources";

    private final Env env;

    private Env.@Nullable Lane lane;
    private SourceNames names;

    SourcesFile(Env env) {
        this.env = env;
        names = SourceNames.of(RecordFile.parse(env.disk(), NAME, RegisteredSources.parser()));
    }

    SourceNames names() {
        return names;
    }

    /** Writes off the agent's thread, whose silence would count as the node's. */
    void save(RegisteredSources next) {
        if (next.getSnapshot() > names.all().getSnapshot()) {
            names = SourceNames.of(next);
            lane = lane == null ? env.newLane(NAME) : lane;
            Disk disk = env.disk();
            lane.submit(() -> RecordFile.write(disk, NAME, ByteBuffer.wrap(next.toByteArray())), () -> {});
        }
    }
}
