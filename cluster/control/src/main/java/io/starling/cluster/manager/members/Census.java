package io.starling.cluster.manager.members;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.Loss;
import io.starling.cluster.wire.NodeRecord;
import java.util.List;

/** Counts the nodes of which a majority is needed. */
public final class Census {
    /** For this long, a majority must also be one of the cluster as it was before a loss. */
    public static final long LOSS_MICROS = MINUTES.toMicros(10);

    private final Configuration configuration;

    public Census(Configuration configuration) {
        this.configuration = configuration;
    }

    /** The size of which the leader needs a majority. */
    public int recentSize(long timeMicros) {
        return sizeWith(counted().size(), timeMicros);
    }

    /** The members that count towards that size. */
    public List<NodeRecord> counted() {
        return configuration.members().stream()
                .filter(member -> !member.getLeaving() && !configuration.hasLeft(member))
                .toList();
    }

    /** The same size, if only so many members counted. The missing nodes count too, unless others have replaced them. */
    public int sizeWith(int counted, long timeMicros) {
        int beforeLosses = recentLosses(timeMicros).stream()
                .mapToInt(Loss::getMembers)
                .max()
                .orElse(0);
        int unreplaced = Math.max(0, beforeLosses - configuration.members().size());
        return counted + Math.min(unreplaced, missing(timeMicros).size());
    }

    /** The nodes that were lost lately without having said that they stop. They may be running beyond a partition. */
    public List<String> missing(long timeMicros) {
        return recentLosses(timeMicros).stream()
                .map(Loss::getNode)
                .filter(node -> node.getDrain() == NodeRecord.Drain.NONE
                        && configuration.member(Configuration.name(node)) == null)
                .map(Configuration::name)
                .toList();
    }

    private List<Loss> recentLosses(long timeMicros) {
        return configuration.losses().stream()
                .filter(loss -> isRecent(loss, timeMicros))
                .toList();
    }

    /** Whether the node vanished, and the cluster is still smaller than it was, however long ago that is. */
    public static boolean isUnreplaced(Loss loss, Configuration configuration) {
        return configuration.member(Configuration.name(loss.getNode())) == null
                && loss.getNode().getDrain() == NodeRecord.Drain.NONE
                && configuration.members().size() < loss.getMembers();
    }

    static boolean isRecent(Loss loss, long timeMicros) {
        return timeMicros - loss.getSnapshot() < LOSS_MICROS;
    }
}
