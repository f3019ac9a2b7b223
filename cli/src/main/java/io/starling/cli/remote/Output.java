package io.starling.cli.remote;

import com.fasterxml.jackson.core.JsonGenerator;
import io.starling.server.api.json.Json;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Results go to standard output, and progress to standard error. */
final class Output {
    private Output() {}

    static JsonGenerator json() throws IOException {
        return Json.generator(jsonLines());
    }

    /** Unlike {@code System.out} it fails when the reader has gone, which ends a watch that is piped into head. */
    static OutputStream jsonLines() {
        return new PrintableJson(new FileOutputStream(FileDescriptor.out));
    }

    /** Prints at most one of its lines every two seconds. */
    static Consumer<String> progress() {
        return new Consumer<>() {
            private long printedNanos = System.nanoTime();

            @Override
            public void accept(String line) {
                if (System.nanoTime() - printedNanos >= TimeUnit.SECONDS.toNanos(2)) {
                    printedNanos = System.nanoTime();
                    System.err.println(line);
                }
            }
        };
    }
}
