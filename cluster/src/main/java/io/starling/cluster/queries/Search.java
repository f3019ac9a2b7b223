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
import io.starling.model.geo.Sphere;
import java.util.Objects;

/** What a gateway keeps of a valid query. A standing query's is overwritten when it moves, like its {@link Plan}. */
final class Search {
    private static final int SPARE_BYTES = 16;

    private byte[] encoded = new byte[0];
    private int encodedBytes;
    private int k;
    private double limitMeters;
    private double aheadSeconds;
    private int lonE7;
    private int latE7;
    private int kind;

    private Search() {}

    static Search of(Query query) {
        Search search = new Search();
        search.encoded = query.toByteArray();
        search.encodedBytes = search.encoded.length;
        if (query.hasNearest()) {
            Nearest nearest = query.getNearest();
            Filter filter = query.getFilter();
            search.k = nearest.getK();
            search.limitMeters = nearest.hasMaxMeters() ? nearest.getMaxMeters() : Double.POSITIVE_INFINITY;
            search.aheadSeconds = query.getAheadSeconds();
            search.lonE7 = Degrees.toE7(nearest.getLon());
            search.latE7 = Degrees.toE7(nearest.getLat());
            search.kind = Objects.hash(
                    filter.getAllList(), filter.getAnyList(), filter.getNoneList(), search.k, search.limitMeters);
        }
        return search;
    }

    Search copy() {
        Search copy = new Search();
        copy.become(this);
        return copy;
    }

    void become(Search other) {
        if (encoded.length < other.encodedBytes || encoded.length > other.encodedBytes + SPARE_BYTES) {
            encoded = new byte[other.encodedBytes];
        }
        System.arraycopy(other.encoded, 0, encoded, 0, other.encodedBytes);
        encodedBytes = other.encodedBytes;
        k = other.k;
        limitMeters = other.limitMeters;
        aheadSeconds = other.aheadSeconds;
        lonE7 = other.lonE7;
        latE7 = other.latE7;
        kind = other.kind;
    }

    /** A copy, which a message may carry. */
    ByteString encoded() {
        return ByteString.copyFrom(encoded, 0, encodedBytes);
    }

    int encodedBytes() {
        return encodedBytes;
    }

    /** How many members a nearest query wants, or 0 for a circle or an area. */
    int k() {
        return k;
    }

    /** A nearest query's {@code maxMeters}, or infinity. */
    double limitMeters() {
        return limitMeters;
    }

    int lonE7() {
        return lonE7;
    }

    int latE7() {
        return latE7;
    }

    /** Equal for nearest queries that would need the same reach at the same place. */
    int kind() {
        return kind;
    }

    boolean looksAhead() {
        return aheadSeconds > 0;
    }

    boolean nearest() {
        return k > 0;
    }

    /** Made anew each time: keeping one for every standing query would cost more than the rare second use. */
    Footprint footprint() {
        if (nearest()) {
            return new Footprint.Disc(lonE7, latE7, limitMeters, Sphere.TOP_SPEED * aheadSeconds, true);
        }
        try {
            return Footprint.of(Query.parser().parseFrom(encoded, 0, encodedBytes));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("A query that this gateway encoded does not parse", e);
        }
    }

    /** How far a nearest result must be known to be complete, given its size and its farthest member. */
    double neededMeters(int count, double lastMeters) {
        return count >= k ? lastMeters : limitMeters;
    }

    /** The only part of a query has no reach, so that even a result that fails tells how far to look next. */
    static Install.Builder install(ByteString query, long part, Route route, boolean onlyPart, double reachMeters) {
        return Install.newBuilder()
                .setPart(part)
                .setRegion(route.region)
                .setQuery(query)
                .setReachMeters(onlyPart ? Double.POSITIVE_INFINITY : reachMeters);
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
