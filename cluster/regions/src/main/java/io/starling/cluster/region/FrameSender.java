package io.starling.cluster.region;

import com.google.protobuf.ByteString;
import io.starling.cluster.parts.PartialEntries;
import io.starling.cluster.parts.Session;
import io.starling.cluster.wire.EntryBatch;
import io.starling.cluster.wire.PartialFrame;
import io.starling.cluster.wire.RegionMessage;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The frames from a host to one gateway. One for which the session has no room is merged with those after it. */
final class FrameSender {
    private static final int MESSAGE_BYTES = 1 << 20;
    /** So small that even a gateway behind a full link keeps hearing from the host. */
    private static final int LATE_MESSAGE_BYTES = 32 << 10;
    /** Merging gains nothing until about an entry for each part waits, so less than that only queues. */
    private static final long QUEUED_BYTES_PER_PART = 100;

    /** About a millisecond's work. */
    private static final int LATE_BYTES_AT_ONCE = 256 << 10;

    /** The parts that the frames speak of. */
    interface Parts {
        @Nullable
        HostedPart find(long id);

        int count();

        /** Whether they are not those that the gateway has ordered. */
        boolean differ();

        /** The gateway is now sure to hear of the present snapshot. Entries may still be added to it. */
        void onFrameEnding();

        void onFrameSent();
    }

    /** Entries that hold at the present snapshot. */
    final PartialEntries.Writer entries = new PartialEntries.Writer();

    private final Session session;
    private final Parts parts;
    private final long windowBytes;
    private final LateEntries late;
    private final PartialEntries.Writer lateEntries = new PartialEntries.Writer();
    private final List<EntryBatch> batches = new ArrayList<>();

    // Those that have been set aside and are not merged yet, and the merged ones that are ready to leave.
    private final List<EntryBatch> unmerged = new ArrayList<>();
    private final List<PartialFrame.Builder> written = new ArrayList<>();

    private final LongLinkedOpenHashSet closedRegions = new LongLinkedOpenHashSet();
    private long snapshot;
    private float load;
    /** Some of the present frame has left, so the rest must follow as it is. */
    private boolean begun;

    /** @param windowBytes how much the gateway may leave unconfirmed before frames wait */
    FrameSender(Session session, Parts parts, long windowBytes, long snapshot) {
        this.session = session;
        this.parts = parts;
        this.windowBytes = windowBytes;
        this.snapshot = snapshot;
        late = new LateEntries(parts::find);
    }

    void moveTo(long next) {
        endBatch();
        snapshot = next;
    }

    void onRegionClosed(long region) {
        closedRegions.add(region);
    }

    boolean hasClosedRegions() {
        return !closedRegions.isEmpty();
    }

    boolean hasNews() {
        return begun || !batches.isEmpty() || entries.size() > 0 || hasClosedRegions();
    }

    /** Whether some entries or snapshots wait for room. */
    boolean isLate() {
        return hasSetAside() || session.isBackedUp();
    }

    /** What it keeps for the gateway. */
    long bytes() {
        return session.unheardBytes() + late.bytes();
    }

    /** The same with the room that its buffers have to spare. */
    long heapBytes() {
        return bytes() + entries.buffer.capacity() + lateEntries.buffer.capacity();
    }

    void reuseIfHeard() {
        if (batches.isEmpty() && unmerged.isEmpty()) {
            entries.buffer.reuseHeard(session);
            lateEntries.buffer.reuseHeard(session);
        }
    }

    /** Takes whole entries that hold at the present snapshot, and sends as many as fill messages. */
    void add(ByteString more) {
        int from = 0;
        if (entries.size() + more.size() >= MESSAGE_BYTES) {
            int end = 0;
            for (var entry = new PartialEntries.Reader().open(more); entry.next(); ) {
                end += entry.size();
                if (entries.size() + end - from >= MESSAGE_BYTES) {
                    entries.addAll(more.substring(from, end));
                    from = end;
                    sendFull();
                }
            }
        }
        entries.addAll(from == 0 ? more : more.substring(from));
    }

    void send(float hostLoad) {
        load = hostLoad;
        if (mayPost()) {
            parts.onFrameEnding();
            post(false);
        } else {
            setAside();
        }
    }

    boolean hasUnmerged() {
        return !unmerged.isEmpty();
    }

    /** Like {@link #writeLate}, it may run on another thread while the host's own waits. */
    void merge() {
        unmerged.forEach(batch -> late.add(batch.getSnapshot(), batch.getEntries()));
        unmerged.clear();
    }

    /**
     * Returns whether some of what was merged can leave now, through {@link #writeLate} and {@link #postLate}. All parts
     * have settled the present snapshot, and nothing is unmerged.
     */
    boolean mayCatchUp() {
        session.flush();
        if (late.isEmpty() || !hasRoom()) {
            return false;
        }
        if (!late.hasSealed() && !late.sealToAnchor()) {
            parts.onFrameEnding();
            setAside();
            merge();
            late.seal();
        }
        return true;
    }

    void writeLate() {
        long at = late.nextSnapshot();
        boolean continued = true;
        for (int bytes = 0; continued && bytes < LATE_BYTES_AT_ONCE; ) {
            continued = !late.writeSome(lateEntries, LATE_MESSAGE_BYTES);
            bytes += lateEntries.size();
            written.add(PartialFrame.newBuilder()
                    .setSnapshot(at)
                    .setLate(true)
                    .setContinued(continued)
                    .addBatches(EntryBatch.newBuilder().setSnapshot(at).setEntries(lateEntries.buffer.take())));
        }
    }

    void postLate() {
        written.forEach(this::post);
        written.clear();
    }

    private void sendFull() {
        if (mayPost()) {
            post(true);
        } else {
            setAside();
        }
    }

    private boolean hasSetAside() {
        return !late.isEmpty() || hasUnmerged();
    }

    private boolean mayPost() {
        return begun || (!hasSetAside() && hasRoom());
    }

    private boolean hasRoom() {
        long unheardBytes = session.unheardBytes();
        return unheardBytes < windowBytes
                && (unheardBytes < QUEUED_BYTES_PER_PART * parts.count() || session.hasRoom());
    }

    private void setAside() {
        endBatch();
        unmerged.addAll(batches);
        batches.clear();
        unmerged.add(EntryBatch.newBuilder().setSnapshot(snapshot).build());
    }

    private void post(boolean continued) {
        endBatch();
        post(PartialFrame.newBuilder()
                .setSnapshot(snapshot)
                .addAllBatches(batches)
                .setContinued(continued));
        batches.clear();
        begun = continued;
    }

    private void post(PartialFrame.Builder frame) {
        frame.setLoad(load).addAllClosedRegions(closedRegions).setPartsDiffer(parts.differ());
        closedRegions.clear();
        if (!frame.getContinued()) {
            parts.onFrameSent();
        }
        session.send(RegionMessage.newBuilder().setFrame(frame));
    }

    private void endBatch() {
        if (entries.size() > 0) {
            batches.add(EntryBatch.newBuilder()
                    .setSnapshot(snapshot)
                    .setEntries(entries.buffer.take())
                    .build());
        }
    }
}
