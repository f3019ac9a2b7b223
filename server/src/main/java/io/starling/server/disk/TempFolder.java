package io.starling.server.disk;

import java.io.File;
import java.nio.file.Path;

/** Where this process keeps its temporary files: in Java's folder for them, unless that is missing, read-only or full. */
public final class TempFolder {
    private static final long LEAST_BYTES = 16 << 20;

    /** Callers' files may take 2 GiB, and must not leave the ledger short. */
    private static final long LEAST_BYTES_BESIDE_DATA = 3L << 30;

    private static final Path USUAL = Path.of(System.getProperty("java.io.tmpdir"));
    private static volatile Path spare = USUAL;

    private TempFolder() {}

    public static Path get() {
        return hasRoom(USUAL, LEAST_BYTES) || !hasRoom(spare, LEAST_BYTES_BESIDE_DATA) ? USUAL : spare;
    }

    public static void fallBackTo(Path dataFolder) {
        spare = dataFolder;
    }

    private static boolean hasRoom(Path folder, long bytes) {
        File file = folder.toFile();
        return file.isDirectory() && file.canWrite() && file.getUsableSpace() >= bytes;
    }
}
