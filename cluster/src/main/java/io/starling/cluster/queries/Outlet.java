package io.starling.cluster.queries;

import io.starling.api.v1.Progress;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.WatchFrame;
import io.starling.cluster.port.QueryPort.Subscriber;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The sending side of a stream: its frames, its pongs, and whether its subscriber keeps up. */
final class Outlet {
    private static final int FRAME_BYTES = 1 << 20;
    private static final int MOST_PINGS = 64;
    private static final long BASE_BACKLOG_BYTES = 1 << 20;
    private static final long BACKLOG_BYTES_PER_QUERY = 256;
    private static final long MOST_ALLOWANCE_BYTES = 256L << 20;
    private static final long MOST_RECEIPT_BYTES = 64L << 20;
    /** The pace of large results is 33 MB a second at most. */
    private static final long NANOS_PER_PIECE_BYTE = 30;

    private static final long BURST_BYTES = 256 << 10;
    private static final long STUCK_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** What every frame of one step says. The gateway's streams share one. */
    static final class Moment {
        long snapshot;
        boolean stale;
        long nowNanos;
        long ageNanos;
    }

    final Subscriber subscriber;

    private final Moment moment;
    private final FrameWriter writer = new FrameWriter();

    /** Each ping's token, then when it arrived. */
    private final LongArrayList pings = new LongArrayList(0);

    private long pong;
    private boolean saidStale;
    private long progressNanos;

    /** Whole results sent since the backlog was last small. Sending them again would not shorten it. */
    private long allowanceBytes;

    private long limitBytes = BASE_BACKLOG_BYTES;
    private boolean slow;
    private long pieceRoomBytes = BURST_BYTES;
    private long pieceNanos;
    private long readNanos;
    private long lastBacklogBytes;

    Outlet(Subscriber subscriber, Moment moment, long nowNanos) {
        this.subscriber = subscriber;
        this.moment = moment;
        progressNanos = nowNanos;
        pieceNanos = nowNanos;
    }

    /** A slow subscriber gets nothing until it has drained, and then the newest state. */
    boolean slow() {
        return slow;
    }

    boolean hasRoomForResults() {
        return !slow && subscriber.backlogBytes() < limitBytes / 2;
    }

    /** Whether a piece of a large result may go now. If so, it is counted against the pace. */
    boolean takeRoomForPiece(int bytes) {
        if (pieceRoomBytes < BURST_BYTES) {
            pieceRoomBytes =
                    Math.min(BURST_BYTES, pieceRoomBytes + (moment.nowNanos - pieceNanos) / NANOS_PER_PIECE_BYTE);
        }
        pieceNanos = moment.nowNanos;
        boolean room = !slow && pieceRoomBytes > 0 && subscriber.backlogBytes() < BASE_BACKLOG_BYTES / 4;
        pieceRoomBytes -= room ? bytes : 0;
        return room;
    }

    /** Lets this many bytes of pieces go beyond the pace, so that a result which changes faster still becomes whole. */
    void allowPieces(int bytes) {
        pieceRoomBytes += bytes;
    }

    boolean hasNews() {
        return writer.hasResults() || moment.stale != saidStale;
    }

    /** Results must leave before the moment changes, since their frame names its snapshot. */
    void flushResults() {
        if (writer.hasResults()) {
            send(null);
        }
    }

    long progressNanos() {
        return progressNanos;
    }

    void receipt(Receipt receipt) {
        writer.receipt(receipt);
        if (writer.size() >= FRAME_BYTES && !slow) {
            send(null);
        }
    }

    void result(int number, byte[] change, int offset, int length, boolean more, boolean whole) {
        if (writer.size() >= FRAME_BYTES) {
            send(null);
        }
        writer.result(number, change, offset, length, more);
        if (whole) {
            allowanceBytes = Math.min(MOST_ALLOWANCE_BYTES, allowanceBytes + length);
        }
    }

    void ping(long token, long nowNanos) {
        // The oldest are kept, or a stream that pings faster than it progresses would never get a pong.
        pings.size(Math.min(pings.size(), 2 * MOST_PINGS - 2));
        pings.add(token);
        pings.add(nowNanos);
    }

    /** Sends the frame, with progress at the given snapshot. */
    void progress(long snapshot, IntCollection except, int queries) {
        limitBytes = BASE_BACKLOG_BYTES + BACKLOG_BYTES_PER_QUERY * queries;
        int covered = 0;
        while (covered < pings.size() && moment.nowNanos - pings.getLong(covered + 1) >= moment.ageNanos) {
            pong = Math.max(pong, pings.getLong(covered));
            covered += 2;
        }
        pings.removeElements(0, covered);
        Progress.Builder progress = Progress.newBuilder()
                .setSnapshot(snapshot)
                .setStale(moment.stale)
                .setPong(pong);
        except.forEach((int number) -> progress.addExcept(number));
        long backlogBytes = subscriber.backlogBytes();
        if (backlogBytes < BASE_BACKLOG_BYTES / 4) {
            allowanceBytes = Math.min(allowanceBytes, writer.size() + (long) FRAME_BYTES);
        }
        send(progress.build());
        progressNanos = moment.nowNanos;
        saidStale = moment.stale;
        if (backlogBytes > limitBytes + allowanceBytes) {
            slow = true;
            readNanos = moment.nowNanos;
            lastBacklogBytes = backlogBytes;
        }
    }

    /** Looks at a slow subscriber again. Returns false if it has stopped reading for good. */
    boolean checkSlow(long nowNanos) {
        long backlogBytes = subscriber.backlogBytes();
        if (backlogBytes < lastBacklogBytes) {
            readNanos = nowNanos;
        }
        lastBacklogBytes = backlogBytes;
        slow = backlogBytes >= BASE_BACKLOG_BYTES / 4;
        return nowNanos - readNanos < STUCK_NANOS && writer.size() < MOST_RECEIPT_BYTES;
    }

    private void send(@Nullable Progress progress) {
        WatchFrame.Builder rest = WatchFrame.newBuilder().setStale(moment.stale);
        rest.setSnapshot(progress == null ? moment.snapshot : progress.getSnapshot());
        if (progress != null) {
            rest.setProgress(progress);
        }
        // A busy stream keeps its buffer, and thousands of quiet ones keep little.
        writer.send(rest.build(), subscriber, (int) Math.min(4 * FRAME_BYTES, 4096 + limitBytes - BASE_BACKLOG_BYTES));
    }
}
