package io.starling.cluster.ledger;

import com.google.protobuf.CodedOutputStream;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.storage.Records;
import io.starling.cluster.wire.CopyReport;
import io.starling.cluster.wire.LogFact;
import io.starling.cluster.wire.LogRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/** The one write-ahead log of all a node's copies. One sync at a time makes all that has gathered durable. */
final class SharedLog {
    /** A sync costs much the same whatever it holds, so a busy node lets facts gather for this long. */
    private static final long SYNC_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    private static final long MOST_WAITING_BYTES = 32 << 20;
    private static final long LEAST_SEGMENT_BYTES = 16 << 10;
    private static final long MOST_SEGMENT_BYTES = 64 << 20;
    private static final long LEAST_SEGMENT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Env env;
    private final Env.Lane lane;
    private final Copies copies;
    private final Runnable onSynced;
    private final SegmentWriter writer;
    private final DoubleConsumer syncSeconds;
    private final DoubleConsumer bytesCounter;

    /** The segments that are no longer written, oldest first. */
    private final ArrayDeque<Long> finished;

    private LogRecord.Builder waiting = LogRecord.newBuilder();
    private long waitingBytes;
    private boolean wanted;
    private boolean syncing;
    private boolean timerSet;
    private long syncStartNanos;
    private long segment;
    private long segmentBytes;
    private long segmentStartNanos;
    private long loggedBytes;

    /** Goes on in a new segment, so that nothing is ever written behind a torn tail. */
    SharedLog(Env env, Copies copies, List<Long> segments, Runnable onSynced) {
        this.env = env;
        this.lane = env.newLane("log");
        this.copies = copies;
        this.onSynced = onSynced;
        this.writer = new SegmentWriter(env.disk());
        this.finished = new ArrayDeque<>(segments);
        this.segment = finished.isEmpty() ? 1 : finished.getLast() + 1;
        this.segmentStartNanos = env.nanos();
        this.syncStartNanos = env.nanos() - SYNC_GAP_NANOS;
        syncSeconds = env.meters().histogram("ledger_sync_seconds", "Time to write and sync one group of log entries.");
        bytesCounter = env.meters().counter("ledger_logged_bytes_total", "Bytes written to the ledger's log.");
    }

    /** Logs a change of the copy. A step is in no hurry, and waits for other facts or for {@link #hurry}. */
    void add(Copy copy, LogFact.Builder change) {
        LogFact fact = change.build();
        waiting.addFacts(fact);
        waitingBytes += fact.getSerializedSize();
        wanted |= !fact.hasStepped();
        copy.unsavedSegment = Math.min(copy.unsavedSegment, segment);
    }

    void hurry() {
        wanted |= waitingBytes > 0;
    }

    /** Asks for a sync even if nothing waits, so that each copy's durable state is looked at again. */
    void refresh() {
        wanted = true;
    }

    boolean isFull() {
        return waitingBytes > MOST_WAITING_BYTES;
    }

    /** Since this process started. */
    long loggedBytes() {
        return loggedBytes;
    }

    /** Hands over the finished segments before this one, to be deleted. */
    List<Long> takeSegmentsBefore(long needed) {
        List<Long> taken = new ArrayList<>();
        while (!finished.isEmpty() && finished.getFirst() < needed) {
            taken.add(finished.removeFirst());
        }
        return taken;
    }

    /** Starts a sync if one is wanted and due. */
    void flush() {
        if (!wanted || syncing || timerSet) {
            return;
        }
        long earlyNanos = syncStartNanos + SYNC_GAP_NANOS - env.nanos();
        if (earlyNanos <= 0) {
            sync();
            return;
        }
        timerSet = true;
        env.schedule(earlyNanos, () -> {
            timerSet = false;
            sync();
        });
    }

    private void sync() {
        LogRecord record = waiting.setFormat(LedgerFiles.FORMAT).build();
        List<Runnable> nowDurable = new ArrayList<>(copies.count());
        for (Copy copy : copies) {
            CopyReport state = copy.state();
            nowDurable.add(() -> copy.durable = state);
        }
        syncStartNanos = env.nanos();
        loggedBytes += waitingBytes;
        segmentBytes += waitingBytes;
        bytesCounter.accept((double) waitingBytes);
        waiting = LogRecord.newBuilder();
        waitingBytes = 0;
        wanted = false;
        syncing = true;
        long target = segment;
        boolean last = isSegmentFull();
        if (last) {
            segment++;
            segmentBytes = 0;
            segmentStartNanos = syncStartNanos;
        }
        lane.submit(() -> writer.write(target, record, last), () -> {
            syncing = false;
            syncSeconds.accept((env.nanos() - syncStartNanos) / 1e9);
            if (last) {
                finished.add(target);
            }
            nowDurable.forEach(Runnable::run);
            onSynced.run();
        });
    }

    private boolean isSegmentFull() {
        return segmentBytes >= MOST_SEGMENT_BYTES
                || (syncStartNanos - segmentStartNanos >= LEAST_SEGMENT_NANOS
                        && segmentBytes >= LEAST_SEGMENT_BYTES + copies.tableBytes() / 4);
    }

    /** The part that runs on the lane. */
    private static final class SegmentWriter {
        private static final int MOST_KEPT_BUFFER_BYTES = 4 << 20;

        private final Disk disk;
        private Disk.@Nullable File file;
        private long offset;
        private ByteBuffer payload = ByteBuffer.allocate(0);
        private ByteBuffer framed = ByteBuffer.allocate(0);

        SegmentWriter(Disk disk) {
            this.disk = disk;
        }

        void write(long segment, LogRecord record, boolean last) {
            Disk.File open = file != null ? file : disk.open(LedgerFiles.segment(segment));
            int bytes = frame(record);
            open.write(offset, framed);
            open.sync();
            if (last) {
                open.close();
            }
            file = last ? null : open;
            offset = last ? 0 : offset + bytes;
        }

        private int frame(LogRecord record) {
            int size = record.getSerializedSize();
            if (size > payload.capacity() || payload.capacity() > MOST_KEPT_BUFFER_BYTES) {
                payload = ByteBuffer.allocate(size + size / 2);
                framed = ByteBuffer.allocate(payload.capacity() + Records.HEADER_BYTES);
            }
            try {
                record.writeTo(CodedOutputStream.newInstance(payload.array(), 0, size));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            Records.frame(framed.clear(), payload.clear().limit(size));
            return framed.flip().limit();
        }
    }
}
