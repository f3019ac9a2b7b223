package io.starling.server.api.guard;

import io.starling.api.CallHeaders;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Keeps a client from using another cluster that has come to run at one of its addresses. */
public final class MeantCluster {
    public static final String HEADER = CallHeaders.CLUSTER.name();
    public static final String ANOTHER = "The node is of another cluster";

    private MeantCluster() {}

    /** Why a node must refuse a call that names this cluster, or empty. Its own is 0 until it has joined one. */
    public static Optional<String> refusal(@Nullable String meant, long own) {
        if (meant == null || meant.equals(name(own))) {
            return Optional.empty();
        }
        return Optional.of(
                own == 0
                        ? "The node has not joined its cluster yet. Try another node."
                        : ANOTHER + " (" + name(own)
                                + ") than this client. If that one has replaced"
                                + " the client's, restart the client with its id.");
    }

    public static String name(long cluster) {
        return Long.toHexString(cluster);
    }
}
