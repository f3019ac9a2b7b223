package io.starling.cluster.ledger;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.RecentShare;
import io.starling.cluster.ledger.files.LedgerFiles;
import io.starling.cluster.ledger.files.SegmentWriter;
import io.starling.cluster.ledger.files.StoredFiles;
import io.starling.cluster.rows.DiskFormat;
import io.starling.cluster.storage.Expected;
import io.starling.cluster.wire.LogFact;
import io.starling.cluster.wire.LogRecord;
import io.starling.cluster.wire.Step;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The one write-ahead log of all a node's copies. One sync at a time makes all that has gathered durable. */
final class SharedLog {
    /** No ack waits for anything but a batch, so on an idle node the steps are synced only this often. */
    private static final long IDLE_SYNC_NANOS = MILLISECONDS.toNanos(400);

    /** Each sync takes all that came during the one before, so they grow to this when the disk barely keeps up. */
    private static final long SLOW_SYNC_NANOS = MILLISECONDS.toNanos(30);
    /** A record is ended once it has this size, which bounds the memory for writing and reading it. */
    private static final int ENOUGH_RECORD_BYTES = 2 << 20;

    private static final int MOST_SPARES = 2;
    private static final long LEAST_SEGMENT_BYTES = 16 << 10;
    private static final long MOST_SEGMENT_BYTES = 64 << 20;
    private static final long LEAST_SEGMENT_NANOS = SECONDS.toNanos(1);

    private final Env env;
    private final Env.Lane lane;
    private final ShardCopies copies;
    private final Supplier<Runnable> onSync;
    private final SegmentWriter writer;
    private final LoggedBatches logged;
    private final DiskRoom room;
    private final DoubleConsumer syncSeconds;
    private final DoubleConsumer bytesCounter;

    /** The segments that are no longer written, oldest first. */
    private final ArrayDeque<Segment> finished;
    /** Needless segments. To overwrite a file's blocks spares each sync the file system's own journal. */
    private final ArrayDeque<Segment> spares = new ArrayDeque<>();

    private final List<LogFact> waiting = new ArrayList<>();
    private final RecentShare slowSyncs = new RecentShare(SECONDS.toNanos(1));
    private long waitingBytes;
    private long syncingBytes;
    private long tickNanos;
    private Segment segment;
    private boolean segmentOpen;
    private boolean wanted;
    private boolean syncing;
    private long syncStartNanos;
    private long lastSyncNanos;
    private long segmentBytes;
    private long segmentStartNanos;
    private long loggedBytes;
    private long syncs;

    /** At the last tick. To add them up for each sync would touch every table. */
    private long tableBytes;

    /**
     * Goes on in a new segment, so that nothing is ever written behind a torn tail.
     *
     * @param onSync is called as a sync begins, and returns what to do once all that was added so far is durable
     */
    SharedLog(
            Env env,
            ShardCopies copies,
            List<Segment> segments,
            LoggedBatches logged,
            DiskRoom room,
            Supplier<Runnable> onSync) {
        this.room = room;
        this.logged = logged;
        this.env = env;
        this.copies = copies;
        this.onSync = onSync;
        lane = room.measuringWhenNeeded(env, env.newLane("log"));
        writer = new SegmentWriter(env.disk());
        finished = new ArrayDeque<>(segments);
        segment = new Segment(finished.isEmpty() ? 1 : finished.getLast().number + 1);
        loggedBytes = finished.isEmpty() ? 0 : finished.getLast().fileBytes;
        segmentStartNanos = env.nanos();
        syncStartNanos = segmentStartNanos;
        tickNanos = segmentStartNanos;
        syncSeconds = env.meters().histogram("ledger_sync_seconds", "Time to write and sync one group of batches.");
        bytesCounter = env.meters().counter("ledger_logged_bytes_total", "Bytes written to the ledger's log.");
    }

    void add(LogFact.Builder added) {
        LogFact fact = added.build();
        waiting.add(fact);
        waitingBytes += fact.getSerializedSize();
        segment.add(fact);
    }

    /** Asks for a sync, which {@link #flush} starts. */
    void want() {
        wanted = true;
    }

    /** A sync finds the room that a segment has left. */
    void onDeleted() {
        wanted |= !fits(0);
    }

    void tick() {
        slowSyncs.add(
                syncing && syncNanos() > SLOW_SYNC_NANOS ? 1 : 0, Math.min(IDLE_SYNC_NANOS, env.nanos() - tickNanos));
        tickNanos = env.nanos();
        tableBytes = copies.tableBytes();
        wanted |= env.nanos() - syncStartNanos > IDLE_SYNC_NANOS && (copies.count() > 0 || !fits(0));
        wanted |= isInTheWay();
    }

    /** Those that no sync has begun to write. */
    long waitingBytes() {
        return waitingBytes;
    }

    /** Whether the disk has room for so many more bytes of new batches. */
    boolean fits(long bytes) {
        return room.fits(syncingBytes + waitingBytes + bytes);
    }

    boolean fitsCommitted(long bytes) {
        return room.fitsCommitted(syncingBytes + waitingBytes + bytes);
    }

    /** Whether the disk is running short, and a checkpoint of this step keeps a segment on it that a new one would not. */
    boolean awaitsCheckpointAfter(long step) {
        return isCrowded() && finished.stream().anyMatch(each -> each.isDecided() && !each.endsBy(step));
    }

    private boolean isCrowded() {
        return room.isCrowdedBy(fileBytes());
    }

    /** Only whole segments go, so one that holds much of a crowded log is ended early. */
    private boolean isInTheWay() {
        return isCrowded() && segment.fileBytes > fileBytes() / 8;
    }

    private long fileBytes() {
        long bytes = segment.fileBytes;
        for (Segment each : Iterables.concat(finished, spares)) {
            bytes += each.fileBytes;
        }
        return bytes;
    }

    /** The number of the sync that will take what is added now. */
    long nextSync() {
        return syncs + 1;
    }

    boolean hasSynced(long number) {
        return number <= syncs - (syncing ? 1 : 0);
    }

    boolean holds(StoredBatch batch) {
        return hasSynced(batch.loggedBy);
    }

    /** Whether the disk has nothing to spare. */
    boolean isSaturated() {
        return slowSyncs.get() > 0.5;
    }

    boolean isWanted() {
        return wanted;
    }

    boolean isSyncing() {
        return syncing;
    }

    /** How long the last sync took, or the one under way if that is longer. */
    long syncNanos() {
        return Math.max(lastSyncNanos, syncing ? env.nanos() - syncStartNanos : 0);
    }

    /** Since this process started. The segment that the start ended counts too, as its file stays however little it holds. */
    long loggedBytes() {
        return loggedBytes;
    }

    void onHead(Step head) {
        finished.forEach(each -> each.review(head));
    }

    /** Whether the oldest segment says nothing about the steps after this one. */
    boolean hasSegmentThrough(long step) {
        return !finished.isEmpty() && finished.getFirst().endsBy(step);
    }

    /** Nobody needs the steps up to this one. Keeps a few segments for reuse, and returns those to be deleted. */
    List<Long> takeSegmentsThrough(long step) {
        List<Long> taken = new ArrayList<>();
        while (hasSegmentThrough(step)) {
            spares.add(finished.removeFirst());
        }
        int kept = isCrowded() ? 0 : MOST_SPARES;
        while (spares.size() > kept) {
            taken.add(0, spares.removeLast().number);
        }
        return taken;
    }

    /** A start reads nothing behind damage, so a segment that has some is ended. */
    List<Expected> expected(Runnable onDamage) {
        return Stream.concat(finished.stream(), Stream.of(segment))
                .filter(each -> each.lastOffset >= 0)
                .map(each -> new Expected(
                        () -> LedgerFiles.segment(each.number),
                        StoredFiles.segmentEnding(each.number, each.lastOffset),
                        () -> {
                            boolean needed = each == segment || finished.contains(each);
                            if (needed) {
                                each.damaged = true;
                                onDamage.run();
                            }
                            return needed;
                        }))
                .toList();
    }

    /** Starts a sync if one is wanted and none is under way. */
    void flush() {
        if (wanted && !syncing) {
            sync();
        }
    }

    private void sync() {
        Runnable onSynced = onSync.get();
        syncStartNanos = env.nanos();
        long bytes = waitingBytes + Math.floorMod(-waitingBytes, env.disk().blockBytes());
        loggedBytes += bytes;
        segmentBytes += bytes;
        Segment spare = segmentOpen ? null : spares.poll();
        segment.fileBytes = Math.max(segmentBytes, spare == null ? segment.fileBytes : spare.fileBytes);
        bytesCounter.accept((double) bytes);
        syncs++;
        Segment written = segment;
        boolean last = written.damaged || isSegmentFull() || isInTheWay();
        // Without steps nothing is ever trimmed, so an idle sync must add nothing.
        List<LogRecord> records = waiting.isEmpty() && segmentOpen && !last ? List.of() : takeWaiting(last);
        segmentOpen = !last;
        syncingBytes = bytes;

        waitingBytes = 0;
        wanted = false;
        syncing = true;
        if (last) {
            segment = new Segment(written.number + 1);
            segmentBytes = 0;
            segmentStartNanos = syncStartNanos;
        }
        long[] offsets = new long[records.size()];
        lane.submit(() -> writer.write(records, spare == null ? null : spare.number, offsets), () -> {
            syncingBytes = 0;
            for (int i = 0; i < offsets.length; i++) {
                logged.index.onSynced(records.get(i), offsets[i]);
                written.lastOffset = offsets[i];
            }
            syncing = false;
            lastSyncNanos = env.nanos() - syncStartNanos;
            syncSeconds.accept((env.nanos() - syncStartNanos) / 1e9);
            if (last) {
                finished.add(written);
            }
            onSynced.run();
        });
    }

    private List<LogRecord> takeWaiting(boolean last) {
        List<LogRecord> records = new ArrayList<>(1);
        var record = LogRecord.newBuilder().setFormat(DiskFormat.CURRENT).setSegment(segment.number);
        int bytes = 0;
        for (LogFact fact : waiting) {
            if (bytes >= ENOUGH_RECORD_BYTES) {
                records.add(record.build());
                record.clearFacts();
                bytes = 0;
            }
            record.addFacts(fact);
            bytes += fact.getSerializedSize();
        }
        records.add(record.setLast(last).build());
        waiting.clear();
        return records;
    }

    private boolean isSegmentFull() {
        return segmentBytes >= MOST_SEGMENT_BYTES
                || (syncStartNanos - segmentStartNanos >= LEAST_SEGMENT_NANOS
                        && segmentBytes >= LEAST_SEGMENT_BYTES + tableBytes / 10);
    }
}
