package io.starling.cluster.queries.plans;

import io.starling.cluster.queries.mirrors.District;
import io.starling.cluster.queries.mirrors.MirrorKey;
import io.starling.cluster.queries.mirrors.MirrorLimits;
import io.starling.model.IndexBytes;
import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds a district in which a tag is running out, from the last standing queries whose members have outgrown their reach.
 * Most of a shortage's widenings come in its last moments, so it goes by the first few, which would not yet pay for a mirror.
 */
final class Widenings {
    record Shortage(MirrorKey key, District district) {}

    private record Widening(Search search, int lonE7, int latE7, double idealMeters, long nanos) {
        double metersFrom(int otherLonE7, int otherLatE7) {
            return Sphere.meters(lonE7, latE7, otherLonE7, otherLatE7);
        }

        double metersFrom(Widening other) {
            return metersFrom(other.lonE7, other.latE7);
        }
    }

    /** Widenings that come more slowly are those of ordinary traffic. */
    private static final long LONGEST_SPAN_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** It looks this often while all that it keeps are replaced. */
    private static final int LOOKS = 4;

    /** At least one in so many must have the key. */
    private static final int MOST_FILTERS = 4;

    /** So many are tried as the middle of the others. */
    private static final int MIDDLES = 8;

    /** A district has at least a third of them, so one of several is found. Its edge is within this many times their spread. */
    private static final int SPREADS = 3;

    /** Its edge lies this many times their usual reach beyond the last of them, since their reaches go on growing. */
    private static final int MARGIN_REACHES = 3;

    /** A circle has about so many matches for each square of the {@linkplain #spacingMeters spacing} in that of its radius. */
    private static final int OBJECTS_PER_SQUARE = 8;

    /** About what a widening costs, in parts. */
    private static final int PARTS_PER_WIDENING = 4;

    private final MirrorLimits limits;
    private final ArrayDeque<Widening> last = new ArrayDeque<>();
    private int sinceLook;

    /** What mirrors of districts have lately cost beyond what they spared. Widenings pay that off before any counts. */
    private double owedParts;

    Widenings(MirrorLimits limits) {
        this.limits = limits;
    }

    /** The plan has its new ideal reach. Returns where a mirror is now worth a try, if anywhere. */
    @Nullable
    Shortage add(Plan plan, long nowNanos) {
        if (owedParts > 0) {
            owedParts -= PARTS_PER_WIDENING;
            return null;
        }
        forgetOld(nowNanos);
        if (last.size() == limits.widenings()) {
            last.remove();
        }
        last.add(new Widening(plan.search, plan.lonE7, plan.latE7, plan.idealMeters, nowNanos));
        if (LOOKS * ++sinceLook < last.size() || last.size() < limits.widenings()) {
            return null;
        }
        sinceLook = 0;
        return shortageOf(plan.search);
    }

    /** Those so far are about to have a mirror. */
    void clear() {
        last.clear();
    }

    void owe(double parts) {
        owedParts = Math.max(0, owedParts) + Math.max(0, parts);
    }

    void fade(double factor, long nowNanos) {
        owedParts *= factor;
        forgetOld(nowNanos);
    }

    private void forgetOld(long nowNanos) {
        while (!last.isEmpty() && nowNanos - last.element().nanos > LONGEST_SPAN_NANOS) {
            last.remove();
        }
    }

    /** It tries only the search's whole filter. A query with a narrower one may come, but cannot tell how many objects pass. */
    private @Nullable Shortage shortageOf(Search search) {
        int hash = wholeKeyHash(search);
        List<Widening> sharing = last.stream()
                .filter(each -> Arrays.stream(each.search.keyHashes).anyMatch(other -> other == hash))
                .toList();
        if (MOST_FILTERS * sharing.size() < last.size()) {
            return null;
        }
        List<Widening> crowd = crowdAmong(sharing);
        List<Widening> alike =
                crowd.stream().filter(each -> wholeKeyHash(each.search) == hash).toList();
        District district = around(crowd);
        if (alike.isEmpty() || district.isGlobe()) {
            return null;
        }
        double squares = Math.pow(district.meters() / quantile(alike, 2, Widenings::spacingMeters), 2);
        return OBJECTS_PER_SQUARE * squares * IndexBytes.OBJECT <= limits.mostBytes()
                ? new Shortage(search.keys().get(search.keyHashes.length - 1), district)
                : null;
    }

    private static int wholeKeyHash(Search search) {
        return search.keyHashes[search.keyHashes.length - 1];
    }

    /** Leaves out those that lie far from the densest of them. */
    private static List<Widening> crowdAmong(List<Widening> all) {
        Widening middle = all.get(0);
        double leastSpread = Double.POSITIVE_INFINITY;
        for (int i = 0; i < all.size(); i += 1 + all.size() / MIDDLES) {
            double spread = quantile(all, SPREADS, all.get(i)::metersFrom);
            if (spread < leastSpread) {
                leastSpread = spread;
                middle = all.get(i);
            }
        }
        double mostMeters = SPREADS * leastSpread;
        Widening from = middle;
        return all.stream().filter(each -> each.metersFrom(from) <= mostMeters).toList();
    }

    /** They lie along the borders of boxes, so their mean would say more of the map than of the district. */
    private static District around(List<Widening> crowd) {
        int firstLonE7 = crowd.get(0).lonE7;
        var lons = crowd.stream()
                .mapToDouble(each -> wrapped((double) each.lonE7 - firstLonE7))
                .summaryStatistics();
        var lats = crowd.stream().mapToDouble(Widening::latE7).summaryStatistics();
        int lonE7 = (int) wrapped(firstLonE7 + (lons.getMin() + lons.getMax()) / 2);
        int latE7 = (int) ((lats.getMin() + lats.getMax()) / 2);
        Widening farthest = crowd.stream()
                .max(Comparator.comparingDouble(each -> each.metersFrom(lonE7, latE7)))
                .orElseThrow();
        double marginMeters =
                quantile(crowd, 2, each -> MARGIN_REACHES * each.idealMeters + each.search.travelMeters());
        return new District(lonE7, latE7, farthest.metersFrom(lonE7, latE7) + marginMeters);
    }

    /** Goes with the distance between its matches, whatever its k. */
    private static double spacingMeters(Widening widening) {
        return widening.idealMeters / Math.sqrt(widening.search.k);
    }

    private static double wrapped(double lonE7) {
        return Math.IEEEremainder(lonE7, 2 * Trig.HALF_TURN_E7);
    }

    /** The value below which lies one in so many. */
    private static double quantile(List<Widening> all, int oneIn, ToDoubleFunction<Widening> value) {
        double[] values = new double[all.size()];
        Arrays.setAll(values, i -> value.applyAsDouble(all.get(i)));
        Arrays.sort(values);
        return values[values.length / oneIn];
    }
}
