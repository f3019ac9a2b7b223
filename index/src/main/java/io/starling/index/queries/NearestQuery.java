package io.starling.index.queries;

import io.starling.index.labels.LabelFilter;
import io.starling.index.store.Hashes;
import io.starling.model.geo.Place;
import org.jspecify.annotations.Nullable;

/**
 * The state of a standing nearest query. Its words are a {@link Ranking} of candidates: always a prefix of the true
 * ranking that holds every object nearer than the guard, so the first k are the result.
 */
final class NearestQuery extends StandingQuery {
    final int k;

    /** How many candidates a search looks for. Their number then drifts by about its square root. */
    final int wanted;

    final double maxMeters;

    /** The lesser of its own limit and the reach of this part. */
    double limitMeters;

    double guardMeters;

    /** How many members its subscribers have. */
    int members;

    NearestQuery(LabelFilter filter, double aheadSeconds, @Nullable Exclusions exclusions, int k, double maxMeters) {
        super(filter, aheadSeconds, exclusions, Ranking.create(0));
        this.k = k;
        this.maxMeters = maxMeters;
        wanted = k + (int) Math.sqrt(k) + 2;
    }

    void aim(int toLonE7, int toLatE7, double reachMeters) {
        setCentre(toLonE7, toLatE7);
        limitMeters = Math.min(reachMeters, maxMeters);
    }

    /** With this many candidates it draws its guard closer. */
    int mostCandidates() {
        return wanted + wanted / 2 + 2;
    }

    /** Whether every object within the limit is a candidate. */
    boolean seesAll() {
        return guardMeters > limitMeters || guardMeters == Double.POSITIVE_INFINITY;
    }

    boolean hasSameResult(NearestQuery other) {
        return lonE7 == other.lonE7
                && latE7 == other.latE7
                && k == other.k
                && limitMeters == other.limitMeters
                && maxMeters == other.maxMeters // It counts again when one of them moves.
                && aheadSeconds == other.aheadSeconds
                && filter == other.filter
                && exclusions == null
                && other.exclusions == null;
    }

    /** Equal for queries with the same result. */
    int resultHash() {
        long hash = Hashes.mix(Place.of(lonE7, latE7), (long) k << 32 ^ filter.hash);
        hash = Hashes.mix(hash, Double.doubleToRawLongBits(limitMeters));
        return (int) Hashes.mix(hash, Double.doubleToRawLongBits(aheadSeconds));
    }

    @Override
    long touch() {
        return number + lonE7 + (long) guardMeters + members;
    }

    @Override
    public double reachMeters() {
        return Math.min(guardMeters, limitMeters);
    }

    @Override
    public double weight() {
        return 4 + (double) members * subscribers();
    }

    @Override
    public long bytes() {
        return 300L + (long) Long.BYTES * words.length + exclusionBytes();
    }
}
