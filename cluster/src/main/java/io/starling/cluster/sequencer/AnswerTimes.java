package io.starling.cluster.sequencer;

/** How long one gateway takes to show that it has heard a cut. One cut is timed at a time. */
final class AnswerTimes {
    /** The snapshot of the cut that is being timed, or 0. */
    private long timed;

    private long publishedNanos;
    private long lastNanos;
    private long beforeLastNanos;

    void onPublished(long snapshot, long nowNanos) {
        if (timed == 0) {
            timed = snapshot;
            publishedNanos = nowNanos;
        }
    }

    void onHeard(long snapshot, long nowNanos) {
        if (timed != 0 && snapshot >= timed) {
            timed = 0;
            beforeLastNanos = lastNanos;
            lastNanos = nowNanos - publishedNanos;
        }
    }

    /** What it took twice in a row, so one pause does not count. */
    long lastingNanos() {
        return Math.min(lastNanos, beforeLastNanos);
    }

    /** The same, or how long it has owed an answer if that is more. */
    long presentNanos(long nowNanos) {
        return Math.max(lastingNanos(), timed == 0 ? 0 : nowNanos - publishedNanos);
    }
}
