package io.starling.cluster.manager;

import io.starling.cluster.manager.members.Contact;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Shard;
import java.util.List;
import java.util.Optional;

/** Puts into words which disks are full, and whether writes wait for them. */
final class FullDisks {
    private final Configuration configuration;
    private final Roll roll;
    private final List<String> nodes;

    FullDisks(Configuration configuration, Roll roll, long nowNanos) {
        this.configuration = configuration;
        this.roll = roll;
        nodes = roll.answering(nowNanos).stream()
                .filter(Contact::hasFullDisk)
                .map(contact -> Configuration.name(contact.node()))
                .toList();
    }

    List<String> problems() {
        return nodes.stream()
                .map(node -> "The disk of " + node + " is nearly full, so it stores no new writes. Enlarge it.")
                .toList();
    }

    /** What a write that fails is told, if these disks keep some shard from committing. */
    Optional<String> refusal() {
        if (nodes.isEmpty() || configuration.shards().stream().noneMatch(this::waits)) {
            return Optional.empty();
        }
        return Optional.of(
                (nodes.size() == 1 ? "Writes wait for room on the disk of " : "Writes wait for room on the disks of ")
                        + Problems.some(nodes) + ".");
    }

    private boolean waits(Shard shard) {
        List<NodeRecord> storing = configuration.committers(shard).stream()
                .filter(node -> node.getHealth() != NodeRecord.Health.SILENT
                        && roll.of(node).filter(Contact::waitsForDisk).isEmpty())
                .toList();
        return shard.getReplicasList().stream().anyMatch(nodes::contains)
                && !configuration.places().apart(shard).holdsForTwoOf(storing);
    }
}
