package io.starling.cluster.manager.members;

import static java.util.stream.Collectors.groupingBy;

import io.starling.cluster.shards.Shards;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Finds the nodes that keep restarting while commits need them for a second machine. They are never silent for long
 * enough to be removed.
 */
public final class CrashLoops {
    private final Configuration configuration;
    private final Roll roll;
    private final Lives lives;
    private final Supplier<ToIntFunction<NodeRecord>> room;

    /** The machines on which the steady members can commit, but for which they have no second one. */
    private List<String> unpaired = List.of();

    /** Takes what tells how many copies each member could keep, if commits depended on it. */
    public CrashLoops(Configuration configuration, Roll roll, Lives lives, Supplier<ToIntFunction<NodeRecord>> room) {
        this.configuration = configuration;
        this.roll = roll;
        this.lives = lives;
        this.room = room;
    }

    /** Comes before each round of verdicts. In an outage nobody is kept out, since it may have what the others lack. */
    void survey(long nowNanos) {
        lives.survey(roll.answering(nowNanos), nowNanos);
        for (NodeRecord member : configuration.members()) {
            boolean stops = member.getDrain() == NodeRecord.Drain.BRIEF;
            lives.observe(member.getPeer(), stores(member, nowNanos), stops, nowNanos);
        }
        unpaired = lives.isAnyUnproven(nowNanos) && configuration.outage().isEmpty()
                ? unpaired(configuration.members().stream()
                        .filter(member -> isSteady(member, nowNanos))
                        .toList())
                : List.of();
    }

    boolean keepsOut(NodeRecord node, long nowNanos) {
        return unpaired.stream().anyMatch(machine -> !machine.equals(node.getMachine()))
                && node.getMayKeepCopies()
                && !isSteady(node, nowNanos);
    }

    private List<String> unpaired(List<NodeRecord> steady) {
        // Three machines outlive the loss of one. To go on with one alone would give it every copy and vote.
        if (!canServe(steady) || (machines(steady) < 2 && machines(configuration.members()) > 2)) {
            return List.of();
        }
        ToIntFunction<NodeRecord> copies = room.get();
        int allCopies = steady.stream().mapToInt(copies).sum();
        return steady.stream()
                .filter(NodeRecord::getMayKeepCopies)
                .collect(groupingBy(NodeRecord::getMachine))
                .values()
                .stream()
                .filter(nodes -> nodes.size() >= 2
                        && allCopies - nodes.stream().mapToInt(copies).sum() < Shards.COUNT)
                .map(nodes -> nodes.get(0).getMachine())
                .toList();
    }

    private static long machines(Collection<NodeRecord> nodes) {
        return nodes.stream()
                .filter(node -> node.getMayKeepCopies() && node.getDrain() != NodeRecord.Drain.FULL)
                .map(NodeRecord::getMachine)
                .distinct()
                .count();
    }

    private boolean canServe(List<NodeRecord> nodes) {
        return 2 * nodes.size() > configuration.members().size()
                && nodes.stream().anyMatch(node -> node.getHosts() > 0)
                && nodes.stream().anyMatch(node -> !node.getApi().isEmpty());
    }

    /** Whether a member is waited for no longer. What is put on other nodes in its place may stay there. */
    public boolean isGivenUp(NodeRecord member, long nowNanos) {
        return lives.hasLoopedForLong(Configuration.name(member), nowNanos) && !stores(member, nowNanos);
    }

    /** A member that has yet to prove itself counts while it stores, since nothing then waits for it. */
    private boolean isSteady(NodeRecord node, long nowNanos) {
        return !lives.isUnproven(Configuration.name(node), nowNanos) || stores(node, nowNanos);
    }

    private boolean stores(NodeRecord node, long nowNanos) {
        return roll.silentNanos(Configuration.name(node), nowNanos) < Health.SILENT_NANOS
                && roll.of(node).filter(contact -> !contact.waitsForDisk()).isPresent();
    }
}
