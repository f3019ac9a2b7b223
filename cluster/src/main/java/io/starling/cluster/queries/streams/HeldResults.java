package io.starling.cluster.queries.streams;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.starling.api.Fields;
import io.starling.api.Varints;
import io.starling.api.v1.Result;
import io.starling.api.v1.WatchFrame;
import io.starling.cluster.changes.ProtoBuffer;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A stream's results that have not left yet, encoded as the frames that they will leave in, oldest snapshot first. */
final class HeldResults {
    /** A frame is about this large at most, and so is a piece of a larger change. */
    private static final int FRAME_BYTES = 512 << 10;

    interface Sink {
        void add(long snapshot, int number, byte[] change, int offset, int length, boolean more);
    }

    /** Buffers that a gateway's streams share, so that thousands of quiet ones keep none, and a limit on those in use. */
    static final class Spares {
        private static final int MOST = 64;

        private final ArrayDeque<ProtoBuffer> buffers = new ArrayDeque<>();

        private final long mostHeldBytes;
        private long heldBytes;

        /** The streams that hold any results. */
        private int holders;

        Spares(long mostHeldBytes) {
            this.mostHeldBytes = mostHeldBytes;
        }

        ProtoBuffer take() {
            return buffers.isEmpty() ? new ProtoBuffer() : buffers.removeLast();
        }

        void give(ProtoBuffer buffer) {
            if (buffers.size() < MOST) {
                buffer.clear(2 * FRAME_BYTES);
                buffers.add(buffer);
            }
        }
    }

    private static final class Batch {
        final long snapshot;
        final ProtoBuffer results;

        /** For each query that has since been replaced, where its results ended. */
        @Nullable
        Int2IntOpenHashMap voidBefore;

        Batch(long snapshot, ProtoBuffer results) {
            this.snapshot = snapshot;
            this.results = results;
        }
    }

    private final Spares spares;
    private final List<Batch> batches = new ArrayList<>(2);

    private long heldBytes;

    HeldResults(Spares spares) {
        this.spares = spares;
    }

    /** The greatest value if it is empty. */
    long oldest() {
        return batches.isEmpty() ? Long.MAX_VALUE : batches.get(0).snapshot;
    }

    boolean isEmpty() {
        return batches.isEmpty();
    }

    long bytes() {
        return heldBytes;
    }

    /** Whether all streams together hold their limit, and this one at least its share of that. */
    boolean isFull() {
        return holdsShareOf(spares.mostHeldBytes);
    }

    boolean isHalfFull() {
        return holdsShareOf(spares.mostHeldBytes / 2);
    }

    void clear() {
        batches.clear();
        count(-heldBytes);
    }

    void forEachSnapshot(LongConsumer action) {
        batches.forEach(batch -> action.accept(batch.snapshot));
    }

    void add(long snapshot, int number, byte[] change, int offset, int length, boolean more) {
        int from = offset;
        if (length > FRAME_BYTES) {
            // A key occurs once at most and a reset comes first, so a change can be cut between any two fields.
            for (Fields field = new Fields(change, offset, offset + length); field.next(); ) {
                if (field.end() - from >= FRAME_BYTES && field.end() < offset + length) {
                    write(snapshot, number, change, from, field.end() - from, true);
                    from = field.end();
                }
            }
        }
        write(snapshot, number, change, from, offset + length - from, more);
    }

    /** Nothing more may be said of the query that has had this number. */
    void discard(int number) {
        for (Batch batch : batches) {
            if (batch.voidBefore == null) {
                batch.voidBefore = new Int2IntOpenHashMap();
            }
            batch.voidBefore.put(number, batch.results.size());
        }
    }

    /** Takes out one frame's results if the oldest hold at the snapshot, or else gives an empty buffer. */
    ProtoBuffer take(long snapshot) {
        if (oldest() != snapshot) {
            return spares.take();
        }
        Batch batch = batches.remove(0);
        count(-batch.results.size());
        return batch.voidBefore == null ? batch.results : without(batch.results, batch.voidBefore);
    }

    /** Takes out the results up to a snapshot, oldest first. */
    void moveThrough(long snapshot, Sink to) {
        Fields result = new Fields();
        while (!isEmpty() && oldest() <= snapshot) {
            long own = oldest();
            ProtoBuffer frame = take(own);
            for (Fields field = new Fields(frame.array(), 0, frame.size()); field.next(); ) {
                field.inside(result).next();
                int number = (int) result.value();
                result.next();
                to.add(
                        own,
                        number,
                        frame.array(),
                        result.start(),
                        result.end() - result.start(),
                        result.end() < field.end());
            }
            spares.give(frame);
        }
    }

    private boolean holdsShareOf(long limitBytes) {
        return spares.heldBytes > limitBytes && heldBytes * spares.holders > limitBytes;
    }

    private void count(long moreBytes) {
        spares.holders += Long.signum(heldBytes + moreBytes) - Long.signum(heldBytes);
        spares.heldBytes += moreBytes;
        heldBytes += moreBytes;
    }

    private ProtoBuffer without(ProtoBuffer all, Int2IntOpenHashMap voidBefore) {
        ProtoBuffer kept = spares.take();
        Fields result = new Fields();
        for (Fields field = new Fields(all.array(), 0, all.size()); field.next(); ) {
            field.inside(result).next();
            if (field.end() > voidBefore.get((int) result.value())) {
                kept.append(all.array(), field.fieldStart(), field.end() - field.fieldStart());
            }
        }
        spares.give(all);
        return kept;
    }

    private ProtoBuffer bufferFor(long snapshot) {
        int index = batches.size();
        while (index > 0 && batches.get(index - 1).snapshot > snapshot) {
            index--;
        }
        Batch last = index == 0 ? null : batches.get(index - 1);
        if (last == null || last.snapshot != snapshot || last.results.size() >= FRAME_BYTES) {
            last = new Batch(snapshot, spares.take());
            batches.add(index, last);
        }
        return last.results;
    }

    private void write(long snapshot, int number, byte[] change, int offset, int length, boolean more) {
        int numberBytes = CodedOutputStream.computeUInt32Size(Result.NUMBER_FIELD_NUMBER, number);
        int moreBytes = more ? CodedOutputStream.computeBoolSize(Result.MORE_FIELD_NUMBER, true) : 0;
        int resultBytes = numberBytes + ProtoBuffer.fieldBytes(length) + moreBytes;
        ProtoBuffer buffer = bufferFor(snapshot);
        count(ProtoBuffer.fieldBytes(resultBytes));
        int at = buffer.extend(ProtoBuffer.fieldBytes(resultBytes));
        byte[] bytes = buffer.array();
        bytes[at] = WatchFrame.RESULTS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
        at = Varints.put(bytes, at + 1, resultBytes);
        bytes[at] = Result.NUMBER_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;
        at = Varints.put(bytes, at + 1, number);
        bytes[at] = Result.CHANGE_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
        at = Varints.put(bytes, at + 1, length);
        System.arraycopy(change, offset, bytes, at, length);
        if (more) {
            bytes[at + length] = Result.MORE_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;
            bytes[at + length + 1] = 1;
        }
    }
}
