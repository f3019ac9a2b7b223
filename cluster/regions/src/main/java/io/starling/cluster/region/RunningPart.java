package io.starling.cluster.region;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.v1.Query;
import io.starling.cluster.parts.Install;
import io.starling.index.RegionIndex;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Polygons;
import io.starling.roads.RoadMap;
import org.jspecify.annotations.Nullable;

/** A part's query in one region's index. The host only leaves orders for it, which the region's thread carries out. */
final class RunningPart {
    private static final long NO_SUBSCRIBER = -1;

    final HostedRegion region;

    private int handle;
    /** In place of the handle, for a part that follows the region's tags. */
    private long tagSubscriber = NO_SUBSCRIBER;

    /** @param bytes the array that the install was read from. Neither may change afterwards. */
    RunningPart(HostedRegion region, Install install, byte[] bytes, @Nullable RoadMap map, long tag) {
        this.region = region;
        region.orderWork(index -> {
            if (install.tags) {
                tagSubscriber = tag;
                index.tagWatches.add(tag);
            } else {
                handle = watch(install, bytes, map, index, tag);
            }
        });
    }

    void move(Install install, long tag) {
        region.orderWork(index -> index.move(handle, install.lonE7, install.latE7, install.reachMeters, tag));
    }

    void pull() {
        region.orderWork(index -> index.gatherMore(handle));
    }

    void stop() {
        region.order(index -> {
            if (tagSubscriber == NO_SUBSCRIBER) {
                index.unwatch(handle);
            } else {
                index.tagWatches.remove(tagSubscriber);
            }
        });
    }

    private static int watch(Install install, byte[] bytes, @Nullable RoadMap map, RegionIndex index, long tag) {
        Query.Builder query = parse(install, bytes);
        if (query.hasNearest()) {
            query.getNearestBuilder().setLon(Degrees.fromE7(install.lonE7)).setLat(Degrees.fromE7(install.latE7));
            int handle = map == null
                    ? index.watch(query.build(), install.reachMeters, true, tag)
                    : index.watch(query.build(), map, install.reachMeters, tag);
            if (query.getNearest().hasWithin()) {
                index.confine(handle, Polygons.fromBytes(install.polygons(bytes)));
            }
            return handle;
        }
        int handle = install.polygons(bytes).isEmpty()
                ? index.watch(query.build(), Double.POSITIVE_INFINITY, install.moves, tag)
                : index.watch(query.build(), Polygons.fromBytes(install.polygons(bytes)), install.moves, tag);
        if (query.getCount()) {
            index.countOnly(handle);
        }
        if (install.since != 0) {
            index.startFrom(handle, install.since);
        }
        return handle;
    }

    private static Query.Builder parse(Install install, byte[] bytes) {
        try {
            return Query.newBuilder().mergeFrom(install.query(bytes));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("A gateway sent a broken query for region " + install.region, e);
        }
    }
}
