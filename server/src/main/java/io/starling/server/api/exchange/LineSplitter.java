package io.starling.server.api.exchange;

import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.Workers;
import io.starling.server.api.json.ByteBuilder;
import io.starling.server.api.json.Line;
import io.starling.server.api.json.Lines;
import io.starling.server.api.json.WriteDraft;
import java.util.Arrays;

/** Cuts a body into parsed lines, wherever its chunks end. A line that is too long, or finds no room, is skipped, and fails alone. */
public final class LineSplitter {
    private static final byte[] EMPTY = new byte[0];

    private final int mostLineBytes;
    private final Budget.Account memory;
    private final Lines.Taker lines;
    private final Parser parser;
    private final BadLines badLines;
    private final Lines.Taker counting = new Counting();
    private byte[] partial = EMPTY;
    private int partialLength;
    private long begunNanos = Budget.NOT_WAITING;
    private boolean skipping;

    /** Reads the whole lines of a range. */
    public interface Parser {
        void readAll(byte[] bytes, int from, int to, Lines.Taker taker);
    }

    private final class Counting implements Lines.Taker {
        @Override
        public void take(WriteDraft write) {
            lines.take(write);
            badLines.count(false);
        }

        @Override
        public void take(Line line) {
            lines.take(line);
            badLines.count(line instanceof Line.Bad);
        }
    }

    /** No chunk may be longer than the longest line. */
    public LineSplitter(int mostLineBytes, Budget.Account memory, Workers workers, Lines.Taker lines) {
        this(mostLineBytes, memory, workers, Lines::readAll, lines);
    }

    public LineSplitter(int mostLineBytes, Budget.Account memory, Workers workers, Parser parser, Lines.Taker lines) {
        badLines = new BadLines(workers);
        this.parser = parser;
        this.mostLineBytes = mostLineBytes;
        this.memory = memory;
        this.lines = lines;
    }

    /** It may throw after some of its lines, as {@link BadLines} does. Nothing more may be read then. */
    public void chunk(byte[] bytes) {
        int end = bytes.length;
        while (end > 0 && bytes[end - 1] != '\n') {
            end--;
        }
        int start = 0;
        if (end > 0 && (partialLength > 0 || skipping)) {
            start = ByteBuilder.lineEnd(bytes, 0, end) + 1;
            keep(bytes, 0, start - 1);
            endLine();
        }
        try {
            parser.readAll(bytes, start, end, counting);
        } finally {
            badLines.endTurn();
        }
        keep(bytes, end, bytes.length - end);
    }

    /** Call it at the body's end too, since the last line needs no line end. */
    public void endLine() {
        parser.readAll(partial, 0, partialLength, lines);
        forget();
        skipping = false;
    }

    /** The bytes of the line that has begun. */
    public int begunBytes() {
        return partialLength;
    }

    public byte[] begunLine() {
        return Arrays.copyOf(partial, partialLength);
    }

    /** When that line began, or {@link Budget#NOT_WAITING} without one. */
    public long begunNanos() {
        return begunNanos;
    }

    private void keep(byte[] bytes, int offset, int length) {
        if (skipping) {
            return;
        }
        int needed = partialLength + length;
        if (needed > mostLineBytes) {
            skip(bytes, offset, length, "the line is over the limit of " + mostLineBytes + " bytes", false);
            return;
        }
        if (needed > partial.length) {
            int capacity = Math.min(mostLineBytes, Math.max(needed, 2 * partial.length));
            if (!memory.add(capacity - partial.length) && needed > WholeBody.FREE_BYTES) {
                memory.give(capacity - partial.length);
                skip(bytes, offset, length, "the line was not taken: " + memory.refusal(), true);
                return;
            }
            partial = Arrays.copyOf(partial, capacity);
        }
        System.arraycopy(bytes, offset, partial, partialLength, length);
        begunNanos = partialLength == 0 && length > 0 ? memory.nanos() : begunNanos;
        partialLength = needed;
    }

    private void skip(byte[] bytes, int offset, int length, String error, boolean noRoom) {
        Line.Bad start = partialLength > 0
                ? Lines.salvage(partial, 0, partialLength, error)
                : Lines.salvage(bytes, offset, length, error);
        lines.take(new Line.Bad(start.id(), start.query(), start.version(), error, noRoom));
        forget();
        skipping = true;
    }

    private void forget() {
        if (partial.length > 0) {
            memory.give(partial.length);
        }
        partial = EMPTY;
        partialLength = 0;
        begunNanos = Budget.NOT_WAITING;
    }
}
