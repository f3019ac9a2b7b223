package io.starling.client.internal.writes;

import io.starling.api.rows.Sheet;
import io.starling.client.WriteResults;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The writes of one call, as the rows of a sheet, so that the caller's objects can die young. */
public final class Submission {
    /** What a write and a call take besides the encoding, roughly. */
    private static final int BYTES_PER_WRITE = 20;

    private static final int BYTES_PER_CALL = 700;

    private final WritePage page;

    private final int size;
    private final long memoryBytes;
    final Outcomes results;
    final Consumer<WriteResults> callback;
    final long submittedNanos;

    /** As in {@code WriteBuffer}. */
    final BitSet garbled;

    private final int[] starts;
    private final long[] idHashes;
    int unsettled;

    /** Whether the writer has made it, as {@link Doubts} says. The call that waits for it has the memory. */
    boolean isRepeat;

    /** It is stamped with no later time than this. */
    long stampNanos = Batch.NEVER;

    /** Only one that is worth a request of its own has any. */
    @Nullable
    Prepacked prepacked;

    private long @Nullable [] namedNanos;
    private @Nullable BitSet spared;

    /** It reads the page until {@link #release}. */
    public Submission(WritePage page, BitSet garbled, Consumer<WriteResults> callback, long submittedNanos) {
        page.hold();
        this.page = page;
        size = page.sheet.rows();
        this.garbled = garbled;

        starts = page.starts;
        idHashes = page.idHashes;
        memoryBytes = page.memoryBytes() + (long) size * BYTES_PER_WRITE + BYTES_PER_CALL;
        this.callback = callback;
        this.submittedNanos = submittedNanos;
        unsettled = size;
        results = new Outcomes(unsettled);
    }

    public int size() {
        return size;
    }

    /** When the last request was sent by which a node took the write's name, or 0. */
    long namedNanos(int index) {
        return namedNanos == null ? 0 : namedNanos[index];
    }

    void onNamed(int index, long sentNanos) {
        namedNanos = namedNanos == null ? new long[size] : namedNanos;
        namedNanos[index] = Math.max(namedNanos[index], sentNanos);
    }

    /** The writes that {@link Sparing} has kept. */
    BitSet spared() {
        spared = spared == null ? new BitSet() : spared;
        return spared;
    }

    Sheet sheet() {
        return page.sheet;
    }

    /** Every write has its outcome, and gRPC has copied whatever was sent. */
    public void release() {
        page.release();
        if (prepacked != null) {
            prepacked.release();
        }
    }

    /**
     * Two ids with one hash are kept in order like one object's writes, which costs a round trip. At 32 bits that would
     * befall one large request in a hundred.
     */
    public long idHash(int index) {
        return idHashes[index] >>> 1;
    }

    /** Whether no other write to its object may share its request. */
    boolean goesAlone(int index) {
        return (idHashes[index] & WritePage.ALONE) != 0;
    }

    int start(int index) {
        return starts[index];
    }

    int length(int index) {
        return starts[index + 1] - starts[index];
    }

    long memoryBytes() {
        return isRepeat ? 0 : memoryBytes + (prepacked == null ? 0 : prepacked.memoryBytes());
    }
}
