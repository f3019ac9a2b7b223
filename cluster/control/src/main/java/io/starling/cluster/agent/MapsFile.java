package io.starling.cluster.agent;

import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.MapCatalog;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Remembers which road maps there are, for the next start and for a recovery. */
final class MapsFile {
    private static final String NAME = "maps";

    private final Env env;
    private Env.@Nullable Lane lane;

    MapsFile(Env env) {
        this.env = env;
    }

    MapCatalog read() {
        return RecordFile.parse(env.disk(), NAME, MapCatalog.parser());
    }

    void save(MapCatalog catalog) {
        lane = lane == null ? env.newLane("map-names") : lane;
        Disk disk = env.disk();
        lane.submit(() -> RecordFile.write(disk, NAME, ByteBuffer.wrap(catalog.toByteArray())), () -> {});
    }
}
