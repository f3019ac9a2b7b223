package io.starling.cluster.sources;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.starling.cluster.cuts.Snapshots;
import io.starling.cluster.env.Freshness;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.CutNotice;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Puts each space's oldest watermark on a gateway's own clock, where it goes on ageing if no further cut comes. */
public final class WatermarkTimes {

    private static final long UNKNOWN_AGE_NANOS = DAYS.toNanos(1);

    /** For recent snapshots, a time that is no later than that at which they were made. */
    private final NavigableMap<Long, Long> madeNanos = new TreeMap<>();

    /** Returns the cut with its watermark, if there are sources. */
    Cut addTo(Cut cut, CutNotice notice, long nowNanos) {
        if (notice.getSources().hasMadeNanos()) {
            madeNanos.put(notice.getSnapshot(), notice.getSources().getMadeNanos());
            while (madeNanos.size() > 1
                    && nowNanos - madeNanos.firstEntry().getValue() > 4 * Freshness.PROMISED_NANOS) {
                madeNanos.pollFirstEntry();
            }
        }
        if (notice.getSources().getWatermarksCount() == 0) {
            return cut;
        }
        Cut.Builder timed = cut.toBuilder()
                .setWatermarkFrom(notice.getPrevious())
                .putAllSourcesBehind(notice.getSources().getBehindMap());
        notice.getSources()
                .getWatermarksMap()
                .forEach((space, watermark) -> timed.putWatermarkNanos(space, nanosOf(watermark, notice, nowNanos)));
        return timed.build();
    }

    private long nanosOf(long watermark, CutNotice notice, long nowNanos) {
        // A reader that counts back from a snapshot may name a time that a jump has skipped, between two recent cuts.
        long leastNanos = MICROSECONDS.toNanos(Snapshots.atLeast(notice.getSnapshot() - watermark));
        return nowNanos - Math.max(Math.min(leastNanos, UNKNOWN_AGE_NANOS), ageNanos(watermark, nowNanos));
    }

    /** Snapshot time may have jumped on either side of the watermark, so the side by which it is older counts. */
    private long ageNanos(long watermark, long nowNanos) {
        Map.Entry<Long, Long> before = madeNanos.floorEntry(watermark);
        Map.Entry<Long, Long> after = madeNanos.ceilingEntry(watermark);
        if (before == null) {
            return UNKNOWN_AGE_NANOS;
        }
        long mostNanos = nowNanos - before.getValue();
        return after == null
                ? mostNanos
                : Math.min(mostNanos, Math.max(ageBy(before, watermark, nowNanos), ageBy(after, watermark, nowNanos)));
    }

    private static long ageBy(Map.Entry<Long, Long> made, long watermark, long nowNanos) {
        return nowNanos - made.getValue() - MICROSECONDS.toNanos(Snapshots.atLeast(watermark - made.getKey()));
    }
}
