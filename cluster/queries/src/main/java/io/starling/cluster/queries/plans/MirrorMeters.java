package io.starling.cluster.queries.plans;

import io.starling.cluster.env.Meters;
import java.util.List;
import java.util.function.DoubleConsumer;

/** The metrics of one actor's mirrors. */
final class MirrorMeters {
    final DoubleConsumer openings;
    final DoubleConsumer placings;

    private final DoubleConsumer mirrors;
    private final DoubleConsumer objects;
    private final DoubleConsumer guests;

    MirrorMeters(Meters meters) {
        openings = meters.counter("mirrors_opened_total", "Times that a gateway began to copy a filter's matches.");
        placings = meters.counter("mirror_placings_total", "Nearest queries that started or moved in such a copy.");
        mirrors = meters.gauge("mirrors", "A gateway's copies of all objects that pass a scarce filter.");
        objects = meters.gauge("mirror_objects", "The objects in those copies.");
        guests = meters.gauge("mirror_queries", "The nearest queries that are answered from them.");
    }

    void record(List<Mirror> all) {
        mirrors.accept(all.size());
        objects.accept(all.stream().mapToInt(mirror -> mirror.index.objects()).sum());
        guests.accept(all.stream().mapToInt(mirror -> mirror.guests.size()).sum());
    }
}
