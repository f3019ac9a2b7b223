package io.starling.cluster.port;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.InitReply;
import io.starling.api.v1.InitRequest;
import io.starling.api.v1.RecoverReply;
import io.starling.api.v1.RecoverRequest;
import io.starling.model.ClusterId;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/** A node's way to the sequencer's leader. */
public interface AdminPort {
    void status(Reply<ClusterStatus> reply);

    /** Starts or ends a drain. The status that comes back does not list an unknown node. */
    void drain(DrainRequest request, Reply<ClusterStatus> reply);

    /** Commits a level. If the status that comes back has a lower one, it says why. */
    default void upgrade(int level, Reply<ClusterStatus> reply) {
        status(reply);
    }

    /** Founds a cluster, unless this node has one or something ties the seeds to one. Throws at a malformed id. */
    default void init(InitRequest request, Reply<InitReply> reply) {
        reply.done(
                InitReply.newBuilder().setClusterId(ClusterId.text(cluster())).build());
    }

    /** Says what a recovery may lose, or carries it out. The node then restarts, and answers a repeat. Throws at a malformed id. */
    default void recover(RecoverRequest request, Reply<RecoverReply> reply) {
        reply.unavailable("This node has no data to recover.");
    }

    /** On a node with an empty folder: what it waits for, and what the operator can do. Any thread may ask. */
    default Optional<String> awaitedInit() {
        return Optional.empty();
    }

    /** On a node that has read its disk, but hears of no cuts: whom it waits for. Any thread may ask. */
    default Optional<String> awaitedMajority() {
        return Optional.empty();
    }

    /** By the node's newest view. Any thread may ask. */
    Duty duty();

    /** The id of the node's cluster, or 0 before its first view. Any thread may ask. */
    default long cluster() {
        return 0;
    }

    /** Whether a leader's last word was that there is no space but {@code default}. Any thread may ask. */
    default boolean hasOnlyDefault() {
        return false;
    }

    /** Has the status list these words after this node's name, until they are replaced by none. Any thread may call. */
    default void complain(String words) {}

    /** The road maps of the space with this number. Any thread may ask. */
    default MapPort maps(int space) {
        throw new UnsupportedOperationException("Only a whole node has maps");
    }

    /** Has the maps of deleted spaces deleted too. Any thread may call. */
    default void followSpaces(IntPredicate isDeleted) {}

    /** What the status gives as this node's {@code process}. */
    default int process() {
        return 0;
    }

    /**
     * What a node is to its clients.
     *
     * @param leaving it is being drained, as before a stop
     * @param gateways while it stands by, the public addresses of those that serve in its place; else empty
     */
    record Duty(boolean leaving, List<String> gateways) {
        public static final Duty SERVING = new Duty(false, List.of());
    }
}
