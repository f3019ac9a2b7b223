package io.starling.cluster.sources;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.starling.api.v1.SourceStatus;
import io.starling.api.v1.Watermark;
import io.starling.cluster.env.Freshness;
import java.util.Arrays;

/** The watermark of each part of one source, in snapshot time. It is 0 until the part has one, and never goes back. */
final class Parts {
    private static final int MOST_NAMED = 8;

    /** When the source was registered. */
    final long since;

    private long[] watermarks;

    /** Up to then the queue is known to have had no further part. */
    private long ofFurther;

    Parts(long since, int count, long watermark) {
        this.since = since;
        watermarks = new long[count];
        Arrays.fill(watermarks, watermark);
    }

    void growTo(int count) {
        int before = watermarks.length;
        if (count > before) {
            watermarks = Arrays.copyOf(watermarks, count);
            Arrays.fill(watermarks, before, count, ofFurther);
        }
    }

    void advance(Watermark word, long time) {
        word.getReadsList().forEach(part -> advance(part, time));
        if (word.getParts() == 0) {
            advance(0, time);
        }
        if (word.getNoMoreParts()) {
            ofFurther = Math.max(ofFurther, time);
            for (int part = Math.max(1, word.getParts()); part < watermarks.length; part++) {
                advance(part, time);
            }
        }
    }

    long oldest() {
        long oldest = Long.MAX_VALUE;
        for (long watermark : watermarks) {
            oldest = Math.min(oldest, watermark);
        }
        return oldest;
    }

    SourceStatus describe(String name, long snapshot) {
        long oldest = oldest();
        SourceStatus.Builder status = SourceStatus.newBuilder()
                .setName(name)
                .setParts(watermarks.length)
                .setBehindMs(MICROSECONDS.toMillis(Math.max(0, snapshot - (oldest == 0 ? since : oldest))));
        for (int part = 0; part < watermarks.length; part++) {
            if (MICROSECONDS.toNanos(snapshot - watermarks[part]) > Freshness.PROMISED_NANOS) {
                status.setPartsBehind(status.getPartsBehind() + 1);
                if (status.getFirstBehindCount() < MOST_NAMED) {
                    status.addFirstBehind(part);
                }
            }
        }
        return status.build();
    }

    private void advance(int part, long time) {
        watermarks[part] = Math.max(watermarks[part], time);
    }
}
