package io.starling.server.runtime;

import io.starling.cluster.env.Meters;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.links.Kinds;
import io.starling.cluster.wire.Envelope;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.DoubleConsumer;

/** Counts what one actor sends to other nodes, by what it is and why it is sent. */
final class SentBytes {
    private final Meters meters;
    private final Map<Traffic, Map<String, DoubleConsumer>> counters = new EnumMap<>(Traffic.class);

    SentBytes(Meters meters) {
        this.meters = meters;
    }

    void add(Envelope message, Traffic traffic, int bytes) {
        counters.computeIfAbsent(traffic, unused -> new HashMap<>())
                .computeIfAbsent(
                        Kinds.of(message),
                        kind -> meters.counter(
                                "transport_sent_bytes_total",
                                "Bytes queued for other nodes, by what they are and why they were sent.",
                                Map.of("kind", kind, "traffic", traffic.name().toLowerCase(Locale.ROOT))))
                .accept(bytes);
    }
}
