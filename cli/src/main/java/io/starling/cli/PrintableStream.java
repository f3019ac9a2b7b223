package io.starling.cli;

import io.starling.model.Printable;
import java.io.PrintStream;
import org.jspecify.annotations.Nullable;

/**
 * A standard stream on which no text commands the terminal, whichever command prints it. Every form of {@code println} and
 * {@code printf} ends in these methods. Bytes pass as they are, such as the colours of the help.
 */
final class PrintableStream extends PrintStream {
    private final PrintStream target;

    PrintableStream(PrintStream target) {
        super(target, true);
        this.target = target;
    }

    @Override
    public void print(@Nullable String text) {
        target.print(Printable.lines(String.valueOf(text)));
    }

    @Override
    public void print(@Nullable Object value) {
        print(String.valueOf(value));
    }
}
