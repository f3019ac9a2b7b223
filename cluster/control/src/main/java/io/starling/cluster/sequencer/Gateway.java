package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.wire.Beat;
import io.starling.cluster.wire.WriterRecord;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What the cutter has heard from one gateway's process. */
final class Gateway {
    /** One whose log has grown this lately shows what the ledger can do. */
    private static final long WRITING_NANOS = MILLISECONDS.toNanos(100);

    final long incarnation;

    /** The newest snapshot that it has heard of, and the newest by which it had sent no live write that is not durable. */
    final Progress hearing;

    final Progress storing;
    final Mercy mercy;
    final Drag drag;

    /** As of the last cut, how old its word made the oldest write that it had not answered. */
    long openNanos;

    /** As of the last cut, if this process has had one. */
    @Nullable
    WriterRecord log;

    /** The beats whose batches are not all committed yet: the newest one for each length of the log. */
    private final ArrayDeque<Heard> uncommitted = new ArrayDeque<>();

    private @Nullable Heard newest;
    /** Every live write that reached it before it heard of this snapshot is settled. */
    private long settled;

    private boolean awaitsBarrier;
    /** The cuts that it has been sent since it last showed that it had heard a new one. */
    private int unanswered;

    private long grewNanos;

    /** @param firstHeard what the first beat for that length had heard of */
    private record Heard(Beat beat, long nanos, long firstHeard) {}

    /** A new leader has heard no beat, but no gateway with a log was behind what is settled. */
    Gateway(long incarnation, long settled, long nowNanos) {
        hearing = new Progress(settled, nowNanos);
        storing = new Progress(settled, nowNanos);
        grewNanos = nowNanos - WRITING_NANOS;
        mercy = new Mercy(hearing, storing, nowNanos);
        drag = new Drag(nowNanos);
        this.incarnation = incarnation;
    }

    /** The newest. */
    @Nullable
    Beat beat() {
        return newest == null ? null : newest.beat;
    }

    /** When the newest beat came. There must be one. */
    long beatNanos() {
        return Objects.requireNonNull(newest).nanos;
    }

    void onBeat(Beat beat, long nowNanos) {
        mercy.onHeard(nowNanos);
        hearing.reach(beat.getHeard(), nowNanos);
        if (newest == null || beat.getHeard() > newest.beat.getHeard()) {
            unanswered = 0;
        }
        awaitsBarrier |= beat.getBarrier();
        Heard last = uncommitted.peekLast();
        boolean sameLength =
                last != null && last.beat.getWriter() == beat.getWriter() && last.beat.getSent() == beat.getSent();
        newest = new Heard(beat, nowNanos, sameLength ? uncommitted.removeLast().firstHeard : beat.getHeard());
        uncommitted.addLast(newest);
    }

    void onProposed() {
        awaitsBarrier = false;
    }

    void onCommitted() {
        if (log == null || log.getSealed()) {
            uncommitted.clear();
        } else {
            settled = settledAt(log.getId(), log.getLength());
            WriterRecord open = log;
            uncommitted.removeIf(
                    heard -> heard.beat.getWriter() != open.getId() || heard.beat.getSent() <= open.getLength());
        }
    }

    void onPublished() {
        unanswered++;
    }

    /**
     * Comes before each cut. Returns whether the gateway is writing, and so can be compared with others that are.
     *
     * @param durable the log's durable length
     */
    boolean onDurable(long durable, long nowNanos) {
        boolean waits = false;
        if (log != null && !log.getSealed()) {
            grewNanos = durable > log.getLength() ? nowNanos : grewNanos;
            for (Heard heard : uncommitted) {
                storing.reach(heard.firstHeard, nowNanos);
                waits = heard.beat.getWriter() == log.getId() && lastLive(heard.beat) > durable;
                if (waits) {
                    break;
                }
            }
        }
        if (newest != null && (!waits || newest.beat.getLarge())) {
            storing.reach(newest.beat.getHeard(), nowNanos);
            storing.excuse(nowNanos);
        }
        return waits || nowNanos - grewNanos < WRITING_NANOS;
    }

    /** Whether it has closed its port, and answered all its writes. */
    boolean isWithdrawn() {
        return newest != null && newest.beat.getWord().getLast();
    }

    /** Only a gateway that follows the cuts gets one, or it would be sealed again at once. */
    boolean wantsNewLog() {
        return newest != null
                && !isWithdrawn()
                && unanswered <= 1
                && !hearing.trails()
                && (log == null || log.getId() == newest.beat.getEnded());
    }

    /** The newest snapshot that it is known to have heard of while it still used this log, or 0. */
    long heardWith(long logId) {
        return newest != null && newest.beat.getWriter() == logId ? newest.beat.getHeard() : 0;
    }

    /** The snapshot that is settled here once so many batches of this log are committed. */
    long settledAt(long logId, long length) {
        long snapshot = settled;
        for (Heard heard : uncommitted) {
            if (heard.beat.getWriter() == logId && lastLive(heard.beat) <= length) {
                snapshot = Math.max(snapshot, heard.beat.getPacked());
            }
        }
        return snapshot;
    }

    /**
     * If a cut now would serve it, when the newest beat arrived that the cut would serve in full.
     *
     * @param durable the log's durable length, or 0 if it has no open one
     */
    OptionalLong readyNanos(long durable, long nowNanos) {
        boolean grown = log != null && durable > log.getLength();
        if (newest == null) {
            return grown ? OptionalLong.of(nowNanos) : OptionalLong.empty();
        } else if (firstBeyond(durable) == null) {
            return grown || awaitsBarrier || wantsNewLog() ? OptionalLong.of(newest.nanos) : OptionalLong.empty();
        }
        long arrivedNanos = uncommitted.getFirst().nanos;
        for (Heard heard : uncommitted) {
            arrivedNanos = heard.beat.getSent() <= durable ? heard.nanos : arrivedNanos;
        }
        return grown || wantsNewLog() ? OptionalLong.of(arrivedNanos) : OptionalLong.empty();
    }

    /**
     * Whether the round that began at this time lacks a beat that it promised, or the batches of one. A gateway that is a
     * whole round behind, in either, is not waited for.
     */
    boolean isAwaited(long durable, long startNanos, long roundNanos) {
        Heard pending = firstBeyond(durable);
        if (pending != null) {
            return pending.nanos - startNanos >= 0 && pending.nanos - startNanos < roundNanos;
        }
        return newest != null
                && newest.beat.getContinues()
                && startNanos - newest.nanos > 0
                && startNanos - newest.nanos <= roundNanos;
    }

    private static long lastLive(Beat beat) {
        return beat.getSent() - beat.getNotLive();
    }

    /** The oldest beat that names a batch of its open log which is not durable. */
    private @Nullable Heard firstBeyond(long durable) {
        if (log == null || log.getSealed() || uncommitted.isEmpty()) {
            return null;
        }
        for (Heard heard : uncommitted) {
            if (heard.beat.getWriter() == log.getId() && heard.beat.getSent() > durable) {
                return heard;
            }
        }
        return null;
    }
}
