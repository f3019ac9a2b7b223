package io.starling.client;

import java.lang.System.Logger.Level;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Settles which cluster a client is for, by what its given addresses say. Another cluster may run at a lost node's
 * address. At the start they must agree. Later a cluster is taken for the successor once most of them lead to it.
 * A choice that rests on half of them or fewer is only a guess, and holds only while no other cluster is named.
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
    private boolean confirmed;
    private long firstAnswerNanos;

    Identity(List<String> given) {
        this.given = given;
    }

    /** Takes null if the address named no cluster. */
    void onReply(String address, @Nullable String cluster, long now) {
        asked.add(address);
        firstAnswerNanos = named.isEmpty() ? now : firstAnswerNanos;
        named.compute(address, (same, before) -> cluster);
        if (settled != null && cluster != null && isNamedByMost(cluster)) {
            if (!settled.equals(cluster)) {
                Loop.LOG.log(
                        Level.WARNING, "The servers now lead to the cluster {0}, so {1} is left", cluster, settled);
            }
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
        confirmed |= settled != null && isNamedByMost(settled);
    }

    /** Until then the addresses that have been silent must be asked on. */
    boolean isConfirmed() {
        return confirmed;
    }

    boolean isOurs(String cluster) {
        return cluster.equals(settled) && !isDisputed();
    }

    /** Whether this cluster would displace one that most addresses have named. */
    boolean isRival(@Nullable String cluster) {
        return confirmed && !Objects.equals(cluster, settled);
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
        return settled != null && !isDisputed() ? settled : given.size() == 1 ? "" : UNSETTLED;
    }

    /** Why no cluster can be chosen, or null. */
    @Nullable
    String conflict() {
        return isDisputed() || (settled == null && Set.copyOf(named.values()).size() > 1)
                ? "The servers are of different clusters: " + new TreeMap<>(named) + ". Give only those of one"
                : null;
    }

    private boolean isDisputed() {
        return settled != null && !confirmed && !named.values().stream().allMatch(settled::equals);
    }

    private boolean isNamedByMost(String cluster) {
        return 2 * named.values().stream().filter(cluster::equals).count() > given.size();
    }

    private boolean allHaveReplied() {
        return asked.size() == given.size();
    }
}
