package io.starling.cluster.env;

import java.util.Map;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;

/** Makes a node's metrics. Names follow Prometheus, without the prefix {@code starling_}. Actors may share a name. */
public interface Meters {
    /** Returns what adds to a counter. */
    default DoubleConsumer counter(String name, String help) {
        return counter(name, help, Map.of());
    }

    /** Counters of one name must have the same labels. */
    DoubleConsumer counter(String name, String help, Map<String, String> labels);

    /** Returns what sets a gauge, which is labelled with the actor. */
    DoubleConsumer gauge(String name, String help);

    /** Returns what replaces a whole set of gauges, by the values of their one label. One actor may have the name. */
    Consumer<Map<String, Double>> gauges(String name, String help, String label);

    /** Returns what records a time in seconds. */
    DoubleConsumer histogram(String name, String help);
}
