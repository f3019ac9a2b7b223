package io.starling.cluster.simulation;

import io.starling.api.v1.Query;
import io.starling.api.v1.Write;
import java.util.List;
import java.util.SplittableRandom;

/** Adds limits of age to filters, areas to nearest queries, and objects as centres. It has dice of its own, so all other draws stay as they are. */
final class FurtherInputs {
    private static final List<Double> AGES = List.of(0.0, 0.05, 0.25, 0.5, 1.0, 3.0);

    private final SplittableRandom random;
    private final Inputs shapes;

    /** @param shapes has the same sites as the inputs that it adds to */
    FurtherInputs(SplittableRandom random, Inputs shapes) {
        this.random = random;
        this.shapes = shapes;
    }

    Query addTo(Query query) {
        Query.Builder with = query.toBuilder();
        if (random.nextBoolean()) {
            with.getFilterBuilder().setMaxAgeSeconds(age());
        }
        if (query.hasNearest() && random.nextInt(3) == 0) {
            with.getNearestBuilder().setWithin(shapes.area());
        }
        if (query.getAheadSeconds() == 0 && query.hasNearest() && random.nextInt(3) == 0) {
            with.getNearestBuilder().clearLon().clearLat().setOf(shapes.id());
        } else if (query.getAheadSeconds() == 0 && query.hasCircle() && random.nextBoolean()) {
            with.getCircleBuilder().clearLon().clearLat().setOf(shapes.id());
        }
        return with.build();
    }

    Write addTo(Write write) {
        Write.Builder with = write.toBuilder();
        if (write.getMark().hasCondition() && random.nextBoolean()) {
            with.getMarkBuilder().getConditionBuilder().setMaxAgeSeconds(age());
        }
        return with.build();
    }

    private double age() {
        return AGES.get(random.nextInt(AGES.size()));
    }
}
