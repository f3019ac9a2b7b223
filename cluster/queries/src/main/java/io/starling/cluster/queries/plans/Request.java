package io.starling.cluster.queries.plans;

/**
 * A valid query as a caller has put it: what it searches for and, if it is a nearest one, from where.
 *
 * @param lastMeters unless 0, how far the caller says that the last member of its result has just been
 */
public record Request(Search search, int lonE7, int latE7, float lastMeters) {
    Request(Search search, int lonE7, int latE7) {
        this(search, lonE7, latE7, 0);
    }

    /** Ignores what is no distance. */
    public Request withLastMeters(float meters) {
        return meters > 0 && Float.isFinite(meters) ? new Request(search, lonE7, latE7, meters) : this;
    }
}
