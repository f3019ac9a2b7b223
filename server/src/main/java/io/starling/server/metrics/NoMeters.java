package io.starling.server.metrics;

import io.starling.cluster.env.Meters;
import java.util.function.DoubleConsumer;

/** For a node with no port at which metrics could be read. It then loads none of the Prometheus library. */
public final class NoMeters implements Meters {
    @Override
    public DoubleConsumer counter(String name, String help) {
        return value -> {};
    }

    @Override
    public DoubleConsumer gauge(String name, String help) {
        return value -> {};
    }

    @Override
    public DoubleConsumer histogram(String name, String help) {
        return value -> {};
    }
}
