package io.starling.cluster.cuts;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/**
 * Tells whether a thread that works through snapshots is short of time: it is hardly ever idle, has fallen behind since
 * it last was, and is not catching up. Work that can wait is not counted.
 */
public final class Strain {
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(60);
    private static final long CATCHING_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A pause of the whole process strains one window, or two. */
    private static final int WINDOWS_TO_BE_SURE = 3;

    // Shares of the thread. Work is shed down to more than is taken back, so that the two do not alternate.
    private static final double SATURATED = 0.85;
    private static final double SHED_DOWN_TO = 0.7;

    /** Queries that cost less than this share of the dearest are not shed along with it. */
    private static final double CHEAP_BESIDE_DEAREST = 0.1;

    private long windowNanos;
    private long windowSnapshot;
    private long workedNanos;
    private long snapshot;

    /** The clock less the snapshot's time: at the newest snapshot, at the window's start, and when there was slack. */
    private long delayNanos;

    private long windowDelayNanos;
    private long slackDelayNanos;
    private int strainedWindows;
    private double recentLoad;
    private double neededLoad;

    /** How full queries may make a thread. The longer they have waited in vain, the fuller. */
    public enum Fill {
        AMPLE(0.65),
        TIGHT(0.9),
        /** However busy a thread was before its trouble, it must in the end get that work back. */
        FULL(1);

        private final double upTo;

        Fill(double upTo) {
            this.upTo = upTo;
        }

        /** The share of a thread with this load that more queries could have. */
        public double spareAt(double load) {
            return Math.max(0, upTo - load);
        }
    }

    public Strain(long nowNanos) {
        windowNanos = nowNanos;
    }

    public void onSnapshot(long reached, long nowNanos) {
        snapshot = reached;
        delayNanos = nowNanos - TimeUnit.MICROSECONDS.toNanos(reached);
    }

    public void onWork(long nanos) {
        workedNanos += nanos;
    }

    /** Call it after each turn. Returns whether a window has just ended in which the thread was short of time. */
    public boolean review(long nowNanos) {
        long spanNanos = nowNanos - windowNanos;
        if (spanNanos < WINDOW_NANOS) {
            return false;
        }
        double latest = (double) workedNanos / spanNanos;
        recentLoad = Math.max(latest, (recentLoad + latest) / 2);
        long advanceNanos = TimeUnit.MICROSECONDS.toNanos(snapshot - windowSnapshot);
        neededLoad = (double) workedNanos / Math.max(Math.min(advanceNanos, spanNanos), spanNanos / 10);
        if (latest < SATURATED || windowSnapshot == 0) {
            slackDelayNanos = delayNanos;
        }
        boolean strained =
                delayNanos - slackDelayNanos > LATE_NANOS && windowDelayNanos - delayNanos < CATCHING_UP_NANOS;
        strainedWindows = strained ? strainedWindows + 1 : 0;
        windowNanos = nowNanos;
        windowSnapshot = snapshot;
        windowDelayNanos = delayNanos;
        workedNanos = 0;
        return strained;
    }

    /**
     * Chooses the queries to shed after a strained window. There are none while it may have been a pause.
     *
     * @param ranking gives them dearest first. That takes long, so it is asked only if some must go.
     * @param load the share of a thread that each takes by a count of its work, which no pause inflates
     * @param total the same for all queries together, dear or not
     */
    public <T> List<T> toShed(Supplier<List<T>> ranking, ToDoubleFunction<T> load, double total) {
        boolean sure = strainedWindows >= WINDOWS_TO_BE_SURE || total > SHED_DOWN_TO;
        double excess = sure ? total * (1 - SHED_DOWN_TO / neededLoad) : 0;
        List<T> dearestFirst = excess > 0 ? ranking.get() : List.of();
        int count = 0;
        for (T query : dearestFirst) {
            if (excess <= 0
                    || load.applyAsDouble(query) < CHEAP_BESIDE_DEAREST * load.applyAsDouble(dearestFirst.get(0))) {
                break;
            }
            excess -= load.applyAsDouble(query);
            count++;
        }
        return dearestFirst.subList(0, count);
    }

    /** The share of recent time that went on work which cannot wait. */
    public float load() {
        return (float) recentLoad;
    }

    public static boolean isSaturatedAt(double load) {
        return load >= SATURATED;
    }
}
