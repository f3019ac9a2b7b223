package io.starling.cluster.region;

import io.starling.cluster.wire.EntryBatch;
import io.starling.cluster.wire.PartialFrame;
import io.starling.cluster.wire.RegionMessage;
import java.util.function.BooleanSupplier;

/** The frame that a host is filling for one gateway. */
final class FrameSender {
    private static final int MESSAGE_BYTES = 1 << 20;

    /** Entries that hold at the present snapshot. */
    final PartialEntries.Writer entries = new PartialEntries.Writer();

    private final Session session;
    private final BooleanSupplier partsDiffer;
    private PartialFrame.Builder frame = PartialFrame.newBuilder();
    private long snapshot;
    private boolean begun;

    FrameSender(Session session, BooleanSupplier partsDiffer, long snapshot) {
        this.session = session;
        this.partsDiffer = partsDiffer;
        this.snapshot = snapshot;
    }

    void moveTo(long next) {
        endBatch();
        snapshot = next;
    }

    void onRegionClosed(long region) {
        if (!frame.getClosedRegionsList().contains(region)) {
            frame.addClosedRegions(region);
        }
    }

    boolean hasClosedRegions() {
        return frame.getClosedRegionsCount() > 0;
    }

    boolean hasNews() {
        return begun || entries.size() > 0 || hasClosedRegions();
    }

    void reuseIfHeard() {
        if (session.unheardBytes() == 0 && frame.getBatchesCount() == 0) {
            entries.buffer.reuse();
        }
    }

    void sendIfFull() {
        if (entries.size() >= MESSAGE_BYTES) {
            frame.setContinued(true);
            post();
        }
    }

    void send(float load) {
        frame.setLoad(load);
        post();
        begun = false;
    }

    private void post() {
        endBatch();
        frame.setSnapshot(snapshot).setPartsDiffer(partsDiffer.getAsBoolean());
        session.send(RegionMessage.newBuilder().setFrame(frame));
        frame = PartialFrame.newBuilder();
    }

    private void endBatch() {
        if (entries.size() > 0) {
            frame.addBatches(EntryBatch.newBuilder().setSnapshot(snapshot).setEntries(entries.buffer.take()));
            begun = true;
        }
    }
}
