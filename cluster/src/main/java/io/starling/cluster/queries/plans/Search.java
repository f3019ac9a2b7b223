package io.starling.cluster.queries.plans;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Query;
import io.starling.model.geo.Footprint;
import io.starling.model.geo.Polygons;
import org.jspecify.annotations.Nullable;

/** What a gateway keeps of a valid query. It never changes. Equal nearest searches have the same result. */
public final class Search {
    /** A longer area is prepared only here, and each region gets its piece. */
    private static final int MOST_WHOLE_AREA_BYTES = 4096;

    // What it takes in memory at the gateway, and for each part at both ends.
    private static final long SEARCH_BYTES = 500;
    private static final int PART_BYTES = 350;
    private static final int MEMBER_BYTES = 100;
    private static final int CANDIDATE_BYTES = 24;

    /** A host holds a query parsed, and an area with an index of its edges. */
    private static final int PART_BYTES_PER_ENCODED_BYTE = 3;

    /** For each followed id, at the gateway and at the ledger. */
    private static final int FOLLOWED_BYTES = 900;

    private static final Footprint NOWHERE = new Footprint.Disc(0, 0, 0, 0, false);

    /** The query as hosts get it: without its place if it is a nearest one, and without {@link #largeArea}. */
    final ByteString encoded;

    final Footprint footprint;
    final @Nullable Polygons largeArea;
    final double aheadSeconds;
    final boolean moves;
    final boolean counts;

    /** The whole query, if it is one by id. That has no plan, and its footprint means nothing. */
    final @Nullable Query byIds;

    /** How many members a nearest query wants, or 0 for a circle or an area. */
    final int k;

    private Search(Query query, boolean moves) {
        this.moves = moves || query.hasNearest();
        counts = query.getCount();
        byIds = query.hasIds() ? query : null;
        footprint = query.hasIds() ? NOWHERE : Footprint.of(query);
        aheadSeconds = query.getAheadSeconds();
        k = query.getNearest().getK();
        boolean large = query.getWithin().getSerializedSize() > MOST_WHOLE_AREA_BYTES;
        largeArea = large ? ((Footprint.Area) footprint).polygons() : null;
        Query.Builder sent = query.toBuilder();
        if (query.hasNearest()) {
            sent.getNearestBuilder().clearLon().clearLat();
        } else if (large) {
            sent.clearWithin();
        }
        encoded = sent.build().toByteString();
    }

    /** It prepares polygons, which takes milliseconds if they are large, so it is called on the caller's thread. */
    public static Search of(Query query, boolean moves) {
        return new Search(query, moves);
    }

    public boolean isNearest() {
        return k > 0;
    }

    public boolean counts() {
        return counts;
    }

    /** The work that starting it brings, in watches of an ordinary size. */
    public int weight() {
        return 1 + k / 16 + (int) (heapBytes() / 4096);
    }

    /** What it takes at the gateway before it has parts. */
    public long heapBytes() {
        return SEARCH_BYTES
                + encoded.size()
                + (byIds == null ? 0 : (long) FOLLOWED_BYTES * byIds.getIds().getValuesCount())
                + (footprint instanceof Footprint.Area area ? area.polygons().bytes() : 0);
    }

    /** What a nearest query's members take at the gateway, if it comes to have several parts. */
    int memberBytes() {
        return MEMBER_BYTES * k;
    }

    /** What one part takes, apart from its piece of a large area. Looking ahead needs twice the candidates. */
    int partBytes() {
        return PART_BYTES
                + PART_BYTES_PER_ENCODED_BYTE * encoded.size()
                + CANDIDATE_BYTES * k * (aheadSeconds > 0 ? 2 : 1);
    }

    /** A nearest query's place and its {@code maxMeters}, which may be infinite. */
    Footprint.Disc disc() {
        return (Footprint.Disc) footprint;
    }

    /** Whether both are nearest queries that differ in their place at most. */
    boolean isOfSameKind(Search other) {
        return isNearest() && encoded.equals(other.encoded);
    }

    @Override
    public boolean equals(@Nullable Object object) {
        return this == object
                || (object instanceof Search other && isOfSameKind(other) && footprint.equals(other.footprint));
    }

    @Override
    public int hashCode() {
        return encoded.hashCode() + (isNearest() ? disc().lonE7() * 1_000_003 + disc().latE7() : 0);
    }
}
