package io.starling.cli.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A file of loaded classes that all the JVMs of a large local cluster map, in place of each loading its own. */
final class ClassArchive {
    /** With fewer nodes to start, making the archive takes longer than it saves. */
    static final int WORTHWHILE_NODES = 32;

    static final int ADDRESSES = 3;

    /** The bench's shortest run. */
    static final List<String> LOAD = List.of("--scale=0.002", "--warmup=4", "--seconds=1");

    /** The path is relative because flags are split at spaces. Each node runs in a folder of the cluster's. */
    private static final String ARCHIVE = "../classes.jsa";

    private static final long ASSEMBLING_MS = 1000;
    private static final long LIMIT_SECONDS = 60;

    private ClassArchive() {}

    /**
     * Has a throwaway region node answer some queries, and returns the JVM flag that uses its classes. A JVM that
     * finds no valid archive runs without one.
     *
     * @param free addresses that nobody uses for now
     */
    static String make(Path cluster, List<String> free) throws IOException, InterruptedException {
        for (String address : free) {
            if (Readiness.listens(address)) {
                throw new IOException("Another program listens on " + address + ". Stop it, or choose another --port.");
            }
        }
        var gateway = new LocalNode(Files.createTempDirectory(cluster, "rehearsal"));
        var owner = new LocalNode(Files.createTempDirectory(cluster, "rehearsal"));
        String seed = free.get(0);
        String api = free.get(1);
        List<Process> processes = new ArrayList<>();
        try {
            processes.add(gateway.start(List.of("--name", seed, "--api", api), rehearsing("voter,ledger", "")));
            Process recorded = owner.start(
                    List.of("--name", free.get(2), "--seeds", seed),
                    rehearsing("regions", "-XX:ArchiveClassesAtExit=" + ARCHIVE));
            processes.add(recorded);
            Process init = start("init", api, List.of());
            processes.add(init);
            init.waitFor(LIMIT_SECONDS, TimeUnit.SECONDS);
            Thread.sleep(ASSEMBLING_MS);
            Process load = start("bench", api, LOAD);
            processes.add(load);
            load.waitFor(LIMIT_SECONDS, TimeUnit.SECONDS);
            recorded.destroy();
            recorded.waitFor(LIMIT_SECONDS, TimeUnit.SECONDS);
        } finally {
            for (Process process : processes) {
                process.destroyForcibly().waitFor();
            }
        }
        delete(gateway.folder());
        delete(owner.folder());
        return "-XX:SharedArchiveFile=" + ARCHIVE;
    }

    private static Launch rehearsing(String roles, String jvmFlag) {
        return new Launch(
                List.of("--cluster", "rehearsal", "--roles", roles),
                Map.of("STARLING_NODE_SIZE", "small", "STARLING_JAVA_OPTS", "-XX:ActiveProcessorCount=1 " + jvmFlag));
    }

    private static Process start(String subcommand, String api, List<String> options) throws IOException {
        var command = new ArrayList<>(List.of(LocalNode.launcher(), subcommand, "--server=" + api));
        command.addAll(options);
        var builder =
                new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.DISCARD);
        builder.environment().keySet().removeAll(List.of("STARLING_CLUSTER_ID", "STARLING_CA"));
        builder.environment().put("STARLING_JAVA_OPTS", "-Xms256m -Xmx1g");
        return builder.start();
    }

    private static void delete(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(file);
            }
        }
    }
}
