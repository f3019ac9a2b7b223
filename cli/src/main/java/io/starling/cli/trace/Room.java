package io.starling.cli.trace;

import io.starling.model.BadInput;

/** The memory that a trace may take, so that one which is too large gets a message before the heap runs out. */
final class Room {
    /** A step, its place in a list that grows and is sorted, and its time in the schedule. */
    static final int STEP_BYTES = 152;

    /** Beside its text: a string and its places in two maps, or a list of tags. */
    static final int NAME_BYTES = 320;

    private final long heapBytes;
    private long takenBytes;

    Room(long heapBytes) {
        this.heapBytes = heapBytes;
    }

    /** Reading a file takes it twice, in one piece that the collector must find room for. */
    long mostFileBytes() {
        return heapBytes / 4;
    }

    void take(long bytes) {
        takenBytes += bytes;
    }

    /** The rest is for the collector and the client. */
    void check() {
        if (takenBytes > heapBytes / 3 * 2) {
            throw tooLarge();
        }
    }

    BadInput tooLarge() {
        return BadInput.of(
                "The file does not fit in this command's %d MB of memory. Split it, or give more, as with"
                        + " STARLING_JAVA_OPTS=-Xmx%dm",
                heapBytes >> 20, 4 * (heapBytes >> 20));
    }
}
