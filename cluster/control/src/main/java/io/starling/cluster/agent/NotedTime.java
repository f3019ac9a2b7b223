package io.starling.cluster.agent;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Platform;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Notes on disk how snapshot time stands to the machine's uptime. Until a reboot, that measures a stop without wall clocks. */
final class NotedTime {
    private static final String NAME = "time";
    private static final int BYTES = 3 * Long.BYTES;
    private static final long MOST_ERROR_MICROS = 200_000;

    private final Env env;
    private final Platform platform;
    private final boolean hasUptime;
    private Env.@Nullable Lane lane;

    /** The snapshot time by the file, less this process's monotonic time. */
    private OptionalLong offsetMicros = OptionalLong.empty();

    private boolean writing;

    NotedTime(Env env, Platform platform) {
        this.env = env;
        this.platform = platform;
        ByteBuffer note = RecordFile.read(env.disk(), NAME);
        var uptime = platform.uptime();
        hasUptime = uptime.isPresent();
        if (uptime.isPresent()
                && note.remaining() == BYTES
                && uptime.get().boot().equals(new UUID(note.getLong(), note.getLong()))) {
            offsetMicros = OptionalLong.of(note.getLong() + uptime.get().micros() - nowMicros());
        }
    }

    /** 0 if there is no note from this boot. */
    long micros() {
        return offsetMicros.isPresent() ? offsetMicros.getAsLong() + nowMicros() : 0;
    }

    /** Takes the snapshot time now. Writes off the agent's thread, whose silence would count as the node's. */
    void save(long timeMicros) {
        if (!hasUptime || writing || Math.abs(timeMicros - micros()) <= MOST_ERROR_MICROS) {
            return;
        }
        long offset = timeMicros - nowMicros();
        Disk disk = env.disk();
        offsetMicros = OptionalLong.of(offset);
        writing = true;
        lane = lane == null ? env.newLane(NAME) : lane;
        lane.submit(() -> platform.uptime().ifPresent(uptime -> write(disk, uptime, offset)), () -> writing = false);
    }

    private void write(Disk disk, Platform.Uptime uptime, long offset) {
        ByteBuffer note = ByteBuffer.allocate(BYTES)
                .putLong(uptime.boot().getMostSignificantBits())
                .putLong(uptime.boot().getLeastSignificantBits())
                .putLong(offset + nowMicros() - uptime.micros());
        RecordFile.write(disk, NAME, note.flip());
    }

    private long nowMicros() {
        return NANOSECONDS.toMicros(env.nanos());
    }
}
