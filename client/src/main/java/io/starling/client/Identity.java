package io.starling.client;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Settles which cluster a client is for, by what its given addresses say. Another cluster may run at a lost node's
 * address. At the start they must agree. Later a cluster is taken for the successor once most of them lead to it.
 */
final class Identity {
    /** No node is of this cluster, so a call that names it has no effect. */
    private static final String UNSETTLED = "unsettled";

    /** How long the first answer waits for the other addresses, which may be down. */
    private static final long GRACE_NANOS = 500 * Loop.MILLI;

    private final List<String> given;
    private final Set<String> asked = new HashSet<>();

    /** By given address, the cluster that it named when it was last asked. */
    private final Map<String, String> named = new HashMap<>();

    private @Nullable String settled;
    private long firstAnswerNanos;

    Identity(List<String> given) {
        this.given = given;
    }

    /** Takes null if the address named no cluster. */
    void onReply(String address, @Nullable String cluster, long now) {
        asked.add(address);
        firstAnswerNanos = named.isEmpty() ? now : firstAnswerNanos;
        named.compute(address, (same, before) -> cluster);
        if (settled != null
                && cluster != null
                && 2 * named.values().stream().filter(cluster::equals).count() > given.size()) {
            settled = cluster;
        }
        tick(now);
    }

    void tick(long now) {
        if (settled == null
                && Set.copyOf(named.values()).size() == 1
                && (allHaveReplied() || now - firstAnswerNanos >= GRACE_NANOS)) {
            settled = named.values().iterator().next();
        }
    }

    boolean isOurs(String cluster) {
        return cluster.equals(settled);
    }

    /** Whether a little more waiting would tell nothing new. */
    boolean isSurveyed() {
        return settled != null || given.size() == 1 || allHaveReplied();
    }

    boolean namesCluster() {
        return !meant().equals(UNSETTLED);
    }

    /** The cluster that calls should name, or empty for any. */
    String meant() {
        return settled != null ? settled : given.size() == 1 ? "" : UNSETTLED;
    }

    /** Why no cluster can be chosen, or null. */
    @Nullable
    String conflict() {
        return settled == null && Set.copyOf(named.values()).size() > 1
                ? "The servers are of different clusters: " + new TreeMap<>(named) + ". Give only those of one"
                : null;
    }

    private boolean allHaveReplied() {
        return asked.size() == given.size();
    }
}
