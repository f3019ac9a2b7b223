package io.starling.cluster.queries.hosts;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.Map;

/** The road maps for whose lack a host has lately refused parts. It never says when it has got one. */
public final class LackedMaps {
    /** For so long it is not worth another try. */
    private static final long CERTAIN_NANOS = MILLISECONDS.toNanos(250);

    /** For so long its twins are preferred, however late. Each try in vain makes a part start again. */
    private static final long LIKELY_NANOS = MILLISECONDS.toNanos(5000);

    private final Map<String, Long> refusedNanos = new HashMap<>();

    public void onRefusal(String map, long nowNanos) {
        refusedNanos.values().removeIf(nanos -> nowNanos - nanos >= LIKELY_NANOS);
        refusedNanos.put(map, nowNanos);
    }

    public boolean certainlyInclude(String map, long nowNanos) {
        return isRefusedWithin(CERTAIN_NANOS, map, nowNanos);
    }

    public boolean likelyInclude(String map, long nowNanos) {
        return isRefusedWithin(LIKELY_NANOS, map, nowNanos);
    }

    private boolean isRefusedWithin(long nanos, String map, long nowNanos) {
        Long refused = refusedNanos.get(map);
        return refused != null && nowNanos - refused < nanos;
    }
}
