package io.starling.cluster.env;

import java.util.Map;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;

/** For a node whose metrics nobody can read. It then loads none of the Prometheus library. */
public class NoMeters implements Meters {
    @Override
    public DoubleConsumer counter(String name, String help, Map<String, String> labels) {
        return value -> {};
    }

    @Override
    public DoubleConsumer gauge(String name, String help) {
        return value -> {};
    }

    @Override
    public Consumer<Map<String, Double>> gauges(String name, String help, String label) {
        return values -> {};
    }

    @Override
    public DoubleConsumer histogram(String name, String help) {
        return value -> {};
    }
}
