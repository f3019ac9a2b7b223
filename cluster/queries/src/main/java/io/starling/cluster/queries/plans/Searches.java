package io.starling.cluster.queries.plans;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.cluster.port.Encodings;
import io.starling.model.geo.Degrees;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * Prepares queries on their callers' threads. Nearest queries that differ only in their place mostly get one search,
 * which therefore stays in the gateway's cache, and a rider who moves leaves no new object behind.
 */
public final class Searches {
    private static final int RECENT = 1 << 13;
    private static final int MOST_KEPT_BYTES = 256;

    /** Threads share it without a lock, which is safe since a search never changes. */
    private final @Nullable Search[] recent = new Search[RECENT];

    Searches() {}

    /** A nearest query or a circle, moved. */
    Request at(Search search, int lonE7, int latE7) {
        if (search.isNearest()) {
            return new Request(search, lonE7, latE7);
        }
        Query.Builder query = Encodings.parse(Query.parser(), search.encoded).toBuilder();
        query.getCircleBuilder().setLon(Degrees.fromE7(lonE7)).setLat(Degrees.fromE7(latE7));
        return of(query.build(), search.moves);
    }

    /** It prepares polygons, which takes milliseconds if they are large. */
    public Request of(Query query, boolean moves) {
        if (!query.hasNearest()) {
            return new Request(new Search(query, moves), 0, 0);
        }
        Nearest nearest = query.getNearest();
        Query placeless = query.toBuilder()
                .setNearest(nearest.toBuilder().clearLon().clearLat())
                .build();
        ByteString encoded = placeless.toByteString();
        int slot = HashCommon.mix(encoded.hashCode()) & (RECENT - 1);
        Search search = recent[slot];
        if (search == null || !search.encoded.equals(encoded)) {
            search = new Search(placeless, true);
            recent[slot] = encoded.size() <= MOST_KEPT_BYTES ? search : null;
        }
        return new Request(search, Degrees.toE7(nearest.getLon()), Degrees.toE7(nearest.getLat()));
    }
}
