package io.starling.cli.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A file of loaded classes that all the JVMs of a large local cluster map, in place of each loading its own. */
final class ClassArchive {
    /** With fewer nodes to start, making the archive takes longer than it saves. */
    static final int WORTHWHILE_NODES = 32;

    /** Long enough for a node on its own to elect itself and serve, and so to load what a node uses. */
    private static final long REHEARSAL_MS = 2500;

    private static final long LIMIT_SECONDS = 60;

    private ClassArchive() {}

    /** Runs a throwaway node under a name that is free for now, and returns the JVM flag that uses its classes. */
    static String make(Path cluster, String freeName) throws IOException, InterruptedException {
        var node = new LocalNode(Files.createTempDirectory(cluster, "rehearsal"));
        // The path is relative because flags are split at spaces. Each node runs in a folder of the cluster's.
        String archive = "../classes.jsa";
        Process process = node.start(
                List.of("--name", freeName, "--cluster", "rehearsal", "--hosts", "1"),
                new Launch(
                        List.of(),
                        Map.of(
                                "STARLING_NODE_SIZE",
                                "small",
                                "STARLING_JAVA_OPTS",
                                "-XX:ArchiveClassesAtExit=" + archive),
                        false));
        try {
            Thread.sleep(REHEARSAL_MS);
            process.destroy();
            process.waitFor(LIMIT_SECONDS, TimeUnit.SECONDS);
        } finally {
            process.destroyForcibly().waitFor();
        }
        try (Stream<Path> files = Files.walk(node.folder())) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(file);
            }
        }
        // A JVM that finds no valid archive runs without one.
        return "-XX:SharedArchiveFile=" + archive;
    }
}
