package io.starling.cluster.sequencer;

import io.starling.cluster.env.Shards;
import io.starling.cluster.wire.CopyReport;
import io.starling.cluster.wire.LedgerReport;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.ShardCut;
import io.starling.cluster.wire.ShardRecord;
import io.starling.cluster.wire.StateEntry;
import java.util.ArrayList;
import java.util.List;

/** Decides, from the copies' reports, how much of each shard's log the next cut commits. */
final class Commits {
    private final ClusterState state;
    private final Roster roster;

    Commits(ClusterState state, Roster roster) {
        this.state = state;
        this.roster = roster;
    }

    /** Whether the node has on disk every committed entry of the shard, and every step that cuts no longer carry. */
    boolean holdsCut(String node, ShardRecord shard) {
        Presence presence = roster.of(node);
        if (presence == null || presence.ledger == null) {
            return false;
        }
        CopyReport copy = presence.copy(shard.getNumber());
        return copy.getEpoch() >= shard.getLengthEpoch()
                && copy.getSynced() >= shard.getCut().getLength()
                && copy.getStepped() >= shard.getCut().getFloor();
    }

    List<String> holders(ShardRecord shard) {
        return shard.getShard().getReplicasList().stream()
                .filter(node -> holdsCut(node, shard))
                .toList();
    }

    /** Whether the report may let some shard's length grow. */
    boolean promises(LedgerReport report) {
        for (CopyReport copy : report.getCopiesList()) {
            if (copy.getSynced() > state.shards().get(copy.getShard()).getCut().getLength()) {
                return true;
            }
        }
        return false;
    }

    /** Adds the advances. A shard that the entry reconfigures stands still, since its change rests on the last cut. */
    void plan(StateEntry.Builder entry) {
        boolean[] reconfigured = new boolean[Shards.COUNT];
        entry.getReconfiguration().getShardsList().forEach(shard -> reconfigured[shard.getNumber()] = true);
        for (ShardRecord shard : state.shards()) {
            if (!reconfigured[shard.getNumber()] && shard.getShard().getEpoch() != 0) {
                plan(shard, entry);
            }
        }
    }

    private void plan(ShardRecord shard, StateEntry.Builder entry) {
        // Backups can get steps from the primary, but the primary has only the cuts.
        Presence primary = roster.of(shard.getShard().getPrimary().getNode());
        long primaryStepped =
                primary == null ? 0 : primary.copy(shard.getNumber()).getStepped();
        long floor =
                Math.min(shard.getCut().getLength(), Math.max(shard.getCut().getFloor(), primaryStepped));
        List<Presence> current = new ArrayList<>(shard.getShard().getReplicasCount());
        for (String node : shard.getShard().getReplicasList()) {
            Presence presence = roster.of(node);
            if (presence != null
                    && holdsCut(node, shard)
                    && presence.copy(shard.getNumber()).getEpoch()
                            == shard.getShard().getEpoch()) {
                current.add(presence);
                floor = Math.min(floor, presence.copy(shard.getNumber()).getStepped());
            }
        }
        long length = durableLength(shard, current);
        ShardCut cut = shard.getCut();
        if (length > cut.getLength() || (length == cut.getLength() && floor > cut.getFloor())) {
            entry.addAdvances(shard.getNumber())
                    .addAdvances(length - cut.getLength())
                    .addAdvances(floor - cut.getFloor());
        }
    }

    /** The most that survives the loss of any one machine, or of any one disk if the shard has only one machine. */
    private long durableLength(ShardRecord shard, List<Presence> copies) {
        long length = -1;
        for (int i = 0; i < copies.size(); i++) {
            Presence one = copies.get(i);
            for (Presence other : copies.subList(0, i)) {
                long onBoth = Math.min(
                        one.copy(shard.getNumber()).getSynced(),
                        other.copy(shard.getNumber()).getSynced());
                if (onBoth > length
                        && (!one.record.getMachine().equals(other.record.getMachine())
                                || keptOnlyOn(one.record.getMachine(), shard))) {
                    length = onBoth;
                }
            }
        }
        if (length == -1 && state.solo()) {
            for (Presence copy : copies) {
                length = Math.max(length, copy.copy(shard.getNumber()).getSynced());
            }
        }
        return length;
    }

    private boolean keptOnlyOn(String machine, ShardRecord shard) {
        for (String node : shard.getShard().getReplicasList()) {
            NodeRecord keeper = state.members().get(node);
            if (keeper != null && !keeper.getMachine().equals(machine)) {
                return false;
            }
        }
        return true;
    }
}
