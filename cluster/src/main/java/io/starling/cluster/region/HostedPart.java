package io.starling.cluster.region;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.v1.Query;
import io.starling.cluster.wire.Install;
import io.starling.index.RegionIndex;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Polygons;
import org.jspecify.annotations.Nullable;

/** One slot of a gateway's table at a host: the query that runs in it, and the one that waits to replace that. */
final class HostedPart {
    /** The id of its newest install. */
    long id;

    int bytes;

    @Nullable
    Install waiting;

    /** Where it runs, if it does. */
    @Nullable
    HostedRegion region;

    private int handle;
    private long lineage;

    /** Whether the index can turn the running query into this one. */
    boolean canMoveTo(Install install) {
        return region != null && region.id == install.getRegion() && lineage != 0 && lineage == install.getLineage();
    }

    void start(Install install, HostedRegion in, long tag) {
        if (canMoveTo(install)) {
            in.index.move(handle, install.getLonE7(), install.getLatE7(), install.getReachMeters(), tag);
        } else {
            handle = watch(install, in.index, tag);
            region = in;
            lineage = install.getLineage();
        }
        in.onNewWork();
    }

    void pull() {
        if (region != null && waiting == null) {
            region.index.gatherMore(handle);
            region.onNewWork();
        }
    }

    void stop() {
        if (region != null) {
            region.index.unwatch(handle);
            region = null;
        }
    }

    private static int watch(Install install, RegionIndex index, long tag) {
        Query.Builder query = parse(install);
        if (query.hasNearest()) {
            query.getNearestBuilder()
                    .setLon(Degrees.fromE7(install.getLonE7()))
                    .setLat(Degrees.fromE7(install.getLatE7()));
            return index.watch(query.build(), install.getReachMeters(), true, tag);
        }
        int handle = install.getPolygons().isEmpty()
                ? index.watch(query.build(), Double.POSITIVE_INFINITY, install.getMoves(), tag)
                : index.watch(query.build(), Polygons.fromBytes(install.getPolygons()), install.getMoves(), tag);
        if (query.getCount()) {
            index.countOnly(handle);
        }
        if (install.getSince() != 0) {
            index.startFrom(handle, install.getSince());
        }
        return handle;
    }

    private static Query.Builder parse(Install install) {
        try {
            return Query.newBuilder().mergeFrom(install.getQuery());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("A gateway sent a broken query for region " + install.getRegion(), e);
        }
    }
}
