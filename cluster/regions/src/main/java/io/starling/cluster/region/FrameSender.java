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
        return !late.isEmpty() || session.isBackedUp();
    }

    /** What it keeps for the gateway. */
    long bytes() {
        return session.unheardBytes() + late.bytes();
    }

    void reuseIfHeard() {
        if (batches.isEmpty()) {
            entries.buffer.reuseHeard(session);
            lateEntries.buffer.reuseHeard(session);
        }
    }

    void sendIfFull() {
        if (entries.size() < MESSAGE_BYTES) {
            return;
        }
        if (mayPost()) {
            post(true);
        } else {
            setAside();
        }
    }

    void send(float hostLoad) {
        load = hostLoad;
        if (mayPost()) {
            parts.onFrameEnding();
            post(false);
        } else {
            setAside();
            catchUp();
        }
    }

    /** Sends what has waited, as far as there is room. All parts have settled the present snapshot. */
    void catchUp() {
        session.flush();
        while (!late.isEmpty() && hasRoom()) {
            if (!late.hasSealed() && !late.sealToAnchor()) {
                parts.onFrameEnding();
                setAside();
                late.seal();
            }
            long at = late.nextSnapshot();
            PartialFrame.Builder frame =
                    PartialFrame.newBuilder().setSnapshot(at).setLate(true);
            frame.setContinued(!late.writeSome(lateEntries, LATE_MESSAGE_BYTES));
            post(frame.addBatches(EntryBatch.newBuilder().setSnapshot(at).setEntries(lateEntries.buffer.take())));
        }
    }

    private boolean mayPost() {
        return begun || (late.isEmpty() && hasRoom());
    }

    private boolean hasRoom() {
        long unheardBytes = session.unheardBytes();
        return unheardBytes < windowBytes
                && (unheardBytes < QUEUED_BYTES_PER_PART * parts.count() || session.hasRoom());
    }

    private void setAside() {
        endBatch();
        batches.forEach(batch -> late.add(batch.getSnapshot(), batch.getEntries()));
        batches.clear();
        late.add(snapshot, ByteString.EMPTY);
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
