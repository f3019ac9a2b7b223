package io.starling.cluster.region;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.v1.Query;
import io.starling.cluster.parts.Install;
import io.starling.index.RegionIndex;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Polygons;
import org.jspecify.annotations.Nullable;

/** One slot of a gateway's table at a host: the query that runs in it, and the one that waits to replace that. */
final class HostedPart {
    private static final long NO_SUBSCRIBER = -1;
    private static final int NO_MAP = -1;

    /** The id of its newest install. */
    long id;

    int bytes;

    /** How many members a nearest query wants, or else 0. */
    int k;

    /** The most that its first result can take, if that is much and has not come yet. */
    long awaitedBytes;

    /** Whether its changes name the members that stay. */
    boolean moves;
    /** That install has not started yet. */
    boolean waiting;

    /** Where it runs, if it does. */
    @Nullable
    HostedRegion region;

    private int handle;
    /** In place of the handle, for a part that follows the region's tags. */
    private long tagSubscriber = NO_SUBSCRIBER;

    /**
     * Returns false if it is by road, and the node lacks its map.
     *
     * @param bytes the array that the install was read from
     */
    boolean start(Install install, byte[] bytes, HostedRegion in, long tag) {
        if (install.tags) {
            k = 0;
            tagSubscriber = tag;
            in.index.tagWatches.add(tag);
            region = in;
        } else if (region == null) {
            handle = watch(install, bytes, in, tag);
            if (handle == NO_MAP) {
                return false;
            }
            region = in;
        } else {
            in.index.move(handle, install.lonE7, install.latE7, install.reachMeters, tag);
        }
        in.onNewWork();
        return true;
    }

    void pull() {
        if (region != null && !waiting) {
            region.index.gatherMore(handle);
            region.onNewWork();
        }
    }

    void stop() {
        if (region != null && tagSubscriber != NO_SUBSCRIBER) {
            region.index.tagWatches.remove(tagSubscriber);
        } else if (region != null) {
            region.index.unwatch(handle);
        }
        tagSubscriber = NO_SUBSCRIBER;
        region = null;
    }

    private int watch(Install install, byte[] bytes, HostedRegion in, long tag) {
        RegionIndex index = in.index;
        Query.Builder query = parse(install, bytes);
        k = query.getNearest().getK();
        if (query.hasNearest()) {
            query.getNearestBuilder().setLon(Degrees.fromE7(install.lonE7)).setLat(Degrees.fromE7(install.latE7));
            if (query.getNearest().hasRoad()) {
                return in.maps
                        .find(query.getNearest().getRoad().getMap())
                        .map(map -> index.watch(query.build(), map, install.reachMeters, tag))
                        .orElse(NO_MAP);
            }
            return index.watch(query.build(), install.reachMeters, true, tag);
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
