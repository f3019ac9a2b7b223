package io.starling.cluster.writes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.cuts.Snapshots;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Freshness;
import io.starling.cluster.rows.GrowthLimit;
import io.starling.cluster.spaces.FillingTurns;
import io.starling.cluster.wire.BatchOutcome;
import io.starling.cluster.wire.BatchReceipt;
import io.starling.cluster.wire.Beat;
import io.starling.cluster.wire.CutNotice;
import io.starling.cluster.wire.WriterRecord;
import io.starling.model.Invariant;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/** This gateway's own log. It makes numbered batches of what waits, and the cuts say how many are committed. */
final class GatewayLog {
    private static final int MOST_UNCOMMITTED = 64;
    private static final long PATIENCE_NANOS = SECONDS.toNanos(3);

    /** Without a commit for so long, it asks the ledger nodes what they lack. */
    private static final long PROBE_NANOS = MILLISECONDS.toNanos(50);

    /** The sender of a write that was held back and refused comes again within this time. */
    private static final long RETRY_NANOS = SECONDS.toNanos(1);

    private final Env env;
    private final CommonRows common;
    private final CopyLinks links;
    private final Excuses excuses;
    private final SnapshotTimes times;
    private final DoubleConsumer gatherSeconds;
    private final BatchEncoder encoder;
    private final FillingTurns turns;
    private final Lane live;
    private final Lane loads;
    private final List<Lane> lanes;
    private final ArrayDeque<OpenBatch> unanswered = new ArrayDeque<>();
    private final ArrayDeque<OpenBatch> uncommitted = new ArrayDeque<>();

    /** Null while it waits for the cutter to open a log. */
    private @Nullable WriterRecord log;

    private int limit = GrowthLimit.ANY;

    private boolean linksWereFull;
    private long probedNanos;
    private long committedNanos;
    private long holdingUntilNanos;
    private long ended;
    private long sent;
    /** The last batch of this log with a live write. */
    private long lastLive;
    /** Results have been called fresh without waiting for what reached this machine before this time. */
    private long floorNanos;

    GatewayLog(
            CommonRows common,
            Env env,
            CopyLinks links,
            Excuses excuses,
            SnapshotTimes times,
            BatchEncoder encoder,
            Credit credit,
            FillingTurns turns) {
        this.turns = turns;
        this.encoder = encoder;
        this.env = env;
        this.common = common;
        this.links = links;
        this.excuses = excuses;
        this.times = times;
        gatherSeconds = env.meters()
                .histogram("stage_gather_seconds", "Time from a request's arrival until its batch was sent.");
        live = new Lane(true, credit);
        loads = new Lane(false, credit);
        lanes = List.of(live, loads);
        probedNanos = env.nanos();
        holdingUntilNanos = probedNanos;
        committedNanos = probedNanos - Freshness.GRACE_NANOS;
    }

    boolean isIdle() {
        return !holdsAny() && unanswered.isEmpty() && links.areIdle();
    }

    /** Whether anything waits for a batch. */
    boolean holdsAny() {
        return !live.waiting.isEmpty() || !loads.waiting.isEmpty() || !common.isEmpty();
    }

    /** Whether only a further cut can let that go. */
    boolean awaitsCut() {
        return live.awaitsCut() || loads.awaitsCut() || !common.isEmpty();
    }

    void add(Piece piece) {
        (piece.request.isLive() ? live : loads).waiting.addLast(piece);
    }

    /** Takes how far the ledger and the region hosts have got. */
    void onNotice(CutNotice notice) {
        lanes.forEach(lane -> lane.onNotice(notice, env.nanos()));
    }

    /** Takes the cutter's newest word on this gateway's log. */
    void onRecord(WriterRecord record) {
        if (record.getId() == ended || record.getId() == 0) {
            return;
        }
        if (log == null || log.getId() != record.getId()) {
            dropUncommitted();
            sent = 0;
            lastLive = 0;
            floorNanos = times.madeBy(record.getFloor());
        }
        Invariant.check(
                record.getLength() <= sent,
                "The cutter has committed %d batches of this gateway's log, but only %d were sent",
                record.getLength(),
                sent);
        while (!uncommitted.isEmpty() && uncommitted.getFirst().number <= record.getLength()) {
            OpenBatch batch = uncommitted.removeFirst();
            batch.committed = true;
            batch.lane.onCommitted(batch.ticket, times.newest(), env.nanos());
            probedNanos = env.nanos();
            committedNanos = probedNanos;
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
        for (Iterator<OpenBatch> all = unanswered.iterator(); all.hasNext(); ) {
            OpenBatch batch = all.next();
            if (batch.number == outcome.getNumber() && batch.writer.getId() == outcome.getWriter()) {
                if (batch.onOutcome(outcome)) {
                    all.remove();
                    batch.lane.onAnswered(batch, env.nanos());
                }
                return;
            }
        }
    }

    /** Sends what waits, as far as it may. Live writes go first. */
    void send() {
        for (Lane lane : lanes) {
            while (log != null && lane.maySend() && uncommitted.size() < MOST_UNCOMMITTED && links.haveRoom()) {
                List<Piece> pieces = lane.take(floorNanos, linksWereFull, new PlaceGate(env, turns, encoder));
                if (!pieces.isEmpty()) {
                    post(new OpenBatch(log, ++sent, limit, env.level().current(), lane, pieces, encoder, env.nanos()));
                } else if (lane.awaitsTurn) {
                    break;
                }
            }
        }
        while (log != null && common.hasBatch() && links.haveRoom()) {
            var batch =
                    new OpenBatch(log, ++sent, limit, env.level().current(), loads, List.of(), encoder, env.nanos());
            batch.common = Optional.of(common.takeBatch());
            post(batch);
        }
        linksWereFull = !links.haveRoom();
    }

    private void post(OpenBatch batch) {
        batch.pieces.forEach(piece -> gatherSeconds.accept((batch.madeNanos() - piece.request.admittedNanos) / 1e9));
        holdingUntilNanos = batch.madeNanos();
        lastLive = batch.lane.live ? batch.number : lastLive;
        unanswered.addLast(batch);
        uncommitted.addLast(batch);
        links.send(batch);
    }

    /** For a beat without a batch. */
    void sendNothing(boolean continues) {
        links.sendNothing(continues);
    }

    /** A connection has broken, or the copies have moved. */
    void probe() {
        probedNanos = env.nanos();
        links.probe(List.copyOf(uncommitted));
    }

    /** A node that was starting or full has dropped batches without a sign. */
    void probeIfStuck() {
        long now = env.nanos();
        if (now - probedNanos >= PROBE_NANOS
                && (uncommitted.isEmpty() || now - uncommitted.getFirst().madeNanos() >= PROBE_NANOS)) {
            probe();
        }
    }

    void onReceipt(String node, BatchReceipt receipt) {
        links.onReceipt(node, receipt, List.copyOf(uncommitted));
    }

    /** Takes a time before which every live write that reached the machine has been added, or refused. */
    void describe(Beat.Builder beat, long handedNanos) {
        long packedNanos = handedNanos;
        for (Piece piece : live.waiting) {
            if (piece.request.arrival.earliestNanos() - packedNanos < 0) {
                packedNanos = piece.request.arrival.earliestNanos();
            }
        }
        if (log != null && !(live.waiting.isEmpty() && loads.waiting.isEmpty())) {
            holdingUntilNanos = env.nanos() + RETRY_NANOS;
        }
        beat.setWriter(log == null ? 0 : log.getId())
                .setHolding(env.nanos() - holdingUntilNanos < 0)
                .setEnded(ended)
                .setSent(sent)
                .setLarge(!uncommitted.isEmpty() && uncommitted.getFirst().isOfLargeLiveRequest())
                .setNotLive(live.waiting.isEmpty() ? sent - lastLive : 0)
                .setPacked(times.madeBefore(packedNanos));
    }

    /** Gives the live pieces that have had no answer. */
    void forEachUnanswered(Consumer<Piece> action) {
        live.waiting.forEach(action);
        for (OpenBatch batch : unanswered) {
            if (batch.lane.live) {
                batch.pieces.forEach(action);
            }
        }
    }

    /** The node may not serve. Where cuts are only slow, they still commit what it has let in, so that keeps its chance. */
    void refuseAll(String why) {
        fail(env.nanos() - committedNanos < Freshness.GRACE_NANOS ? PATIENCE_NANOS : 0, why);
    }

    /** Comes before each beat too, which after a stall would let old writes apply as if they were new. */
    void giveUpOverdue() {
        fail(PATIENCE_NANOS, excuses.forSilence());
    }

    void expire() {
        giveUpOverdue();
        if (log != null) {
            lanes.forEach(lane -> lane.shed(excuses.forBacklog(), env.nanos()));
        } else {
            turnAwayLive();
        }
    }

    /** Without a log, a live write waits only while its sender still has the time to retry it elsewhere unnoticed. */
    private void turnAwayLive() {
        while (live.waitNanos(env.nanos()) >= Freshness.GRACE_NANOS / 3) {
            live.waiting.removeFirst().turnAway(excuses.forNoLog());
        }
    }

    /** Gives up on the requests that are at least this old, and on all uncommitted batches if that ends the log. */
    private void fail(long ageNanos, String why) {
        long now = env.nanos();
        common.refuse(ageNanos, why);
        boolean givenUp = unanswered.stream()
                .anyMatch(batch -> now - batch.admittedNanos() >= ageNanos && uncommitted.contains(batch));
        if (givenUp) {
            end(); // Nobody would send it again, and no later batch can be committed without it.
        }
        for (Iterator<OpenBatch> all = unanswered.iterator(); all.hasNext(); ) {
            OpenBatch batch = all.next();
            if ((givenUp && batch.isVoid) || now - batch.admittedNanos() >= ageNanos) {
                all.remove();
                // Its log has committed it or has ended, so no beat will get it more time.
                long until = Snapshots.lastForBatch(times.newest());
                batch.pieces.forEach(piece -> piece.giveUp(why, until));
                batch.common.ifPresent(rows -> rows.giveUp(why));
            }
        }
        for (Lane lane : lanes) {
            while (!lane.waiting.isEmpty() && lane.waitNanos(now) >= ageNanos) {
                lane.waiting.removeFirst().refuse(why);
            }
        }
    }

    /** What a sealed log did not commit never applies, so it can go into the next one. */
    private void takeBackVoid() {
        for (Iterator<OpenBatch> newestFirst = uncommitted.descendingIterator(); newestFirst.hasNext(); ) {
            OpenBatch batch = newestFirst.next();
            unanswered.removeLastOccurrence(batch);
            batch.common.ifPresent(CommonRows.Batch::putBack);
            for (int i = batch.pieces.size() - 1; i >= 0; i--) {
                batch.lane.waiting.addFirst(batch.pieces.get(i));
            }
        }
    }

    private void end() {
        dropUncommitted();
        ended = log == null ? ended : log.getId();
        log = null;
    }

    /** Those that have not left yet never will, so their room is free. */
    private void dropUncommitted() {
        for (OpenBatch batch : uncommitted) {
            batch.isVoid = true;
            batch.lane.onVoid(batch.ticket, env.nanos());
        }
        uncommitted.clear();
        links.pump();
    }
}
