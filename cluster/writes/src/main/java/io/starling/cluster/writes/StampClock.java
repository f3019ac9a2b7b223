package io.starling.cluster.writes;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.cuts.ClusterClock;
import io.starling.cluster.port.Stamp;
import java.util.OptionalLong;

/**
 * The clock by which senders stamp their attempts. It follows snapshot time, so all gateways agree on it. Its start is
 * years apart for each cluster, so a stamp from any other clock gives itself away. Any thread may read it.
 */
public final class StampClock {
    /** Keeps all times exact in a JSON number. */
    private static final int START_BITS = 50;

    private static final long FOREIGN_MS = DAYS.toMillis(30);

    private final ClusterClock clock = new ClusterClock();

    /** 0 until a cut has come. */
    private volatile long startMs;

    void onCut(long cluster, long snapshot, long nowNanos) {
        clock.onTold(snapshot, nowNanos);
        startMs = startOf(cluster);
    }

    /** Whether the attempt's stamp tells that it was sent before this snapshot of the cluster. */
    public static boolean isBefore(Stamp stamp, long cluster, long snapshot) {
        long leadMs = millisAt(cluster, snapshot) - stamp.sentMs();
        return leadMs > 0 && leadMs < FOREIGN_MS;
    }

    public static long millisAt(long cluster, long snapshot) {
        return startOf(cluster) + snapshot / 1000;
    }

    /** The other way round, for a reading of this cluster's clock. */
    public static long snapshotOf(long millis, long cluster) {
        return Math.max(0, millis - startOf(cluster)) * 1000;
    }

    /** The snapshot time of a reading, unless that is so far from this snapshot that it is of another clock. */
    public static OptionalLong snapshotAt(long millis, long cluster, long near) {
        return Math.abs(millis - millisAt(cluster, near)) < FOREIGN_MS
                ? OptionalLong.of(snapshotOf(millis, cluster))
                : OptionalLong.empty();
    }

    private static long startOf(long cluster) {
        return 1L << START_BITS | (cluster * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - START_BITS);
    }

    /** 0 while it is not known. */
    long millis(long nowNanos) {
        long start = startMs;
        return start == 0 ? 0 : start + clock.micros(nowNanos) / 1000;
    }

    /** How long ago the attempt was sent, or 0 if its stamp does not tell. */
    long ageNanos(Stamp stamp, long nowNanos) {
        long ageMs = millis(nowNanos) - stamp.sentMs();
        return stamp.sentMs() > 0 && ageMs > 0 && ageMs < FOREIGN_MS ? MILLISECONDS.toNanos(ageMs) : 0;
    }
}
