package io.starling.cluster.region;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.WireFormat;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.cluster.parts.Install;
import io.starling.roads.RoadMap;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One slot of a gateway's table at a host: the query that runs in it, and the one that waits to replace that. */
final class HostedPart {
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

    private @Nullable RunningPart running;

    boolean runsIn(HostedRegion region) {
        return running != null && running.region.equals(region);
    }

    /**
     * Returns false if it is by road, and the node lacks its map.
     *
     * @param bytes the array that the install was read from. Neither may change afterwards.
     */
    boolean start(Install install, byte[] bytes, HostedRegion in, long tag) {
        if (running != null && !install.tags) {
            running.move(install, tag);
            return true;
        }
        stop();
        Nearest shape = install.tags ? Nearest.getDefaultInstance() : shapeOf(install, bytes);
        RoadMap map = shape.hasRoad() ? in.maps.find(shape.getRoad().getMap()).orElse(null) : null;
        if (shape.hasRoad() && map == null) {
            return false;
        }
        k = shape.getK();
        running = new RunningPart(in, install, bytes, map, tag);
        return true;
    }

    void pull() {
        if (running != null && !waiting) {
            running.pull();
        }
    }

    void stop() {
        if (running != null) {
            running.stop();
            running = null;
        }
    }

    /** The rest of the query may be long, and is left to the region's thread. */
    private static Nearest shapeOf(Install install, byte[] bytes) {
        try {
            CodedInputStream in = install.query(bytes).newCodedInput();
            for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
                if (WireFormat.getTagFieldNumber(tag) == Query.NEAREST_FIELD_NUMBER) {
                    return in.readMessage(Nearest.parser(), ExtensionRegistryLite.getEmptyRegistry());
                }
                in.skipField(tag);
            }
            return Nearest.getDefaultInstance();
        } catch (IOException e) {
            throw new IllegalStateException("A gateway sent a broken query for region " + install.region, e);
        }
    }
}
