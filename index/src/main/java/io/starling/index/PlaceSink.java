package io.starling.index;

/** Takes a sample of a region. */
public interface PlaceSink {
    void object(int lonE7, int latE7);

    /**
     * Takes a query that is centred in the region.
     *
     * @param reachMeters how far from its centre an object can matter to it; it may be infinite
     * @param weight its cost beside that of other queries
     */
    void query(int lonE7, int latE7, double reachMeters, double weight);
}
