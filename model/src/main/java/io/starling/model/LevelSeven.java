package io.starling.model;

import io.starling.api.v1.Filter;
import io.starling.api.v1.Query;

/** Refuses what a node of release 0.7.0 would pass over. Each check is for a cluster that is still at level 6. */
public final class LevelSeven {
    private LevelSeven() {}

    public static void refuse(Query query) {
        refuse(query.getFilter());
        if (query.getNearest().hasWithin()) {
            throw needed("nearest with within");
        } else if (Centres.isIn(query)) {
            throw needed("a query with of");
        }
    }

    public static void refuse(Filter filter) {
        if (filter.hasMaxAgeSeconds()) {
            throw needed("maxAgeSeconds");
        }
    }

    public static BadInput needed(String what) {
        return new BadInput(what + " needs level 7; run `starling upgrade` once every node has release 0.8.0");
    }
}
