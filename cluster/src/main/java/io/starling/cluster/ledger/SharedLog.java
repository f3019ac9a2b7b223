package io.starling.cluster.ledger;

import io.starling.cluster.env.Env;
import io.starling.cluster.wire.CopyReport;
import io.starling.cluster.wire.LogFact;
import io.starling.cluster.wire.LogRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;

/** The one write-ahead log of all a node's copies. One sync at a time makes all that has gathered durable. */
final class SharedLog {
    private static final long HURRY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MOST_WAITING_BYTES = 32 << 20;
    private static final int MOST_SPARES = 2;
    private static final long LEAST_SEGMENT_BYTES = 16 << 10;
    private static final long MOST_SEGMENT_BYTES = 64 << 20;
    private static final long LEAST_SEGMENT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Env env;
    private final Env.Lane lane;
    private final Copies copies;
    private final Runnable onSynced;
    private final SegmentWriter writer;
    private final Pacer pacer;
    private final DoubleConsumer syncSeconds;
    private final DoubleConsumer bytesCounter;

    /** The segments that are no longer written, oldest first. */
    private final ArrayDeque<Long> finished;

    /** Needless segments. To overwrite a file's blocks spares each sync the file system's own journal. */
    private final ArrayDeque<Long> spares = new ArrayDeque<>();

    private LogRecord.Builder waiting = LogRecord.newBuilder();
    private long waitingBytes;
    private boolean segmentOpen;
    private boolean wanted;
    private boolean syncing;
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
        this.syncStartNanos = segmentStartNanos;
        this.pacer = new Pacer(env, Pacer.Stage.SYNC);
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

    /** Asks for a sync of the steps that wait, unless entries keep the log busy anyway. */
    void hurry() {
        wanted |= waitingBytes > 0 && env.nanos() - syncStartNanos > HURRY_NANOS;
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

    /** No copy needs the segments before this one. Keeps a few for reuse, and returns the others, to be deleted. */
    List<Long> takeSegmentsBefore(long needed) {
        List<Long> taken = new ArrayList<>();
        while (!finished.isEmpty() && finished.getFirst() < needed) {
            (spares.size() < MOST_SPARES ? spares : taken).add(finished.removeFirst());
        }
        return taken;
    }

    /** Starts a sync if one is wanted and due. */
    void flush() {
        if (wanted && !syncing && pacer.isDue()) {
            sync();
        }
    }

    private void sync() {
        List<Runnable> nowDurable = new ArrayList<>(copies.count());
        for (Copy copy : copies) {
            CopyReport state = copy.state();
            nowDurable.add(() -> copy.durable = state);
        }
        syncStartNanos = env.nanos();
        pacer.onDone(waitingBytes);
        loggedBytes += waitingBytes;
        segmentBytes += waitingBytes;
        bytesCounter.accept((double) waitingBytes);
        LogRecord record = waiting.setFormat(LedgerFiles.FORMAT)
                .setSegment(segment)
                .setLast(isSegmentFull())
                .build();
        Long spare = segmentOpen ? null : spares.poll();
        segmentOpen = !record.getLast();
        waiting = LogRecord.newBuilder();
        waitingBytes = 0;
        wanted = false;
        syncing = true;
        if (record.getLast()) {
            segment++;
            segmentBytes = 0;
            segmentStartNanos = syncStartNanos;
        }
        lane.submit(() -> writer.write(record, spare), () -> {
            syncing = false;
            syncSeconds.accept((env.nanos() - syncStartNanos) / 1e9);
            if (record.getLast()) {
                finished.add(record.getSegment());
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
}
