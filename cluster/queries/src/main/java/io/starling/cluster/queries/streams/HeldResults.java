package io.starling.cluster.queries.streams;

import io.starling.api.ChangeBuffer;
import io.starling.api.ChangeReader;
import io.starling.api.PackedResults;
import io.starling.api.v1.WatchFrame;
import io.starling.cluster.changes.ProtoBuffer;
import io.starling.cluster.changes.Unpacker;
import io.starling.cluster.memory.Share;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A stream's results that have not left yet, encoded as the frames that they will leave in, oldest snapshot first. */
final class HeldResults {
    /** A frame is about this large at most, and so is a piece of a larger change. */
    private static final int FRAME_BYTES = 512 << 10;

    private static final int RESULTS_AT = ProtoBuffer.WIDE_HEADER_BYTES;

    interface Sink {
        void add(long snapshot, int number, byte[] change, int offset, int length, boolean more);
    }

    /** Buffers that a gateway's streams share, so that thousands of quiet ones keep none, and a limit on those in use. */
    static final class Spares {
        private static final int MOST = 64;

        /** The idle ones keep to this part of that limit. */
        private static final int IDLE_PARTS = 4;

        private final ArrayDeque<ProtoBuffer> buffers = new ArrayDeque<>();

        private final Unpacker unpacker = new Unpacker();
        private final ChangeReader reader = new ChangeReader();
        private final ChangeBuffer leavers = new ChangeBuffer();
        private final Share share;
        private final long mostIdleBytes;
        private long heldBytes;
        private long idleBytes;

        /** The streams that hold any results. */
        private int holders;

        /** Takes how many actors have a share of the same limit. */
        Spares(Share share, int actors) {
            this.share = share;
            mostIdleBytes = share.most() / IDLE_PARTS / actors;
        }

        void settle() {
            share.settle(heldBytes);
        }

        ProtoBuffer take() {
            ProtoBuffer buffer = buffers.isEmpty() ? new ProtoBuffer() : buffers.removeLast();
            idleBytes -= buffer.array().length;
            return buffer;
        }

        void give(ProtoBuffer buffer) {
            if (buffers.size() < MOST) {
                buffer.clear((int) Math.min(2 * FRAME_BYTES, mostIdleBytes - idleBytes));
                idleBytes += buffer.array().length;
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
        return holdsShareOf(spares.share.most());
    }

    boolean isHalfFull() {
        return holdsShareOf(spares.share.most() / 2);
    }

    void clear() {
        batches.clear();
        count(-heldBytes);
    }

    void forEachSnapshot(LongConsumer action) {
        batches.forEach(batch -> action.accept(batch.snapshot));
    }

    void add(long snapshot, int number, byte[] change, int offset, int length, boolean more) {
        if (ChangeReader.replacesAny(change, offset, length)) {
            addReplacing(snapshot, number, change, offset, length, more);
            return;
        }
        int from = offset;
        if (length > FRAME_BYTES) {
            // A key occurs once at most and a reset comes first, so a change can be cut between any two members.
            for (var item = new ChangeReader().open(change, offset, offset + length, snapshot); item.next(); ) {
                if (item.position() - from >= FRAME_BYTES && item.position() < offset + length) {
                    write(snapshot, number, change, from, item.position() - from, true);
                    from = item.position();
                }
            }
        }
        write(snapshot, number, change, from, offset + length - from, more);
    }

    /** A subscriber gets a key once at most in a change, so the replaced members leave in a piece of their own. */
    private void addReplacing(long snapshot, int number, byte[] change, int offset, int length, boolean more) {
        ChangeBuffer leavers = spares.leavers;
        leavers.begin(snapshot, FRAME_BYTES);
        int rest = offset;
        int end = offset + length;
        for (ChangeReader item = spares.reader.open(change, offset, end, snapshot);
                item.next() && item.isReplaced(); ) {
            leavers.left(item.key());
            rest = item.position();
        }
        add(snapshot, number, leavers.array(), 0, leavers.size(), more || rest < end);
        if (rest < end) {
            add(snapshot, number, change, rest, end - rest, more);
        }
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

    /** Takes out one frame's results, as its fields, if the oldest hold at the snapshot. Else it gives an empty buffer. */
    ProtoBuffer take(long snapshot, boolean packed) {
        if (oldest() != snapshot) {
            return spares.take();
        }
        return frameOf(takeOldest(), snapshot, packed);
    }

    /**
     * Takes out of the next frame's results those that belong to a group, and gives them as a frame for each.
     *
     * @param groupOf gives that of a query's number, or null
     */
    <G> Map<G, ProtoBuffer> takeGroups(long snapshot, boolean packed, IntFunction<@Nullable G> groupOf) {
        Map<G, ProtoBuffer> groups = new LinkedHashMap<>();
        if (oldest() != snapshot) {
            return groups;
        }
        ProtoBuffer all = takeOldest();
        ProtoBuffer rest = newResults();
        for (PackedResults each = open(all); each.next(); ) {
            G group = groupOf.apply(each.number());
            (group == null ? rest : groups.computeIfAbsent(group, unknown -> newResults()))
                    .append(all.array(), each.start(), each.end() - each.start());
        }
        spares.give(all);
        batches.add(0, new Batch(snapshot, rest));
        count(rest.size() - RESULTS_AT);
        groups.replaceAll((group, results) -> frameOf(results, snapshot, packed));
        return groups;
    }

    private ProtoBuffer frameOf(ProtoBuffer results, long snapshot, boolean packed) {
        if (packed) {
            results.closeWideField(RESULTS_AT);
            return results;
        }
        ProtoBuffer frame = spares.take();
        spares.unpacker.writeResults(results.array(), RESULTS_AT, results.size(), snapshot, frame);
        spares.give(results);
        return frame;
    }

    /** Takes out the results up to a snapshot, oldest first. */
    void moveThrough(long snapshot, Sink to) {
        while (!isEmpty() && oldest() <= snapshot) {
            long own = oldest();
            ProtoBuffer results = takeOldest();
            for (PackedResults each = open(results); each.next(); ) {
                to.add(own, each.number(), results.array(), each.changeAt(), each.end() - each.changeAt(), each.more());
            }
            spares.give(results);
        }
    }

    private ProtoBuffer takeOldest() {
        Batch batch = batches.remove(0);
        count(RESULTS_AT - batch.results.size());
        return batch.voidBefore == null ? batch.results : without(batch.results, batch.voidBefore);
    }

    private static PackedResults open(ProtoBuffer results) {
        return new PackedResults().open(results.array(), RESULTS_AT, results.size());
    }

    private ProtoBuffer newResults() {
        ProtoBuffer results = spares.take();
        results.openWideField(WatchFrame.PACKED_FIELD_NUMBER);
        return results;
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
        ProtoBuffer kept = newResults();
        for (PackedResults each = open(all); each.next(); ) {
            if (each.end() > voidBefore.get(each.number())) {
                kept.append(all.array(), each.start(), each.end() - each.start());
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
            last = new Batch(snapshot, newResults());
            batches.add(index, last);
        }
        return last.results;
    }

    private void write(long snapshot, int number, byte[] change, int offset, int length, boolean more) {
        ProtoBuffer buffer = bufferFor(snapshot);
        byte[] bytes = buffer.room(PackedResults.MOST_HEAD_BYTES + length);
        int at = PackedResults.writeHead(bytes, buffer.size(), number, more, length);
        System.arraycopy(change, offset, bytes, at, length);
        count(at + length - buffer.size());
        buffer.endAt(at + length);
    }
}
