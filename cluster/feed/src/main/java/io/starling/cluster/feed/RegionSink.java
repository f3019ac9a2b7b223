package io.starling.cluster.feed;

import io.starling.model.ObjectState;
import java.util.function.IntPredicate;

/** Where a feed puts one region's objects. */
public interface RegionSink {
    /** One that comes with an id replaces whatever has its key, which may have been another id's. */
    void put(ObjectState object);

    /** The key need not be held. */
    void remove(int key);

    void removeIf(IntPredicate key);
}
