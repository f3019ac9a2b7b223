package io.starling.cluster.manager.members;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.starling.cluster.shards.Shards;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * Finds the nodes that keep restarting while commits need them for a second machine. They are never silent for long
 * enough to be removed.
 */
public final class CrashLoops {
    private final Configuration configuration;
    private final Roll roll;
    private final Lives lives;
    private final ToIntFunction<List<NodeRecord>> room;

    /** @param room how many copies some members could keep between them */
    public CrashLoops(Configuration configuration, Roll roll, Lives lives, ToIntFunction<List<NodeRecord>> room) {
        this.configuration = configuration;
        this.roll = roll;
        this.lives = lives;
        this.room = room;
    }

    void survey(long nowNanos) {
        lives.survey(roll.answering(nowNanos), nowNanos);
    }

    /** Whether the node loops, and the steady ones can commit on another machine but not on two. */
    boolean keepsOut(NodeRecord node, long nowNanos) {
        if (!node.getMayKeepCopies() || isSteady(node, nowNanos)) {
            return false;
        }
        List<NodeRecord> steady = configuration.members().stream()
                .filter(member -> isSteady(member, nowNanos))
                .toList();
        Map<String, Long> keepersByMachine = steady.stream()
                .filter(member -> member.getMayKeepCopies() && !isOn(member, node.getMachine()))
                .collect(groupingBy(NodeRecord::getMachine, counting()));
        return 2 * steady.size() > configuration.members().size()
                && keepersByMachine.keySet().stream()
                        .anyMatch(machine -> keepersByMachine.get(machine) >= 2 && !canPair(machine, steady));
    }

    /** Whether those of these nodes that are on other machines can keep a copy of every shard. */
    private boolean canPair(String machine, List<NodeRecord> nodes) {
        return room.applyAsInt(
                        nodes.stream().filter(node -> !isOn(node, machine)).toList())
                >= Shards.COUNT;
    }

    /** A member that has yet to prove itself counts once it has read its disk and has run for a while. */
    private boolean isSteady(NodeRecord node, long nowNanos) {
        String name = Configuration.name(node);
        return !lives.isUnproven(name, nowNanos)
                || (!lives.hasJustStarted(name, nowNanos)
                        && roll.of(node)
                                .filter(contact -> contact.beat().hasLedger())
                                .isPresent());
    }

    private static boolean isOn(NodeRecord node, String machine) {
        return node.getMachine().equals(machine);
    }
}
