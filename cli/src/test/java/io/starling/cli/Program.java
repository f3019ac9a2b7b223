package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cli.local.FreePorts;
import io.starling.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The packaged program, run in a scratch folder as a user runs it. */
final class Program {
    /** The first of the ports that a test may use. */
    final int port = FreePorts.find(PORTS);

    private static final int PORTS = 16;

    /** For the commands that follow. */
    final Map<String, String> environment = new HashMap<>();

    private final Path folder;
    private final List<Process> started = new ArrayList<>();

    Program(Path folder) {
        this.folder = folder;
    }

    /** Returns what a command printed, which must succeed. */
    String run(String arguments) throws Exception {
        return run(arguments, 0);
    }

    String run(String arguments, int exitCode) throws Exception {
        int number = started.size();
        assertThat(start(arguments).waitFor()).as(output()).isEqualTo(exitCode);
        return Files.readString(outputOf(number));
    }

    /** Returns what {@code verify} printed, which must have passed. */
    String verify(String options) throws Exception {
        String printed = run("verify " + options, 0);
        assertThat(printed).containsPattern("\nPASSED: .*\n\\z");
        return printed;
    }

    Process start(String arguments) throws IOException {
        var command = new ArrayList<>(List.of(System.getProperty("starling.home") + "/bin/starling"));
        command.addAll(List.of(arguments.split(" ")));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputOf(started.size()).toFile());
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("XDG_STATE_HOME", folder.resolve("state").toString());
        builder.environment().putAll(environment);
        Process process = builder.start();
        started.add(process);
        return process;
    }

    /** All that the commands have printed. */
    String output() throws IOException {
        var all = new StringBuilder();
        for (int number = 0; number < started.size(); number++) {
            all.append(Files.readString(outputOf(number)));
        }
        return all.toString();
    }

    /** What {@code certs} wrote for a role. */
    String token(String role) throws IOException {
        return Files.readString(folder.resolve("certs/" + role + ".token")).strip();
    }

    /** Ends the commands, and the local clusters that they started. */
    void stop() throws Exception {
        for (Process process : started) {
            process.destroyForcibly().waitFor();
        }
        try (var children = Files.newDirectoryStream(folder, Files::isDirectory)) {
            for (Path child : children) {
                LocalCluster.down(child);
            }
        }
    }

    private Path outputOf(int number) {
        return folder.resolve("output-" + number);
    }
}
