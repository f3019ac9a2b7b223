package io.starling.cluster.queries;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.cluster.wire.Install;
import io.starling.model.geo.Box;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Footprint;
import java.util.Objects;

/**
 * What a gateway keeps of a valid query.
 *
 * @param k how many members a nearest query wants, or 0 for a circle or an area
 * @param limitMeters a nearest query's {@code maxMeters}, or infinity
 * @param kind equal for nearest queries that would need the same reach at the same place
 */
record Search(ByteString encoded, int k, double limitMeters, int lonE7, int latE7, int kind) {
    static Search of(Query query) {
        if (!query.hasNearest()) {
            return new Search(query.toByteString(), 0, 0, 0, 0, 0);
        }
        Nearest nearest = query.getNearest();
        Filter filter = query.getFilter();
        double limit = nearest.hasMaxMeters() ? nearest.getMaxMeters() : Double.POSITIVE_INFINITY;
        return new Search(
                query.toByteString(),
                nearest.getK(),
                limit,
                Degrees.toE7(nearest.getLon()),
                Degrees.toE7(nearest.getLat()),
                Objects.hash(filter.getAllList(), filter.getAnyList(), filter.getNoneList(), nearest.getK(), limit));
    }

    boolean nearest() {
        return k > 0;
    }

    /** Made anew each time: keeping one for every standing query would cost more than the rare second use. */
    Footprint footprint() {
        try {
            return Footprint.of(Query.parseFrom(encoded));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("A query that this gateway encoded does not parse", e);
        }
    }

    /** How far a nearest result must be known to be complete, given its size and its farthest member. */
    double neededMeters(int count, double lastMeters) {
        return count >= k ? lastMeters : limitMeters;
    }

    /** The only part of a query has no reach, so that even a result that fails tells how far to look next. */
    Install install(long part, Route route, boolean onlyPart, double reachMeters, boolean moves, Install.Kind kind) {
        return Install.newBuilder()
                .setPart(part)
                .setRegion(route.region)
                .setQuery(encoded)
                .setReachMeters(onlyPart ? Double.POSITIVE_INFINITY : reachMeters)
                .setMoves(moves)
                .setKind(kind)
                .build();
    }

    /** Whether the footprint, at that reach, touches no place outside the box. */
    static boolean within(Box box, Footprint footprint, double reachMeters) {
        Box all = Box.GLOBE;
        return (box.west() == all.west()
                        || !footprint.touches(
                                new Box(all.west(), all.south(), box.west() - 1, all.north()), reachMeters))
                && (box.east() == all.east()
                        || !footprint.touches(
                                new Box(box.east() + 1, all.south(), all.east(), all.north()), reachMeters))
                && (box.south() == all.south()
                        || !footprint.touches(
                                new Box(box.west(), all.south(), box.east(), box.south() - 1), reachMeters))
                && (box.north() == all.north()
                        || !footprint.touches(
                                new Box(box.west(), box.north() + 1, box.east(), all.north()), reachMeters));
    }
}
