package io.starling.cluster.sim;

import com.google.common.util.concurrent.AtomicDouble;
import io.starling.cluster.env.NoMeters;
import java.util.HashMap;
import java.util.Map;
import java.util.function.DoubleConsumer;

/** The counters of all processes that a world has had, summed by name. It keeps no other metrics. */
public final class Counters extends NoMeters {
    private final Map<String, AtomicDouble> totals = new HashMap<>();

    /** 0 if no process has had such a counter. */
    public long total(String name) {
        return totals.getOrDefault(name, new AtomicDouble()).longValue();
    }

    @Override
    public DoubleConsumer counter(String name, String help, Map<String, String> labels) {
        return totals.computeIfAbsent(name, same -> new AtomicDouble())::addAndGet;
    }
}
