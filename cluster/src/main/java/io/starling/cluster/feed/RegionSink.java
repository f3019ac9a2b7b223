package io.starling.cluster.feed;

import io.starling.model.ObjectState;

/** Where a feed puts one region's objects. */
public interface RegionSink {
    /** One that comes with an id replaces whatever has its key, which may have been another id's. */
    void put(ObjectState object);

    /** The key need not be held. */
    void remove(int key);

    /** Brackets a run of puts and removes, so that the host can tell what each region costs. */
    void begin();

    void end();

    /** This share of the ledger's slots has been put. */
    default void filled(double share) {}

    /** The region is exact at the snapshot that is about to be announced, and at each later one. */
    void ready();

    /** The region has just had its rows up to the snapshot, which is announced once the other regions have had theirs. */
    void reached(long snapshot);

    /** The region's feed has broken for good, and is closed. */
    void lost();
}
