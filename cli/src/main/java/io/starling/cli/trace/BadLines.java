package io.starling.cli.trace;

import io.starling.model.BadInput;
import java.util.function.Consumer;

/** Stops at a line that cannot be read, or reports it and goes on. */
final class BadLines {
    private static final int MOST_REPORTED = 10;

    private final boolean skip;
    private final Consumer<String> notes;
    private long count;

    BadLines(boolean skip, Consumer<String> notes) {
        this.skip = skip;
        this.notes = notes;
    }

    void found(long line, BadInput cause) {
        if (!skip) {
            throw BadInput.of("Line %d: %s (--skip-bad-lines leaves such lines out)", line, cause.getMessage());
        }
        if (++count <= MOST_REPORTED) {
            notes.accept("Skipped line " + line + ": " + cause.getMessage());
        }
    }

    void summarize() {
        if (count > MOST_REPORTED) {
            notes.accept("Skipped " + count + " lines in all");
        }
    }
}
