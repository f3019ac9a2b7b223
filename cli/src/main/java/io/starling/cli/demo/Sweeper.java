package io.starling.cli.demo;

import java.io.IOException;
import java.nio.file.Path;

/** A process that outlives a killed demo, to stop its nodes and delete their folder. */
final class Sweeper implements AutoCloseable {
    /** It waits for the end of its input: a pipe from the demo, which the kernel closes however the demo ends. */
    private static final String SCRIPT = """
            trap '' HUP INT
            read -r nothing
            "$0" down --dir "$1" && rm -rf "$1"
            """;

    private final Process process;

    Sweeper(String launcher, Path folder) throws IOException {
        process = new ProcessBuilder("sh", "-c", SCRIPT, launcher, folder.toString())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    /** Dismisses it, once the demo has cleaned up by itself. */
    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
