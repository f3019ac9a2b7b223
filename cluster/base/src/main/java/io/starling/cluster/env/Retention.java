package io.starling.cluster.env;

import java.util.concurrent.TimeUnit;

/**
 * How many of its fences' events a node keeps.
 *
 * @param bytes 0 for a quarter of the disk
 */
public record Retention(long micros, long bytes) {
    public static final Retention DEFAULT = new Retention(TimeUnit.HOURS.toMicros(24), 0);

    public long bytesOf(long diskBytes) {
        return bytes > 0 ? bytes : diskBytes > 0 ? diskBytes / 4 : Long.MAX_VALUE;
    }
}
