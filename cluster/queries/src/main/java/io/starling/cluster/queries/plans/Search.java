package io.starling.cluster.queries.plans;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Query;
import io.starling.cluster.port.Encodings;
import io.starling.cluster.queries.mirrors.MirrorKey;
import io.starling.index.TagWatches;
import io.starling.model.SpacePrefix;
import io.starling.model.geo.Box;
import io.starling.model.geo.Footprint;
import io.starling.model.geo.Polygons;
import io.starling.model.geo.Sphere;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a gateway keeps of a valid query, apart from a nearest one's place. It never changes. */
public final class Search {
    /** A longer area is prepared only here, and each region gets its piece. */
    private static final int MOST_WHOLE_AREA_BYTES = 4096;

    /** A filter is read again for each guest, thousands of times in a turn. */
    private static final int MOST_MIRRORED_FILTER_BYTES = 512;

    // What it takes in memory at the gateway, and for each part at both ends.
    private static final long SEARCH_BYTES = 500;
    private static final int PART_BYTES = 350;
    private static final int MEMBER_BYTES = 100;
    private static final int CANDIDATE_BYTES = 24;

    /** A host holds a query parsed, and an area with an index of its edges. */
    private static final int PART_BYTES_PER_ENCODED_BYTE = 3;

    /** A region keeps each tag of a filter. Those of short filters are mostly shared. */
    private static final int TAG_BYTES = 120;

    private static final int USUAL_TAGS = 8;
    private static final int[][] NO_TAGS = {};
    private static final int[] NO_KEYS = {};

    /** For each followed id, at the gateway and at the ledger. */
    private static final int FOLLOWED_BYTES = 900;

    /** The query as hosts get it, which is without {@link #largeArea}. */
    final ByteString encoded;

    /** The same, or if that is long, what {@link Definitions} needs of it. */
    final ByteString listed;

    /** A nearest query's filter, encoded. */
    final ByteString filter;

    /** For a nearest query: lists of hashes, such that every match has a tag of each list. */
    final int[][] neededTags;

    /** Those of its {@link #keys}, which would take far more memory. */
    final int[] keyHashes;

    /** That of a circle or an area. */
    final @Nullable Footprint footprint;

    final @Nullable Polygons largeArea;

    /** The area to which a nearest query is confined, and the same as hosts get it. */
    final @Nullable Polygons confines;

    final ByteString confinesBytes;

    /** Its filter has {@code maxAgeSeconds}. */
    final boolean heedsAges;

    /** The whole query, if it is one by id. That has no parts. */
    final @Nullable Query byIds;

    public final int space;
    final double aheadSeconds;
    final boolean moves;
    final boolean counts;
    final boolean byRoad;

    /** The road map, as the hosts are told it. */
    final String map;

    /** As {@link Extent#isPlain}. */
    final boolean isPlain;

    /** How many members a nearest query wants, or else 0. */
    final int k;

    /** How far a nearest query's members can be: its {@code maxMeters}, infinite, or 0 if it can have none. */
    final double limitMeters;

    /** What one part takes, apart from its piece of a large area. */
    final int partBytes;

    private final long heapBytes;

    Search(Query query, boolean moves) {
        this.moves = moves;
        space = SpacePrefix.spaceOf(query.getFilter());
        counts = query.getCount();
        heedsAges = query.getFilter().hasMaxAgeSeconds();
        confines =
                query.getNearest().hasWithin() ? Polygons.of(query.getNearest().getWithin()) : null;
        confinesBytes = confines == null ? ByteString.EMPTY : confines.toBytes();
        byRoad = query.getNearest().hasRoad();
        map = query.getNearest().getRoad().getMap();
        isPlain = Extent.isPlain(query);
        byIds = query.hasIds() ? query : null;
        footprint = query.hasIds() || query.hasNearest() ? null : Footprint.of(query);
        aheadSeconds = query.getAheadSeconds();
        k = query.getNearest().getK();
        filter = query.hasNearest() ? query.getFilter().toByteString() : ByteString.EMPTY;
        neededTags = query.hasNearest() ? neededTags(query.getFilter()) : NO_TAGS;
        boolean mayBeGuest = query.hasNearest() && !byRoad && filter.size() <= MOST_MIRRORED_FILTER_BYTES;
        keyHashes = mayBeGuest ? hashesOf(MirrorKey.candidatesOf(query.getFilter())) : NO_KEYS;
        double maxMeters =
                query.getNearest().hasMaxMeters() ? query.getNearest().getMaxMeters() : Double.POSITIVE_INFINITY;
        limitMeters = canMatch(query.getFilter()) ? maxMeters : 0;
        Polygons polygons = footprint instanceof Footprint.Area area ? area.polygons() : null;
        largeArea = query.getWithin().getSerializedSize() > MOST_WHOLE_AREA_BYTES ? polygons : null;
        Query forHosts =
                largeArea == null ? query : query.toBuilder().clearWithin().build();
        encoded = forHosts.toByteString();
        listed = Definitions.isLong(encoded) ? Definitions.shorten(forHosts, confines, polygons) : encoded;
        // Looking ahead needs twice the candidates.
        partBytes = PART_BYTES
                + PART_BYTES_PER_ENCODED_BYTE * encoded.size()
                + TAG_BYTES * Math.max(0, tagsOf(query.getFilter()) - USUAL_TAGS)
                + CANDIDATE_BYTES * k * (aheadSeconds > 0 ? 2 : 1);
        heapBytes = SEARCH_BYTES
                + encoded.size()
                + (Definitions.isLong(encoded) ? listed.size() : 0)
                + filter.size()
                + 2L * confinesBytes.size()
                + (long) FOLLOWED_BYTES * query.getIds().getValuesCount()
                + (polygons == null ? 0 : polygons.bytes());
    }

    /** The search for one match of a nearest query's {@link #filter}, however far. */
    static Search ofAnyMatch(ByteString filter) {
        try {
            Query.Builder query = Query.newBuilder().setFilter(Filter.parseFrom(filter));
            query.getNearestBuilder().setK(1);
            return new Search(query.build(), true);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("A gateway cannot read a filter that it has encoded", e);
        }
    }

    public boolean isNearest() {
        return k > 0;
    }

    public boolean counts() {
        return counts;
    }

    /** The work that starting it brings, in watches of an ordinary size. */
    public int weight() {
        return 1 + k / 16 + (int) (heapBytes / 4096);
    }

    /** What it takes at the gateway before it has parts. */
    public long heapBytes() {
        return heapBytes;
    }

    /** What a nearest query's members take at the gateway, if it comes to have several parts. */
    int memberBytes() {
        return MEMBER_BYTES * k;
    }

    /** How far from where it was reported an object may count as being. */
    double travelMeters() {
        return Sphere.TOP_SPEED * aheadSeconds;
    }

    /** The test of which boxes a query with this search needs. Only a nearest one has a place and a reach. */
    Predicate<Box> boxesNeeded(int lonE7, int latE7, double reachMeters) {
        Footprint shape = footprint;
        if (shape != null) {
            return box -> shape.touches(box, 0);
        }
        var near = new Surroundings(lonE7, latE7, Math.min(limitMeters, reachMeters) + travelMeters());
        Polygons area = confines;
        // Every plan has a part at its centre, and so at least one.
        return area == null ? near : near.and(box -> box.contains(lonE7, latE7) || area.touches(box, aheadSeconds));
    }

    /** The keys of the mirrors that can answer a nearest query. */
    List<MirrorKey> keys() {
        return MirrorKey.candidatesOf(Encodings.parse(Filter.parser(), filter));
    }

    boolean hasKey(MirrorKey key) {
        for (int hash : keyHashes) {
            if (hash == key.hashCode()) {
                return keys().contains(key);
            }
        }
        return false;
    }

    private static int[] hashesOf(List<MirrorKey> keys) {
        int[] hashes = new int[keys.size()];
        Arrays.setAll(hashes, i -> keys.get(i).hashCode());
        return hashes;
    }

    private static int[][] neededTags(Filter filter) {
        int singles = Math.min(USUAL_TAGS, filter.getAllCount());
        int alternatives = filter.getAnyCount() <= USUAL_TAGS ? filter.getAnyCount() : 0;
        int[][] lists = new int[singles + Integer.signum(alternatives)][];
        for (int i = 0; i < singles; i++) {
            lists[i] = new int[] {TagWatches.hash(filter.getAllBytes(i))};
        }
        if (alternatives > 0) {
            lists[singles] = new int[alternatives];
            Arrays.setAll(lists[singles], i -> TagWatches.hash(filter.getAnyBytes(i)));
        }
        return lists;
    }

    private static int tagsOf(Filter filter) {
        return filter.getAllCount() + filter.getAnyCount() + filter.getNoneCount() + 2 * filter.getWhereCount();
    }

    private static boolean canMatch(Filter filter) {
        List<String> none = filter.getNoneList();
        return none.isEmpty()
                || (Collections.disjoint(filter.getAllList(), none)
                        && (filter.getAnyCount() == 0 || !none.containsAll(filter.getAnyList())));
    }

    boolean isSameNearestAs(Search other) {
        return isNearest() && encoded.equals(other.encoded);
    }
}
