package io.starling.cluster.manager.roles;

import io.starling.cluster.manager.members.Contact;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.CopyReport;
import io.starling.cluster.wire.NodeRecord;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Says what each copy can stand in for. Moves, drains, stops and the status all ask here.
 *
 * <p>A copy is <i>up to date</i> if its table is, <i>complete</i> if it also has every event that any of the shard's keepers
 * may have, and <i>sound</i> if it awaits no comparison either. A silent node's copy is none of these, but it may hold
 * anything. So only a complete copy elsewhere, or an operator's word, makes it needless.
 */
public final class Soundness {
    private final Configuration configuration;
    private final Roll roll;

    public Soundness(Configuration configuration, Roll roll) {
        this.configuration = configuration;
        this.roll = roll;
    }

    public List<NodeRecord> sound(int shard) {
        return keepers(shard)
                .filter(node -> isSound(node, shard)
                        && roll.of(node).filter(Contact::hasFullDisk).isEmpty())
                .toList();
    }

    /** How many of this node's shards have no complete copy on another disk. */
    public long shardsThatNeed(String node) {
        return IntStream.range(0, Shards.COUNT)
                .filter(shard ->
                        configuration.shards().get(shard).getReplicasList().contains(node)
                                && keepers(shard)
                                        .noneMatch(other ->
                                                !Configuration.name(other).equals(node)
                                                        && isComplete(other, shard)
                                                        && syncs(other)))
                .count();
    }

    /** Names the absent nodes that may have what no member has. An outage names them itself. */
    public List<String> problems() {
        return configuration.keepers().stream()
                .filter(node -> configuration.outage().isEmpty()
                        && configuration.member(node) == null
                        && shardsThatNeed(node) > 0)
                .map(node ->
                        "%1$s is absent, and may have the only copy of some fence events of %2$d shards. Start it with its folder. If that is lost, run `starling drain --disk-lost %1$s`."
                                .formatted(node, shardsThatNeed(node)))
                .toList();
    }

    List<NodeRecord> upToDate(int shard) {
        return keepers(shard).filter(node -> isUpToDate(node, shard)).toList();
    }

    /** Clones must be confirmed first, unless those that leave have nothing to compare them with. */
    boolean canReplace(List<NodeRecord> wanted, List<String> leaving, int shard) {
        boolean comparable = leaving.stream().anyMatch(node -> canCompare(node, shard));
        return wanted.stream().allMatch(node -> comparable ? isSound(node, shard) : hasAllOf(leaving, node, shard));
    }

    /** Whether the node's copy takes steps, and so has digests. */
    boolean canCompare(String node, int shard) {
        NodeRecord member = configuration.member(node);
        return member != null && reports(member, shard, copy -> !copy.getStuck());
    }

    /** Whether the member has whatever those nodes may have. */
    boolean hasAllOf(List<String> leaving, NodeRecord node, int shard) {
        return leaving.stream().allMatch(configuration.places()::hasLostDisk)
                ? isUpToDate(node, shard)
                : isComplete(node, shard);
    }

    boolean isUpToDate(NodeRecord node, int shard) {
        return answering(node).filter(contact -> contact.isUpToDate(shard)).isPresent();
    }

    private boolean isComplete(NodeRecord node, int shard) {
        return isUpToDate(node, shard) && reports(node, shard, copy -> !copy.getLacksEvents());
    }

    private boolean isSound(NodeRecord node, int shard) {
        boolean comparable = configuration.shards().get(shard).getReplicasCount() > 1;
        return isComplete(node, shard) && reports(node, shard, copy -> !(comparable && copy.getUnconfirmed()));
    }

    /** While a disk is stalled, its copies go on in memory alone. */
    boolean syncs(NodeRecord node) {
        return roll.of(node).filter(Contact::hasStalledDisk).isEmpty();
    }

    private boolean reports(NodeRecord node, int shard, Predicate<CopyReport> test) {
        return answering(node)
                .flatMap(contact -> contact.copy(shard))
                .filter(test)
                .isPresent();
    }

    private Optional<Contact> answering(NodeRecord node) {
        return node.getHealth() == NodeRecord.Health.SILENT ? Optional.empty() : roll.of(node);
    }

    private Stream<NodeRecord> keepers(int shard) {
        return configuration.membersAmong(configuration.shards().get(shard).getReplicasList()).stream();
    }
}
