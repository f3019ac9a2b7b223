package io.starling.bench.oracle;

import io.starling.bench.record.Acks;
import io.starling.bench.record.Finding;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Checks the promises about time, which need the clock of the machine that sent and got the messages. */
public final class Promises {
    private static final long FRESH_NANOS = 500_000_000;

    private final Evidence evidence;
    private final AtomicLong newestAcked = new AtomicLong();
    private final AtomicLong newestSeen = new AtomicLong();

    /** Pairs of a time and the newest snapshot that had been acknowledged by then. */
    private final LongArrayFIFOQueue ackTimes = new LongArrayFIFOQueue();

    private long overdue;

    public Promises(Evidence evidence) {
        this.evidence = evidence;
    }

    /** The least snapshot for a query that is sent now. */
    public long newestAcked() {
        return newestAcked.get();
    }

    /** A snapshot that cannot include a write that is sent now. */
    public long newestSeen() {
        return newestSeen.get();
    }

    public void onAcks(Acks acks) {
        if (Fates.earliest(acks) <= acks.getFloor()) {
            evidence.found(
                    Finding.Kind.TIME_WENT_BACK,
                    "A write with seq %d was applied at snapshot %d, but was sent after snapshot %d had been seen."
                            .formatted(acks.getRound(), Fates.earliest(acks), acks.getFloor()));
        }
        long latest = Fates.latest(acks);
        if (latest > acks.getFloor()) {
            newestAcked.accumulateAndGet(latest, Math::max);
            newestSeen.accumulateAndGet(latest, Math::max);
        }
    }

    /** Takes a query's first answer, and what {@link #newestAcked} was when it was sent. */
    public void onFirstAnswer(String query, long snapshot, long ackedBefore) {
        if (snapshot < ackedBefore) {
            evidence.found(
                    Finding.Kind.TIME_WENT_BACK,
                    "%s was answered at snapshot %d, but was sent after an acknowledgement at %d."
                            .formatted(query, snapshot, ackedBefore));
        }
        if (snapshot > newestSeen.get()) {
            newestSeen.accumulateAndGet(snapshot, Math::max);
        }
    }

    public void onNextResult(String query, long snapshot, long previous) {
        if (snapshot < previous) {
            evidence.found(
                    Finding.Kind.TIME_WENT_BACK,
                    "%s went from snapshot %d back to %d.".formatted(query, previous, snapshot));
        }
    }

    /**
     * Call often, from the thread that calls {@link #onHeld}.
     *
     * @param acked what {@link #newestAcked} was before the clock was read
     */
    public void tick(long acked, long nowNanos) {
        ackTimes.enqueue(nowNanos);
        ackTimes.enqueue(acked);
        while (nowNanos - ackTimes.firstLong() > FRESH_NANOS) {
            ackTimes.dequeueLong();
            overdue = ackTimes.dequeueLong();
        }
    }

    /** Takes a standing query's state, read since the last tick: first the mark, and then the snapshot. */
    public void onHeld(String query, boolean stale, long snapshot) {
        if (!stale && snapshot < overdue) {
            evidence.found(
                    Finding.Kind.LATE_UNMARKED,
                    "%s holds snapshot %d and is not stale, over 500 ms after a write was acknowledged at %d."
                            .formatted(query, snapshot, overdue));
        }
    }
}
