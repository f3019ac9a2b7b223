package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.starling.cluster.wire.Beat;
import io.starling.cluster.wire.WriterRecord;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What the cutter has heard from one gateway's process. */
final class Gateway {
    final long incarnation;
    final AnswerTimes answers = new AnswerTimes();

    /** The beats whose batches are not all committed yet: the newest one for each length of the log. */
    private final ArrayDeque<Heard> uncommitted = new ArrayDeque<>();

    private @Nullable Heard newest;
    /** Every live write that reached it before it heard of this snapshot is settled. */
    private long settled;

    private boolean awaitsBarrier;
    /** The cuts that it has been sent since it last showed that it had heard a new one, and when the first was. */
    private int unanswered;

    private long unansweredNanos;

    /** The cuts in a row that have committed other gateways' batches, and none of those that it had sent. */
    private int passedOver;

    /** How long it may take to answer a cut. */
    private long toleratedNanos = Long.MAX_VALUE;

    private record Heard(Beat beat, long nanos) {}

    Gateway(long incarnation) {
        this.incarnation = incarnation;
    }

    /** The newest. */
    @Nullable
    Beat beat() {
        return newest == null ? null : newest.beat;
    }

    void onBeat(Beat beat, long nowNanos) {
        answers.onHeard(beat.getHeard(), nowNanos);
        if (newest == null || beat.getHeard() > newest.beat.getHeard()) {
            unanswered = 0;
        }
        awaitsBarrier |= beat.getBarrier();
        newest = new Heard(beat, nowNanos);
        Heard last = uncommitted.peekLast();
        if (last != null && last.beat.getWriter() == beat.getWriter() && last.beat.getSent() == beat.getSent()) {
            uncommitted.removeLast();
        }
        uncommitted.addLast(newest);
    }

    void onProposed() {
        awaitsBarrier = false;
    }

    void onCommitted(@Nullable WriterRecord log) {
        if (log == null || log.getSealed()) {
            uncommitted.clear();
            passedOver = 0;
        } else {
            settled = settledAt(log.getId(), log.getLength());
            uncommitted.removeIf(
                    heard -> heard.beat.getWriter() != log.getId() || heard.beat.getSent() <= log.getLength());
        }
    }

    void onPublished(long snapshot, long nowNanos) {
        unansweredNanos = unanswered++ == 0 ? nowNanos : unansweredNanos;
        answers.onPublished(snapshot, nowNanos);
    }

    void tolerate(long answerNanos) {
        toleratedNanos = answerNanos;
    }

    /** Whether it is too far behind the cuts now, even if it moves. */
    boolean trails(long nowNanos) {
        return answers.presentNanos(nowNanos) > toleratedNanos;
    }

    boolean keepsTrailing() {
        return answers.lastingNanos() > toleratedNanos;
    }

    /** Whether it has left this many cuts unanswered, for this long. */
    boolean hasIgnored(int cuts, long forNanos, long nowNanos) {
        return unanswered >= cuts && nowNanos - unansweredNanos >= forNanos;
    }

    /** Follows each proposal, and returns for how many cuts its log has kept a live write waiting while others grew. */
    int countPassedOver(WriterRecord log, long durable, boolean anyGrows) {
        boolean stands = durable == log.getLength()
                && newest != null
                && newest.beat.getWriter() == log.getId()
                && lastLive(newest.beat) > durable;
        passedOver = !stands ? 0 : anyGrows ? passedOver + 1 : passedOver;
        return passedOver;
    }

    long allowanceMicros() {
        return newest == null ? 0 : NANOSECONDS.toMicros(newest.beat.getAllowanceNanos());
    }

    /** Only a gateway that follows the cuts gets one, or it would be sealed again at once. */
    boolean wantsNewLog(@Nullable WriterRecord log, long nowNanos) {
        return newest != null
                && unanswered <= 1
                && !trails(nowNanos)
                && (log == null || log.getId() == newest.beat.getEnded());
    }

    /** The newest snapshot that it is known to have heard of while it still used this log, or 0. */
    long heardWith(WriterRecord log) {
        return newest != null && newest.beat.getWriter() == log.getId() ? newest.beat.getHeard() : 0;
    }

    /** The snapshot that is settled here once so many batches of this log are committed. */
    long settledAt(long log, long length) {
        long snapshot = settled;
        for (Heard heard : uncommitted) {
            if (heard.beat.getWriter() == log && lastLive(heard.beat) <= length) {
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
    OptionalLong readyNanos(@Nullable WriterRecord log, long durable, long nowNanos) {
        boolean grown = log != null && durable > log.getLength();
        if (newest == null) {
            return grown ? OptionalLong.of(nowNanos) : OptionalLong.empty();
        } else if (firstBeyond(log, durable) == null) {
            return grown || awaitsBarrier || wantsNewLog(log, nowNanos)
                    ? OptionalLong.of(newest.nanos)
                    : OptionalLong.empty();
        }
        long arrivedNanos = uncommitted.getFirst().nanos;
        for (Heard heard : uncommitted) {
            arrivedNanos = heard.beat.getSent() <= durable ? heard.nanos : arrivedNanos;
        }
        return grown || wantsNewLog(log, nowNanos) ? OptionalLong.of(arrivedNanos) : OptionalLong.empty();
    }

    /**
     * Whether the round that began at this time lacks a beat that it promised, or the batches of one. A gateway that is a
     * whole round behind, in either, is not waited for.
     */
    boolean isAwaited(WriterRecord log, long durable, long startNanos, long roundNanos) {
        Heard pending = firstBeyond(log, durable);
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

    /** The oldest beat that names a batch of this open log which is not durable. */
    private @Nullable Heard firstBeyond(@Nullable WriterRecord log, long durable) {
        for (Heard heard : uncommitted) {
            if (log != null
                    && !log.getSealed()
                    && heard.beat.getWriter() == log.getId()
                    && heard.beat.getSent() > durable) {
                return heard;
            }
        }
        return null;
    }
}
