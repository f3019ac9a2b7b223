package io.starling.cluster.writes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.Env;
import io.starling.cluster.wire.Beat;
import io.starling.cluster.wire.CutNotice;
import java.util.ArrayDeque;

/**
 * Keeps senders' word that they are behind their queues. A request that brings only that word is answered once the cutter
 * has it, so that silence sends its sender to another gateway while this one cannot pass it on.
 */
final class SendersBehind {
    /** For so long a sender counts as behind after it has said so. */
    private static final long BEHIND_NANOS = MILLISECONDS.toNanos(500);

    private static final long LONGEST_WAIT_NANOS = MILLISECONDS.toNanos(1000);

    /** Such a sender speaks once a second. */
    private static final long HEARD_NANOS = MILLISECONDS.toNanos(3000);

    private final Env env;
    private final Runnable onWord;
    private final ArrayDeque<Word> unanswered = new ArrayDeque<>();
    private volatile long untilNanos;
    private volatile long heardNanos;
    private boolean timing;

    private record Word(long nanos, Runnable answer) {}

    /** {@code onWord} runs on the actor's thread, and must bring about a beat and a cut. */
    SendersBehind(Env env, Runnable onWord) {
        this.env = env;
        this.onWord = onWord;
        untilNanos = env.nanos();
        heardNanos = untilNanos - HEARD_NANOS;
    }

    /** A sender has said whether it is behind. Any thread may call it. */
    void onHeard() {
        heardNanos = env.nanos();
    }

    /** Any thread may call it. */
    void onWord() {
        untilNanos = env.nanos() + BEHIND_NANOS;
    }

    /** Follows {@link #onWord}, on any thread. */
    void answerOncePassedOn(Runnable answer) {
        env.execute(() -> {
            unanswered.addLast(new Word(env.nanos(), answer));
            onWord.run();
            keepTiming();
        });
    }

    void describe(Beat.Builder beat, long nowNanos) {
        long ageNanos = nowNanos - heardNanos;
        if (ageNanos < HEARD_NANOS) {
            beat.setSenderAgeNanos(Math.max(0, ageNanos));
        }
        beat.setSenderBehind(untilNanos - nowNanos > 0);
    }

    void onNotice(CutNotice notice) {
        if (notice.hasAskedNanos()) {
            answerUpTo(notice.getAskedNanos());
        }
    }

    private void keepTiming() {
        if (!timing && !unanswered.isEmpty()) {
            timing = true;
            env.schedule(unanswered.getFirst().nanos + LONGEST_WAIT_NANOS - env.nanos(), () -> {
                timing = false;
                answerUpTo(env.nanos() - LONGEST_WAIT_NANOS);
                keepTiming();
            });
        }
    }

    private void answerUpTo(long nanos) {
        while (!unanswered.isEmpty() && unanswered.getFirst().nanos - nanos <= 0) {
            unanswered.removeFirst().answer.run();
        }
    }
}
