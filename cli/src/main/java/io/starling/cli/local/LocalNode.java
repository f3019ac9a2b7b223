package io.starling.cli.local;

import com.google.common.collect.Streams;
import io.starling.server.disk.NoteFiles;
import io.starling.server.disk.OwnerOnly;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** One node's folder, and the process that runs in it. */
record LocalNode(Path folder) {
    private static final int SHOWN_LINES = 25;
    private static final String ID_PREFIX = "cluster-";

    static LocalNode of(Path cluster, int node) {
        return new LocalNode(cluster.resolve("node-" + node));
    }

    /** The running process. Its arguments tell it from a zombie, and from a stranger that was given the same id. */
    Optional<ProcessHandle> process() throws IOException {
        try {
            return ProcessHandle.of(Long.parseLong(
                            Files.readString(folder.resolve("pid")).strip()))
                    .filter(process -> process.info().commandLine().orElse("").contains(" --dir " + data() + " "));
        } catch (NoSuchFileException | NumberFormatException e) {
            return Optional.empty();
        }
    }

    /** Starts a process that outlives this one and its terminal. Each shell replaces itself, so the id is the JVM's. */
    Process start(List<String> options, Launch launch) throws IOException {
        OwnerOnly.restrict(Files.createDirectories(folder));
        var command = new ArrayList<>(List.of("sh", "-c", "trap '' HUP INT; exec \"$@\"", "sh"));
        command.addAll(List.of(launcher(), "node", "--dir", data().toString()));
        command.addAll(List.of("--log", folder.resolve("log").toString()));
        command.addAll(options);
        command.addAll(launch.options());
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("out").toFile());
        builder.environment().putAll(launch.environment());
        builder.environment().remove("STARLING_CLUSTER_ID"); // It is meant for the user's commands.
        builder.environment().put(NoteFiles.STATE_HOME, stateHome());
        Process process = builder.start();
        Files.writeString(folder.resolve("pid"), process.pid() + "\n");
        return process;
    }

    static String launcher() {
        String home = System.getProperty("starling.home");
        if (home == null) {
            throw new IllegalStateException("Nodes can only be started through the starling script.");
        }
        return Path.of(home, "bin", "starling").toString();
    }

    /** By default, the nodes' notes go away with the cluster's folder. */
    private String stateHome() {
        return System.getenv()
                .getOrDefault(
                        NoteFiles.STATE_HOME, folder.resolveSibling("notes").toString());
    }

    /** Whether it would find the note that names its cluster. */
    boolean hasNote(String cluster, String name) {
        var notes =
                NoteFiles.of(stateHome(), cluster, name, data().resolve("agent").toString());
        return notes.read(ID_PREFIX + notes.owner()).isPresent();
    }

    /** The id of the cluster whose member it has been. */
    Optional<String> clusterId() throws IOException {
        try (var ids = Files.newDirectoryStream(data().resolve("agent"), ID_PREFIX + "*")) {
            return Streams.stream(ids)
                    .findFirst()
                    .map(file -> file.getFileName().toString().substring(ID_PREFIX.length()));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        }
    }

    void forgetProcess() throws IOException {
        Files.deleteIfExists(folder.resolve("pid"));
    }

    /** The end of its log, then what it printed by itself, as when it could not start. */
    String lastWords() throws IOException {
        var words = new StringBuilder();
        for (Path file : List.of(folder.resolve("log.0"), folder.resolve("out"))) {
            List<String> lines = Files.exists(file) ? Files.readAllLines(file, StandardCharsets.ISO_8859_1) : List.of();
            if (!lines.isEmpty()) {
                words.append("\nThe end of ").append(file).append(':');
                lines.stream()
                        .skip(Math.max(0, lines.size() - SHOWN_LINES))
                        .forEach(line -> words.append("\n  ").append(line));
            }
        }
        return words.toString();
    }

    private Path data() {
        return folder.resolve("data");
    }
}
