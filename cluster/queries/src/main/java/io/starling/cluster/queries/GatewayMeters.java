package io.starling.cluster.queries;

import io.starling.api.v1.GatewayStatus;
import io.starling.cluster.env.Meters;
import java.util.function.DoubleConsumer;

/** The gauges of a gateway's standing queries. */
final class GatewayMeters {
    private final DoubleConsumer streams;
    private final DoubleConsumer slowStreams;
    private final DoubleConsumer queries;
    private final DoubleConsumer borderQueries;
    private final DoubleConsumer lateQueries;
    private final DoubleConsumer restingQueries;

    GatewayMeters(Meters meters) {
        streams = meters.gauge("streams", "Open watch streams.");
        slowStreams = meters.gauge("slow_streams", "Streams whose subscriber does not keep up.");
        queries = meters.gauge("standing_queries", "Standing queries.");
        borderQueries = meters.gauge("border_queries", "Standing queries that draw on several regions.");
        lateQueries = meters.gauge("late_queries", "Standing queries that are stale because a region is late or lost.");
        restingQueries =
                meters.gauge("resting_queries", "Standing queries that are set aside for lack of time or memory.");
    }

    void record(GatewayStatus status) {
        streams.accept(status.getStreams());
        slowStreams.accept(status.getSlowStreams());
        queries.accept(status.getQueries());
        borderQueries.accept(status.getBorderQueries());
        lateQueries.accept(status.getLateQueries());
        restingQueries.accept(status.getRestingQueries());
    }
}
