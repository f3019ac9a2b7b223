package io.starling.cluster.manager;

import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.LedgerReport;
import io.starling.cluster.wire.Reconfiguration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What the manager makes of the ledger nodes' comparisons of their copies. */
final class DifferingCopies {
    private final Configuration configuration;
    private final Map<String, LedgerReport> reports = new TreeMap<>();

    DifferingCopies(Configuration configuration, Roll roll) {
        this.configuration = configuration;
        for (String node : configuration.keepers()) {
            roll.of(node).ifPresent(contact -> reports.put(node, contact.beat().getLedger()));
        }
    }

    void plan(Reconfiguration.Builder change) {
        long latest = reports.values().stream()
                .mapToLong(LedgerReport::getDiscardedAt)
                .max()
                .orElse(0);
        if (latest > configuration.discardedAt()) {
            change.setDiscardedAt(latest);
        }
    }

    /** Every answer rests on all shards, so one that is in dispute stops them all. */
    Optional<String> outage() {
        long disputed =
                reports.values().stream().mapToLong(LedgerReport::getDisputed).reduce(0, (one, other) -> one | other);
        if (disputed == 0) {
            return Optional.empty();
        }
        int shard = Long.numberOfTrailingZeros(disputed);
        return Optional.of("The copies of shard " + shard + " differ, and no majority of them agrees. They are on "
                + String.join(", ", configuration.shards().get(shard).getReplicasList())
                + ". Start any of those that is down. If that does not help, restore a backup into a new cluster.");
    }

    List<String> problems() {
        return reports.entrySet().stream()
                .filter(report -> report.getValue().getDiscarded() != 0)
                .map(report -> "Node " + report.getKey() + " has discarded its copies of "
                        + Long.bitCount(report.getValue().getDiscarded()) + " shards, such as shard "
                        + Long.numberOfTrailingZeros(report.getValue().getDiscarded())
                        + ", which differed from the others. Check its memory and its disk.")
                .toList();
    }
}
