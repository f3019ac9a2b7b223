package io.starling.cluster.env;

import java.util.function.DoubleConsumer;

/** For a node whose metrics nobody can read. It then loads none of the Prometheus library. */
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
