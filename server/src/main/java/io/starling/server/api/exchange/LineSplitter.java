package io.starling.server.api.exchange;

import io.starling.server.api.guard.Budget;
import io.starling.server.api.json.Line;
import io.starling.server.api.json.Lines;
import java.util.Arrays;
import java.util.function.Consumer;

/** Cuts a body into parsed lines, wherever its chunks end. A line that is too long is skipped, and fails alone. */
public final class LineSplitter {
    private static final byte[] EMPTY = new byte[0];

    private final int mostLineBytes;
    private final Budget.Account memory;
    private final Consumer<Line> lines;
    private byte[] partial = EMPTY;
    private int partialLength;
    private boolean skipping;

    public LineSplitter(int mostLineBytes, Budget.Account memory, Consumer<Line> lines) {
        this.mostLineBytes = mostLineBytes;
        this.memory = memory;
        this.lines = lines;
    }

    public void chunk(byte[] bytes) {
        int start = 0;
        for (int end = lineEnd(bytes, 0); end >= 0; end = lineEnd(bytes, start)) {
            if (partialLength == 0 && !skipping && end - start <= mostLineBytes) {
                parse(bytes, start, end - start);
            } else {
                keep(bytes, start, end - start);
                endLine();
            }
            start = end + 1;
        }
        keep(bytes, start, bytes.length - start);
    }

    /** Call it at the body's end too, since the last line needs no line end. */
    public void endLine() {
        parse(partial, 0, partialLength);
        forget();
        skipping = false;
    }

    /** The bytes of the line that has begun. */
    public int begunBytes() {
        return partialLength;
    }

    public static int lineEnd(byte[] bytes, int from) {
        for (int i = from; i < bytes.length; i++) {
            if (bytes[i] == '\n') {
                return i;
            }
        }
        return -1;
    }

    private void parse(byte[] bytes, int offset, int length) {
        if (!Lines.isBlank(bytes, offset, length)) {
            lines.accept(Lines.parse(bytes, offset, length));
        }
    }

    private void keep(byte[] bytes, int offset, int length) {
        if (skipping) {
            return;
        }
        int needed = partialLength + length;
        if (needed > mostLineBytes) {
            skip(bytes, offset, length, "the line is over the limit of " + mostLineBytes + " bytes");
            return;
        }
        if (needed > partial.length) {
            int capacity = Math.min(mostLineBytes, Math.max(needed, 2 * partial.length));
            if (!memory.add(capacity - partial.length) && needed > WholeBody.FREE_BYTES) {
                memory.give(capacity - partial.length);
                skip(bytes, offset, length, "the line is too long: " + memory.refusal());
                return;
            }
            partial = Arrays.copyOf(partial, capacity);
        }
        System.arraycopy(bytes, offset, partial, partialLength, length);
        partialLength = needed;
    }

    private void skip(byte[] bytes, int offset, int length, String error) {
        lines.accept(
                partialLength > 0
                        ? Lines.salvage(partial, 0, partialLength, error)
                        : Lines.salvage(bytes, offset, length, error));
        forget();
        skipping = true;
    }

    private void forget() {
        memory.give(partial.length);
        partial = EMPTY;
        partialLength = 0;
    }
}
