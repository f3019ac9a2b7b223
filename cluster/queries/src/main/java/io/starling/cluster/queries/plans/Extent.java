package io.starling.cluster.queries.plans;

import io.starling.api.v1.Circle;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.cluster.timeline.Spot;
import io.starling.cluster.timeline.Spots;
import io.starling.model.geo.Box;
import io.starling.model.geo.Effort;
import io.starling.model.geo.Footprint;
import io.starling.model.geo.Polygons;
import io.starling.model.geo.Sphere;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Where an object must be reported, before or after a write, for that write to change one result. It leaves the filter aside,
 * since writes change tags, marks and fields too.
 */
public record Extent(
        Box bounds,
        BiPredicate<Spot, Effort> test,
        @Nullable Set<String> ids) implements Spots.Shape {
    private static final Extent EVERYWHERE = new Extent(Box.GLOBE, (spot, effort) -> true, null);

    /** Distances are right to a millimetre, and are kept as floats. */
    private static final double SLACK_METERS = 0.05;

    private static final double SLACK = 1e-6;

    /** Takes a nearest query's {@link #reach}, which may be from under an earlier limit. */
    public static Extent of(Plan plan, double reachMeters) {
        Search search = plan.search;
        if (!search.isPlain) {
            return EVERYWHERE;
        } else if (search.byIds != null) {
            return ofIds(Set.copyOf(search.byIds.getIds().getValuesList()));
        } else if (search.footprint instanceof Footprint.Area area) {
            return area(area.polygons(), search);
        } else if (search.footprint instanceof Footprint.Disc disc) {
            return disc(disc.lonE7(), disc.latE7(), disc.meters() + search.travelMeters());
        } else if (search.isNearest()) {
            double meters = reachMeters + search.travelMeters();
            Extent near = disc(plan.lonE7, plan.latE7, meters);
            return search.confines == null ? near : near.within(area(search.confines, search));
        }
        return EVERYWHERE;
    }

    public static Extent ofIds(Set<String> ids) {
        return new Extent(Box.GLOBE, (spot, effort) -> ids.contains(spot.id), ids);
    }

    /** How far a nearest query's result reaches, given its members and the distance of the last. */
    public static float reach(Plan plan, int members, float lastMeters) {
        if (!plan.search.isNearest()) {
            return 0;
        }
        return members < plan.search.k ? (float) plan.search.limitMeters : lastMeters;
    }

    /** Whether the query has only fields of which it is known here that they keep its members within its shape. */
    static boolean isPlain(Query query) {
        Query.Builder known = Query.newBuilder()
                .addAllExclude(query.getExcludeList())
                .setAheadSeconds(query.getAheadSeconds())
                .setSampleOneIn(query.getSampleOneIn())
                .setCount(query.getCount())
                .addAllIncludeValue(query.getIncludeValueList());
        if (query.hasFilter()) {
            known.setFilter(query.getFilter());
        }
        switch (query.getShapeCase()) {
            case NEAREST -> {
                Nearest nearest = query.getNearest();
                known.getNearestBuilder().setK(nearest.getK());
                if (nearest.hasWithin()) {
                    known.getNearestBuilder().setWithin(nearest.getWithin());
                }
                if (nearest.hasRoad()) { // No span is below the great circle.
                    known.getNearestBuilder().setRoad(nearest.getRoad());
                }
                if (nearest.hasMaxMeters()) {
                    known.getNearestBuilder().setMaxMeters(nearest.getMaxMeters());
                }
            }
            case CIRCLE -> {
                Circle circle = query.getCircle();
                known.getCircleBuilder()
                        .setLon(circle.getLon())
                        .setLat(circle.getLat())
                        .setMeters(circle.getMeters());
            }
            case WITHIN -> known.setWithin(query.getWithin());
            case IDS -> known.setIds(query.getIds());
            default -> {}
        }
        return known.build().equals(query);
    }

    @Override
    public boolean holds(Spot spot, Effort effort) {
        return test.test(spot, effort);
    }

    private Extent within(Extent area) {
        return new Extent(bounds.contains(area.bounds) ? area.bounds : bounds, test.and(area.test), null);
    }

    private static Extent area(Polygons polygons, Search search) {
        return new Extent(
                around(polygons.boxes(), search.travelMeters()),
                (spot, effort) -> polygons.touches(boxOf(spot.lonE7, spot.latE7), search.aheadSeconds, effort),
                null);
    }

    private static Extent disc(int lonE7, int latE7, double exactMeters) {
        double meters = exactMeters * (1 + SLACK) + SLACK_METERS;
        if (meters >= Math.PI * Sphere.RADIUS_METERS) {
            return EVERYWHERE;
        }
        return new Extent(
                around(List.of(boxOf(lonE7, latE7)), meters),
                (spot, effort) -> Sphere.meters(lonE7, latE7, spot.lonE7, spot.latE7) <= meters,
                null);
    }

    private static Box around(List<Box> boxes, double meters) {
        Box all = boxes.get(0);
        for (Box box : boxes) {
            for (Box wider : box.widenedBy(meters)) {
                all = all.joinedWith(wider);
            }
        }
        return all;
    }

    private static Box boxOf(int lonE7, int latE7) {
        return new Box(lonE7, latE7, lonE7, latE7);
    }
}
