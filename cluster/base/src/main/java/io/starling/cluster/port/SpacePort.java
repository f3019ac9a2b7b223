package io.starling.cluster.port;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DeleteSpaceRequest;
import io.starling.api.v1.MapInfo;
import io.starling.api.v1.Space;
import io.starling.api.v1.SpaceList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A gateway's spaces. Any thread may call it. */
public interface SpacePort {
    String NOT_CURRENT = "The node has not heard of its cluster's spaces lately. Try again, or try another node.";

    /** A node goes by what it has heard of the spaces for so long. So a change waits no longer for a silent one. */
    long TRUST_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** The ports that reach this space and no other. Empty if the node knows of none by that name. */
    Optional<Ports> find(String name);

    /** The snapshot that made the space of this name, or 0. */
    default long made(String name) {
        return 0;
    }

    /** The newest snapshot that an attempt's sender can have seen. 0 without a stamp, and 1 if that does not tell the time. */
    default long snapshotAt(Stamp stamp) {
        return 0;
    }

    /** The {@code seen} of a put or delete: its own, or else what its stamp stands for, or else 0. */
    default long seen(long own, Stamp stamp) {
        return own;
    }

    /** Whether it knows of every change to the spaces that has been acknowledged. */
    boolean isCurrent();

    /** Whether it knows of any besides {@code default}. */
    boolean hasOthers();

    void list(Reply<SpaceList> reply);

    /** Makes a valid space, or replaces its limits. It replies once all gateways go by that. */
    void put(Space space, Reply<Space> reply, Consumer<String> onInvalid);

    /** Takes a valid name other than {@code default}, and replies likewise, with whether there was such a space. */
    void delete(DeleteSpaceRequest request, Reply<Boolean> reply);

    /** As {@link WritePort#export}, with all spaces at one snapshot. */
    WritePort.Export exportAll();

    /** The road maps of all spaces, each with its {@code space}. */
    default List<MapInfo> allMaps() {
        return List.of();
    }

    /** What a caller may see of the leader's status. */
    ClusterStatus show(ClusterStatus status, Sight sight);

    /**
     * What a caller asks about.
     *
     * @param space empty for all of them
     * @param cluster whether it also sees the figures that count all spaces together
     */
    record Sight(Optional<String> space, boolean cluster) {}
}
