package io.starling.cluster.port;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;

/** A node's way to the sequencer's leader. */
public interface AdminPort {
    void status(Reply<ClusterStatus> reply);

    /** Starts or ends a drain. The status that comes back does not list an unknown node. */
    void drain(DrainRequest request, Reply<ClusterStatus> reply);
}
