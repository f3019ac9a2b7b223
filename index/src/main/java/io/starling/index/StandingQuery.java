package io.starling.index;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Query;
import io.starling.model.geo.Projection;
import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** What all shapes of query have in common: a centre, a filter, a look-ahead time and a place in the cells' lists. */
abstract sealed class StandingQuery permits NearestQuery, AreaQuery {
    static final double UNLISTED = -1;

    private static final byte[][] NO_IDS = {};
    private static final Tag[] NO_TAGS = {};
    private static final long[] NO_WORDS = {0};

    int handle;
    long tag;
    int lonE7;
    int latE7;
    double cosLat;
    double aheadSeconds;

    @SuppressWarnings("NullAway.Init") // Set by start, which takes the place of a constructor for pooled queries.
    LabelFilter filter;

    /** Whether the first change, which is a reset, has been sent. */
    boolean announced;

    /** Whether its last turn left its first result incomplete. */
    boolean unfinished;

    /** It waits to be asked for the next piece of its first result. */
    boolean paused;

    double recentNanos;
    private long chargedAt;

    /** Few of the objects that have its filter's rarest tag match, so it is better listed under the whole filter. */
    boolean picky;

    /** The radius and the tags under which it is listed. */
    double listedMeters = UNLISTED;

    Tag[] anchors = NO_TAGS;

    /** The array that its turn reads, if there is one, for fetching it ahead without a call that is hard to predict. */
    long[] turnWords = NO_WORDS;

    private byte[][] excludedIds = NO_IDS;

    final void start(Query query, LabelFilter labelFilter, int centreLonE7, int centreLatE7) {
        lonE7 = centreLonE7;
        latE7 = centreLatE7;
        cosLat = Trig.cos(centreLatE7);
        aheadSeconds = query.getAheadSeconds();
        filter = labelFilter;
        announced = false;
        unfinished = false;
        picky = false;
        recentNanos = 0;
        excludedIds = query.getExcludeCount() == 0
                ? NO_IDS
                : query.getExcludeList().stream()
                        .map(id -> ByteString.copyFromUtf8(id).toByteArray())
                        .sorted(Arrays::compareUnsigned)
                        .toArray(byte[][]::new);
    }

    /** Applies the changes, does any searching that is due, and reports if the result has changed. */
    abstract void settle(IntArrayList changes, Workbench bench);

    abstract long bytes();

    /** Adds to a sum of costs that fades within about a second. */
    final void charge(long nanos, long snapshot) {
        recentNanos = recentNanos / (1 + (double) (snapshot - chargedAt) / 1e6) + (double) nanos;
        chargedAt = snapshot;
    }

    /** Whether the first result is complete. */
    abstract boolean isGathered();

    /** No object farther than this from the centre matters. */
    abstract double coverMeters();

    /** An object that moves within this flat distance of the centre changes nothing. Negative if any move may. */
    abstract double coreMeters();

    /** Its cost beside that of an object. */
    abstract double weight();

    final boolean isListed() {
        return listedMeters != UNLISTED;
    }

    final boolean accepts(int labels, Fleet fleet) {
        return labels != Labels.ABSENT && fleet.labels.matches(labels, filter);
    }

    /** Returns the distance to where the object counts as being. */
    final double meters(long place, long motion, Projection projection) {
        if (aheadSeconds == 0 || motion == Motion.NONE) {
            return Sphere.meters(lonE7, latE7, cosLat, Packed.lon(place), Packed.lat(place));
        }
        Motion.project(place, motion, aheadSeconds, projection);
        return Sphere.meters(lonE7, latE7, cosLat, projection.lonE7(), projection.latE7());
    }

    final boolean excludes(int slot, Ids ids) {
        int low = 0;
        int high = excludedIds.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            int order = ids.compare(slot, excludedIds[middle], 0, excludedIds[middle].length);
            if (order == 0) {
                return true;
            }
            low = order > 0 ? middle + 1 : low;
            high = order > 0 ? high : middle;
        }
        return false;
    }
}
