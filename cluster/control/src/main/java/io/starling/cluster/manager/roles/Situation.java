package io.starling.cluster.manager.roles;

import io.starling.cluster.wire.NodeRecord;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * What a round of choosing roles knows beside the configuration.
 *
 * @param calm whether a role may move merely because another node suits it better. While nodes come and go under load,
 *     the best choice of the moment is soon undone, and each move costs.
 */
public record Situation(String leader, List<String> voters, boolean calm, long nowNanos) {
    /** Those of a role's holders that keep it while they are fit. */
    Collection<String> kept(Collection<String> holders) {
        return calm ? List.of() : holders;
    }

    /** A voter that gets other duties gives up its vote, and a leader its lead, so they come last. */
    Comparator<NodeRecord> votersLast() {
        return Spread.among(List.of(leader)).thenComparing(Spread.among(voters)).reversed();
    }
}
