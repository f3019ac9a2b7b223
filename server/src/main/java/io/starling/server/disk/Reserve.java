package io.starling.server.disk;

import io.starling.cluster.env.Disk;
import java.nio.ByteBuffer;
import java.util.Random;

/** A file that holds room for the next start, since another program may fill the disk and every start has to write. */
public final class Reserve {
    public static final String FILE = "reserve";

    private static final int BYTES = 2 << 20;
    private static final long AMPLE_BYTES = 16L * BYTES;

    private Reserve() {}

    /** Gives the room back if the disk is full, and takes it again once there is plenty. */
    static void atStart(Disk disk, long freeBytes) {
        if (freeBytes < BYTES) {
            disk.delete(FILE);
        } else if (freeBytes >= AMPLE_BYTES) {
            try (Disk.File file = disk.open(FILE)) {
                if (file.size() < BYTES) {
                    byte[] incompressible = new byte[BYTES];
                    new Random().nextBytes(incompressible);
                    file.write(0, ByteBuffer.wrap(incompressible));
                }
            }
        }
    }
}
