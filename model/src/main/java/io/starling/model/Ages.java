package io.starling.model;

import io.starling.api.v1.Filter;

/** What a filter's {@code maxAgeSeconds} means. An age counts from when a report was taken, in whole milliseconds. */
public final class Ages {
    /** The {@link #lifeMicros} of a filter without one. It can be added to any snapshot. */
    public static final long ENDLESS = Long.MAX_VALUE / 2;

    private Ages() {}

    /** An object fails the filter from so long after its report on. */
    public static long lifeMicros(Filter filter) {
        return filter.hasMaxAgeSeconds() ? (Math.round(filter.getMaxAgeSeconds() * 1e6) / 1000 + 1) * 1000 : ENDLESS;
    }

    public static boolean allow(Filter filter, long reported, long snapshot) {
        return snapshot < reported + lifeMicros(filter);
    }

    static void check(Filter filter) {
        double seconds = filter.getMaxAgeSeconds();
        if (!(seconds >= 0 && seconds <= Limits.TTL_SECONDS)) {
            throw BadInput.of("maxAgeSeconds must be from 0 to %d, but is %s", Limits.TTL_SECONDS, seconds);
        }
    }
}
