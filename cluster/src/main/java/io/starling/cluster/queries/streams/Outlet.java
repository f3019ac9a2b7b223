package io.starling.cluster.queries.streams;

import io.starling.api.v1.Progress;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.WatchFrame;
import io.starling.cluster.port.QueryPort.Subscriber;
import io.starling.cluster.queries.hosts.Timeline;
import io.starling.cluster.queries.plans.ProtoBuffer;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The sending side of a stream: its frames, and whether its subscriber keeps up. */
final class Outlet {
    private static final long BASE_BACKLOG_BYTES = 1 << 20;
    private static final long BACKLOG_BYTES_PER_QUERY = 256;
    private static final long MOST_ALLOWANCE_BYTES = 256L << 20;
    private static final int RECEIPT_BYTES_PER_FRAME = 512 << 10;
    private static final long STUCK_NANOS = TimeUnit.SECONDS.toNanos(30);

    final Subscriber subscriber;
    final HeldResults results;
    final Pings pings = new Pings();

    private final Timeline timeline;
    private final HeldResults.Spares spares;
    private final ProtoBuffer receipts = new ProtoBuffer();
    private long limitBytes = BASE_BACKLOG_BYTES;

    /** Whole results since the backlog was last small. Sending them again would not shorten it. */
    private long allowanceBytes;

    private boolean slow;
    private long readNanos;
    private long lastBacklogBytes;

    Outlet(Subscriber subscriber, Timeline timeline, HeldResults.Spares spares) {
        this.subscriber = subscriber;
        this.timeline = timeline;
        this.spares = spares;
        results = new HeldResults(spares);
    }

    /** A slow subscriber gets nothing until it has drained. */
    boolean isSlow() {
        return slow;
    }

    boolean hasRoomForFirstResults() {
        return !slow && !results.isHalfFull() && subscriber.backlogBytes() < limitBytes / 4;
    }

    boolean hasRoomForWatches() {
        return !slow && !results.isHalfFull() && subscriber.backlogBytes() < limitBytes / 2 + allowanceBytes;
    }

    boolean hasNews() {
        return receipts.size() > 0 || !results.isEmpty();
    }

    boolean hasNewsThrough(long snapshot) {
        return receipts.size() > 0 || results.oldest() <= snapshot;
    }

    void allow(int bytes) {
        allowanceBytes = Math.min(MOST_ALLOWANCE_BYTES, allowanceBytes + bytes);
    }

    /** It goes with the next frame, whose reader takes the receipts first. */
    void add(Receipt receipt) {
        receipts.beginField(WatchFrame.RECEIPTS_FIELD_NUMBER, receipt.getSerializedSize());
        receipts.append(receipt.toByteString());
        if (receipts.size() >= RECEIPT_BYTES_PER_FRAME) {
            send(spares.take(), WatchFrame.newBuilder());
        }
    }

    /** Sends the results up to a snapshot, each in a frame that names its own, and then any progress at it. */
    void sendThrough(long snapshot, Progress.@Nullable Builder progress, long nowNanos) {
        boolean last = false;
        while (!last && (progress != null || results.oldest() <= snapshot)) {
            long own = Math.min(snapshot, results.oldest());
            ProtoBuffer frame = results.take(own);
            WatchFrame.Builder rest =
                    WatchFrame.newBuilder().setSnapshot(own).setStale(timeline.isStale(own, nowNanos));
            last = own == snapshot && results.oldest() > snapshot;
            if (last && progress != null) {
                long pong = pings.pong(timeline.answersPingsThrough(snapshot, nowNanos));
                rest.setProgress(
                        progress.setSnapshot(snapshot).setStale(rest.getStale()).setPong(pong));
            }
            send(frame, rest);
        }
    }

    /** Looks at the subscriber's backlog before some frames are sent. */
    void checkBacklog(int queries, long nowNanos) {
        limitBytes = BASE_BACKLOG_BYTES + BACKLOG_BYTES_PER_QUERY * queries;
        long backlogBytes = subscriber.backlogBytes();
        if (!slow || backlogBytes < lastBacklogBytes) {
            readNanos = nowNanos;
        }
        lastBacklogBytes = backlogBytes;
        boolean drained = backlogBytes < BASE_BACKLOG_BYTES / 4;
        slow = slow ? !drained : backlogBytes > limitBytes + allowanceBytes;
        if (drained) {
            allowanceBytes = Math.min(allowanceBytes, results.bytes());
        }
    }

    boolean hasStoppedReading(long nowNanos) {
        return slow && nowNanos - readNanos >= STUCK_NANOS;
    }

    private void send(ProtoBuffer frame, WatchFrame.Builder rest) {
        frame.append(receipts.array(), 0, receipts.size());
        receipts.clear((int) Math.min(RECEIPT_BYTES_PER_FRAME, limitBytes - BASE_BACKLOG_BYTES));
        frame.append(rest.build().toByteString());
        subscriber.frame(frame.view());
        spares.give(frame);
    }
}
