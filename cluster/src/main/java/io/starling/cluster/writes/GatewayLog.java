package io.starling.cluster.writes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.cuts.Snapshots;
import io.starling.cluster.debts.Debts;
import io.starling.cluster.env.Env;
import io.starling.cluster.ledger.Mail;
import io.starling.cluster.ledger.ShardMap;
import io.starling.cluster.ledger.rows.GrowthLimit;
import io.starling.cluster.wire.BatchOutcome;
import io.starling.cluster.wire.Beat;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.WriteBatches;
import io.starling.cluster.wire.WriterRecord;
import io.starling.model.Invariant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * This gateway's own log. It numbers its batches and sends each to every copy, and the cuts say how many are committed.
 * A batch never changes, so it may be sent any number of times.
 */
final class GatewayLog {
    private static final int MOST_UNCOMMITTED = 64;
    private static final long RESEND_NANOS = MILLISECONDS.toNanos(120);
    private static final long MOST_RESENT_BYTES = 8 << 20;
    static final long PATIENCE_NANOS = SECONDS.toNanos(3);

    /** A request that is not live is held back for no longer, so that it still has time for its answer once it is sent. */
    private static final long LONGEST_HOLD_NANOS = SECONDS.toNanos(2);

    private final Env env;
    private final ShardMap shardMap;
    private final SnapshotTimes times;
    private final LongSupplier followingRoundNanos;
    private final DoubleConsumer gatherSeconds;
    private final BatchEncoder encoder;
    private final LoadWindow window = new LoadWindow();
    private final Congestion congestion = new Congestion();
    private final ArrayDeque<PackedRequest> live = new ArrayDeque<>();
    private final ArrayDeque<PackedRequest> loads = new ArrayDeque<>();
    private final ArrayDeque<OpenBatch> open = new ArrayDeque<>();

    /** Null while it waits for the cutter to open a log. */
    private @Nullable WriterRecord log;

    private int limit = GrowthLimit.ANY;

    private long committedNanos;
    private long ended;
    private long sent;
    /** The last batch of this log with a live write. */
    private long lastLive;
    /** Results have been called fresh without waiting for what reached this machine before this time. */
    private long floorNanos;

    GatewayLog(
            Env env, ShardMap shardMap, SnapshotTimes times, BatchEncoder encoder, LongSupplier followingRoundNanos) {
        this.followingRoundNanos = followingRoundNanos;
        gatherSeconds = env.meters()
                .histogram("stage_gather_seconds", "Time from a request's arrival until its batch was sent.");
        this.env = env;
        this.shardMap = shardMap;
        this.times = times;
        this.encoder = encoder;
    }

    boolean isIdle() {
        return live.isEmpty() && loads.isEmpty() && open.isEmpty();
    }

    boolean holdsLoad() {
        return !loads.isEmpty();
    }

    void add(PackedRequest request) {
        queueOf(request).addLast(request);
    }

    /** Takes the cutter's newest word on this gateway's log. */
    void onRecord(WriterRecord record) {
        if (record.getId() == ended || record.getId() == 0) {
            return;
        }
        if (log == null || log.getId() != record.getId()) {
            sent = 0;
            lastLive = 0;
            floorNanos = times.madeBy(record.getFloor());
        }
        if (log == null || log.getId() != record.getId() || log.getLength() < record.getLength()) {
            committedNanos = env.nanos();
        }
        Invariant.check(
                record.getLength() <= sent,
                "The cutter has committed %d batches of this gateway's log, but only %d were sent",
                record.getLength(),
                sent);
        for (OpenBatch batch : open) {
            if (isUncommitted(batch) && batch.writer.getId() == record.getId() && batch.number <= record.getLength()) {
                congestion.onCommitted(env.nanos() - batch.madeNanos, env.nanos());
            }
        }
        log = record;
        if (record.getSealed()) {
            takeBackVoid();
            end();
        }
    }

    /** Takes a seal that has come by way of another node, and so in no order with the cutter's own word. */
    void onSealed(WriterRecord record) {
        if (log != null && log.getId() == record.getId()) {
            onRecord(record);
        }
        if (log == null) {
            turnAwayLive();
        }
    }

    /** Takes a {@link GrowthLimit}. A new leader knows of none at first, and the last one then stays. */
    void onLimit(int newLimit) {
        limit = newLimit == GrowthLimit.ANY ? limit : newLimit;
    }

    void onOutcome(BatchOutcome outcome) {
        for (Iterator<OpenBatch> all = open.iterator(); all.hasNext(); ) {
            OpenBatch batch = all.next();
            if (batch.number == outcome.getNumber() && batch.writer.getId() == outcome.getWriter()) {
                if (batch.onOutcome(outcome)) {
                    all.remove();
                    if (batch.loadBytes > 0) {
                        window.onAnswered(batch.loadBytesAhead, env.nanos() - batch.madeNanos);
                    }
                }
                return;
            }
        }
    }

    /** Sends what waits, as far as it may. Live writes go first. */
    void send() {
        WriterRecord own = log;
        long loadBytes = loads.isEmpty()
                ? 0
                : open.stream().mapToLong(batch -> batch.loadBytes).sum();
        while (own != null && mayTake(loadBytes) && sent - own.getLength() < MOST_UNCOMMITTED) {
            List<PackedRequest> requests = new ArrayList<>();
            int bytes = 0;
            while (mayTake(loadBytes) && bytes < Mail.ENOUGH_BYTES) {
                PackedRequest request = (live.isEmpty() ? loads : live).removeFirst();
                if (request.isLive() && request.arrival.earliestNanos() - floorNanos < 0) {
                    request.refuse("The writes waited while this node was out of touch. Send them again.");
                } else {
                    requests.add(request);
                    gatherSeconds.accept((env.nanos() - request.admittedNanos) / 1e9);
                    bytes += request.rows.bytes();
                    loadBytes += request.isLive() ? 0 : request.rows.bytes();
                }
            }
            if (!requests.isEmpty()) {
                var batch = new OpenBatch(own, ++sent, limit, requests, bytes, encoder);
                batch.madeNanos = env.nanos();
                batch.loadBytesAhead = loadBytes;
                open.addLast(batch);
                lastLive = requests.stream().anyMatch(PackedRequest::isLive) ? sent : lastLive;
                post(batch);
            }
        }
    }

    /** For a beat without a batch, which the ledger nodes would else wait for before they sync. */
    void sendNothing(boolean continues) {
        var message =
                WriteBatches.newBuilder().setNextInNanos(continues ? followingRoundNanos.getAsLong() - env.nanos() : 0);
        shardMap.shardsByNode()
                .keySet()
                .forEach(node ->
                        Mail.toLedger(env, node, LedgerMessage.newBuilder().setBatches(message)));
    }

    /**
     * A connection may have broken, or the copies may have moved. But a ledger that is merely slow must not get more work
     * for it. So but for a move, this waits until commits have stopped, twice as long each time, and sends only the oldest.
     */
    void resend(boolean moved) {
        long now = env.nanos();
        long bytes = 0;
        long waitNanos = RESEND_NANOS + allowanceNanos();
        for (OpenBatch batch : open) {
            if (isUncommitted(batch) && (moved || bytes < MOST_RESENT_BYTES)) {
                bytes += batch.bytes;
                if (moved || Math.min(now - batch.sentNanos, now - committedNanos) > waitNanos << (batch.sends - 1)) {
                    batch.sends -= moved ? 1 : 0;
                    post(batch);
                }
            }
        }
    }

    /** Takes a time before which every live write that reached the machine has been added, or refused. */
    void describe(Beat.Builder beat, long handedNanos) {
        long packedNanos = handedNanos;
        for (PackedRequest request : live) {
            if (request.arrival.earliestNanos() - packedNanos < 0) {
                packedNanos = request.arrival.earliestNanos();
            }
        }
        beat.setWriter(log == null ? 0 : log.getId())
                .setEnded(ended)
                .setSent(sent)
                .setNotLive(live.isEmpty() ? sent - lastLive : 0)
                .setAllowanceNanos(allowanceNanos())
                .setPacked(times.madeBefore(packedNanos));
    }

    /** Gives at least the live ones among the requests that have had no reply. */
    void forEachUnanswered(Consumer<PackedRequest> action) {
        live.forEach(action);
        open.forEach(batch -> batch.requests.forEach(action));
    }

    void expire() {
        fail(PATIENCE_NANOS, "The ledger has not answered in time. A retry is safe.");
        if (log != null) {
            refuse(loads, LONGEST_HOLD_NANOS, "The load is more than the cluster takes. Send the writes again.");
        } else {
            turnAwayLive();
        }
    }

    /** Without a log, a live write waits only while its sender still has the time to retry it elsewhere unnoticed. */
    private void turnAwayLive() {
        while (!live.isEmpty() && env.nanos() - live.getFirst().admittedNanos >= Debts.GRACE_NANOS / 3) {
            live.removeFirst().turnAway("The node is out of touch with its cluster's leader. Try another node.");
        }
    }

    /** Gives up on the requests that are at least this old, and on the batches that depend on them. */
    void fail(long ageNanos, String why) {
        long now = env.nanos();
        boolean givenUp = false;
        for (Iterator<OpenBatch> all = open.iterator(); all.hasNext(); ) {
            OpenBatch batch = all.next();
            if (givenUp || now - batch.admittedNanos >= ageNanos) {
                all.remove();
                if (isUncommitted(batch)) {
                    givenUp = true;
                    end(); // Nobody would send it again, and no later batch can be committed without it.
                }
                if (givenUp) {
                    congestion.onVoid(batch.bytes, now);
                }
                // Its log has committed it or has ended, so no beat will get it more time.
                long until = Snapshots.lastForBatch(times.newest());
                batch.requests.forEach(request -> request.giveUp(why, until));
            }
        }
        refuse(live, ageNanos, why);
        refuse(loads, ageNanos, why);
    }

    private void refuse(ArrayDeque<PackedRequest> queue, long ageNanos, String why) {
        while (!queue.isEmpty() && env.nanos() - queue.getFirst().admittedNanos >= ageNanos) {
            queue.removeFirst().refuse(why);
        }
    }

    private boolean mayTake(long unansweredLoadBytes) {
        return !live.isEmpty() || (!loads.isEmpty() && !window.isFull(unansweredLoadBytes));
    }

    private ArrayDeque<PackedRequest> queueOf(PackedRequest request) {
        return request.isLive() ? live : loads;
    }

    private long allowanceNanos() {
        long nanos = 0;
        long bytes = 0;
        for (OpenBatch batch : open) {
            if (isUncommitted(batch)) {
                nanos += batch.allowanceNanos;
                bytes += batch.bytes;
            }
        }
        return Math.max(nanos, congestion.allowanceNanos(bytes, env.nanos()));
    }

    private boolean isUncommitted(OpenBatch batch) {
        return log != null && batch.writer.getId() == log.getId() && batch.number > log.getLength();
    }

    /** What a sealed log did not commit never applies, so it can go into the next one. */
    private void takeBackVoid() {
        while (!open.isEmpty() && isUncommitted(open.getLast())) {
            congestion.onVoid(open.getLast().bytes, env.nanos());
            List<PackedRequest> requests = open.removeLast().requests;
            for (int i = requests.size() - 1; i >= 0; i--) {
                queueOf(requests.get(i)).addFirst(requests.get(i));
            }
        }
    }

    private void end() {
        ended = log == null ? ended : log.getId();
        log = null;
    }

    private void post(OpenBatch batch) {
        batch.sentNanos = env.nanos();
        batch.sends++;

        long nextInNanos = followingRoundNanos.getAsLong() - batch.sentNanos;
        shardMap.shardsByNode().forEach((node, shards) -> {
            var message =
                    WriteBatches.newBuilder().addBatches(batch.part(shards)).setNextInNanos(nextInNanos);
            Mail.toLedger(env, node, LedgerMessage.newBuilder().setBatches(message));
        });
    }
}
