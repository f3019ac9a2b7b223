package io.starling.cluster.queries.streams;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Progress;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.StaleCause;
import io.starling.api.v1.WatchFrame;
import io.starling.cluster.changes.ProtoBuffer;
import io.starling.cluster.port.QueryPort.Subscriber;
import io.starling.cluster.queries.plans.Plan;
import io.starling.cluster.timeline.Causes;
import io.starling.cluster.timeline.Timeline;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of a stream. While its subscriber is slow, results are merged and leave as fast as it reads, so its
 * queries keep their parts and cost their hosts nothing more.
 */
final class Outlet {
    private static final int BASE_BACKLOG_BYTES = 1 << 20;
    private static final long BACKLOG_BYTES_PER_QUERY = 256;
    private static final int RECEIPT_BYTES_PER_FRAME = 512 << 10;
    private static final int MOST_CAUSES_WITH_IDS = 16;
    private static final long STUCK_NANOS = TimeUnit.SECONDS.toNanos(30);

    final int space;
    final Subscriber subscriber;
    final HeldResults results;
    final Unread unread = new Unread();
    final Pings pings;
    final Staleness staleness;
    final Reaches reaches = new Reaches(number -> this.plans.apply(number));

    /** Gives the stream's queries by their numbers. */
    IntFunction<Plan> plans = number -> {
        throw new IllegalStateException("The outlet has no stream yet");
    };
    /** The subscriber has asked for packed results. */
    boolean packed;

    private final Timeline timeline;
    private final HeldResults.Spares spares;
    private final LateResults.Shared lateShared;
    private final ProtoBuffer receipts = new ProtoBuffer();
    /** The progress that a slow subscriber would have been sent in this turn. */
    private final List<Progress.Builder> withheld = new ArrayList<>(0);

    private @Nullable LateResults late;
    private long limitBytes = BASE_BACKLOG_BYTES;
    private int lateQueries;
    private int costlyQueries;
    private long readNanos;
    private long lastBacklogBytes;
    private long lastTakenBytes;

    Outlet(
            int space,
            Subscriber subscriber,
            Timeline timeline,
            Trails trails,
            HeldResults.Spares spares,
            LateResults.Shared lateShared) {
        this.space = space;
        this.subscriber = subscriber;
        this.timeline = timeline;
        this.spares = spares;
        this.lateShared = lateShared;
        results = new HeldResults(spares);
        staleness = new Staleness(timeline, trails, space, subscriber.isShownIds());
        pings = staleness.pings;
    }

    boolean isSlow() {
        return late != null;
    }

    /** Whether there is no memory for more of its results. */
    boolean isFull() {
        return results.isFull() || (late != null && late.isFull());
    }

    /** Whether a progress that is made now will be sent. A slow subscriber gets one for each lap. */
    boolean takesProgress() {
        return late == null || (!late.hasSealed() && isDrained());
    }

    boolean hasRoomForFirstResults() {
        return hasMemory() && (isSlow() ? isDrained() : subscriber.backlogBytes() < limitBytes / 4);
    }

    /** Watches wait behind the results of those that run. A slow stream takes a frame of receipts for each lap. */
    boolean hasRoomForWatches() {
        return hasMemory()
                && (isSlow() ? receipts.size() < RECEIPT_BYTES_PER_FRAME : subscriber.backlogBytes() < limitBytes / 2);
    }

    boolean hasNews() {
        return receipts.size() > 0 || !results.isEmpty();
    }

    boolean hasNewsThrough(long snapshot) {
        return receipts.size() > 0 || results.oldest() <= snapshot;
    }

    /** It goes with the next frame, whose reader takes the receipts first. */
    void add(Receipt receipt) {
        receipts.beginField(WatchFrame.RECEIPTS_FIELD_NUMBER, receipt.getSerializedSize());
        receipts.append(receipt.toByteString());
        if (receipts.size() >= RECEIPT_BYTES_PER_FRAME && late == null) {
            send(spares.take(), WatchFrame.newBuilder(), Subscriber.NO_DEADLINE);
        }
    }

    /** Nothing more may be said of the query that has had this number. */
    void discard(int number) {
        results.discard(number);
        if (late != null) {
            late.discard(number);
        }
    }

    void close() {
        results.clear();
        if (late != null) {
            late.close();
            late = null;
        }
    }

    /** Sends the results up to a snapshot, and then any progress at it. */
    void sendThrough(long snapshot, Progress.@Nullable Builder progress, long nowNanos) {
        if (late == null) {
            send(results, snapshot, progress, nowNanos);
            return;
        }
        results.moveThrough(snapshot, late);
        if (progress != null) {
            withheld.add(progress.setSnapshot(snapshot));
        }
    }

    /** Looks at the subscriber's backlog before some frames are sent. */
    void checkBacklog(int queries, IntPredicate wantsMoves, long nowNanos) {
        limitBytes = BASE_BACKLOG_BYTES + BACKLOG_BYTES_PER_QUERY * queries;
        long backlogBytes = unread.isLate(nowNanos) ? Long.MAX_VALUE : subscriber.backlogBytes();
        long takenBytes = subscriber.takenBytes() + unread.read(); // Either shows that it reads.
        boolean reads = backlogBytes < lastBacklogBytes || takenBytes > lastTakenBytes;
        lastTakenBytes = takenBytes;
        lastBacklogBytes = backlogBytes;
        if (late == null || reads || isDrained()) {
            readNanos = nowNanos;
        }
        if (late == null && backlogBytes > limitBytes) {
            late = new LateResults(lateShared, receipts, wantsMoves);
        }
    }

    /** Ends the turn that {@link #checkBacklog} began. A slow subscriber that has read nearly all gets some more. */
    void catchUp(long nowNanos) {
        LateResults owed = late;
        if (owed != null && isDrained()) {
            if (!owed.hasSealed()) {
                owed.seal(withheld);
            }
            sendSome(owed, nowNanos);
            if (owed.isEmpty()) {
                owed.close();
                late = null;
            }
        }
        withheld.clear();
    }

    boolean hasStoppedReading(long nowNanos) {
        return isSlow() && nowNanos - readNanos >= STUCK_NANOS;
    }

    private boolean isDrained() {
        return lastBacklogBytes < BASE_BACKLOG_BYTES / 4;
    }

    private boolean hasMemory() {
        return !results.isHalfFull() && !isFull();
    }

    private void sendSome(LateResults owed, long nowNanos) {
        ByteString sealedReceipts = owed.takeReceipts();
        if (!sealedReceipts.isEmpty()) {
            subscriber.frame(sealedReceipts, Subscriber.NO_DEADLINE);
            unread.onSent();
        }
        var some = new HeldResults(spares);
        List<Progress.Builder> progress = owed.takeSome(some, BASE_BACKLOG_BYTES);
        while (!some.isEmpty()) {
            send(some, some.oldest(), null, nowNanos);
        }
        for (int i = 0; i < progress.size(); i++) {
            Progress.Builder each = progress.get(i);
            // One that has turned stale while it waited would say so of all queries.
            if (staleness.areAllStale(each.getSnapshot(), nowNanos)
                    && !staleness.areAllStale(progress.get(progress.size() - 1).getSnapshot(), nowNanos)) {
                progress.get(i + 1).addAllExcept(each.getExceptList());
            } else {
                send(some, each.getSnapshot(), each, nowNanos);
            }
        }
    }

    /** Each result goes in a frame that names its own snapshot. */
    private void send(HeldResults from, long snapshot, Progress.@Nullable Builder progress, long nowNanos) {
        boolean last = false;
        while (!last && (progress != null || from.oldest() <= snapshot)) {
            long own = Math.min(snapshot, from.oldest());
            WatchFrame.Builder rest =
                    WatchFrame.newBuilder().setSnapshot(own).setStale(staleness.areAllStale(own, nowNanos));
            staleness.onSent(own);
            if (rest.getStale()) {
                rest.setStaleBecause(timeline.whyStale(space, own, nowNanos));
            }
            if (staleness.marksAny()) {
                sendTouched(from, own, rest.getStale());
            }
            ProtoBuffer frame = from.take(own, packed);
            last = own == snapshot && from.oldest() > snapshot;
            if (last && progress != null) {

                progress.setEverywhere(rest.getStale() && timeline.isStaleEverywhere(space, nowNanos));
                progress.setOutOfTouch(timeline.isOutOfTouch(nowNanos));
                progress.setStaleBefore(timeline.staleBefore(space));
                progress.setSnapshot(snapshot).setStale(rest.getStale());
                if (rest.getStale()) {
                    progress.setStaleBecause(rest.getStaleBecause());
                }
                staleness.finish(progress, Math.max(lateQueries, costlyQueries), nowNanos);
                rest.setProgress(progress);
            }
            send(frame, rest, rest.getStale() ? Subscriber.NO_DEADLINE : staleness.deadlineNanos(own, nowNanos));
        }
    }

    /** Sends the next frame's results that spots or their centres make stale, in a frame for each cause. */
    private void sendTouched(HeldResults from, long snapshot, boolean allStale) {
        Set<StaleCause> causes = new HashSet<>();
        Map<StaleCause, ProtoBuffer> frames = from.takeGroups(snapshot, packed, number -> {
            StaleCause cause = staleness.onResult(number, snapshot, causes.size() < MOST_CAUSES_WITH_IDS);
            if (cause == null || allStale) {
                return null;
            }
            causes.add(cause);
            return cause;
        });
        frames.forEach((cause, frame) -> send(
                frame,
                WatchFrame.newBuilder().setSnapshot(snapshot).setStale(true).setStaleBecause(cause),
                Subscriber.NO_DEADLINE));
    }

    /** Gives a progress the cause of the queries that are stale by themselves, of which so many have been set aside. */
    void blame(Progress.Builder progress, int stale, int costly) {
        costlyQueries = Math.min(costly, stale);
        lateQueries = stale - costlyQueries;
        if (stale > 0) {
            progress.setStaleBecause(2 * costly > stale ? Causes.COSTLY : Causes.LATE);
        }
    }

    /** Adds those of the stream's queries that are stale at the snapshot to the counts of their causes. */
    void countStale(long snapshot, int queries, long nowNanos, Map<String, Integer> counts) {
        if (staleness.areAllStale(snapshot, nowNanos)) {
            counts.merge(timeline.whyStale(space, snapshot, nowNanos).getCause(), queries, Integer::sum);
        } else if (!isSlow() && lateQueries + costlyQueries + staleness.markedQueries() > 0) {
            counts.merge(Causes.LATE.getCause(), lateQueries, Integer::sum);
            counts.merge(Causes.COSTLY.getCause(), costlyQueries, Integer::sum);
            int others = Math.max(0, queries - lateQueries - costlyQueries);
            int marked = Math.min(others, staleness.markedQueries());
            int forWrites = Math.min(marked, staleness.awaitingWrites());
            counts.merge(Causes.WRITE, forWrites, Integer::sum);
            counts.merge(Causes.LATE.getCause(), marked - forWrites, Integer::sum);
        }
    }

    private void send(ProtoBuffer frame, WatchFrame.Builder rest, long deadlineNanos) {
        if (late == null) {
            frame.append(receipts.array(), 0, receipts.size());
            receipts.clear((int) Math.min(RECEIPT_BYTES_PER_FRAME, limitBytes - BASE_BACKLOG_BYTES));
        }
        frame.append(rest.build().toByteString());
        subscriber.frame(frame.view(), deadlineNanos);
        unread.onSent();
        spares.give(frame);
    }
}
