package io.starling.cluster.simulation;

import io.starling.api.v1.Query;
import io.starling.cluster.queries.mirrors.MirrorLimits;
import java.util.List;
import java.util.SplittableRandom;

/** Has many nearest queries want the same few tags, and gives the gateways limits at which their mirrors come and go. */
final class ScarceTags {
    /** From a few objects to over half of them have each, and that changes. */
    private static final List<String> TAGS = List.of("rare", "claimed", "van", "free");

    private static final int WIDENINGS = 2;

    private final SplittableRandom random;
    private final List<String> wanted;

    ScarceTags(long seed) {
        random = new SplittableRandom(seed);
        wanted = random.ints(2, 0, TAGS.size()).mapToObj(TAGS::get).toList();
    }

    /** The smaller sizes hold a few dozen objects, or hardly any. */
    MirrorLimits limits() {
        int pricePerBox = random.nextInt(3);
        long mostBytes = 2048L << List.of(0, 1, 2, 3, 9, 9).get(random.nextInt(6));
        return new MirrorLimits(0, pricePerBox, mostBytes, WIDENINGS);
    }

    Query addTo(Query query) {
        if (!query.hasNearest() || random.nextInt(5) == 0) {
            return query;
        }
        Query.Builder with = query.toBuilder();
        with.getFilterBuilder().addAll(wanted.get(random.nextInt(wanted.size())));
        return with.build();
    }
}
