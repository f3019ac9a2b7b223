package io.starling.server.disk;

import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/** Where this process keeps its temporary files. */
public final class TempFolder {
    private static volatile Path folder = Path.of(System.getProperty("java.io.tmpdir"));

    private TempFolder() {}

    public static Path get() {
        return folder;
    }

    /** Takes the other if Java's own is missing or read-only. */
    public static void fallBackTo(Path other) {
        if (!Files.isDirectory(folder) || !Files.isWritable(folder)) {
            LoggerFactory.getLogger(TempFolder.class)
                    .info("Temporary files go to {}, since nothing can be written to {}.", other, folder);
            folder = other;
        }
    }
}
