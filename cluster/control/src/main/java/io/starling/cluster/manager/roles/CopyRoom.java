package io.starling.cluster.manager.roles;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingInt;

import io.starling.cluster.manager.members.Contact;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.memory.Forecast;
import io.starling.cluster.memory.NodeMemory;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/** How many copies nodes have memory for, beside their share of the regions. */
public final class CopyRoom {
    /** Copies come whole, so a full cluster cannot fill all nodes alike. */
    private static final double UNEVEN = 1.1;

    /** Shards differ a little in size, and the fleet must still be able to grow. */
    private static final double NEARLY_FULL = 0.95;

    private final Roll roll;
    private final List<NodeRecord> serving;
    private final List<NodeRecord> keepers;
    private final Predicate<NodeRecord> givenUp;
    private final Forecast forecast;
    private final double evenShare;

    /** Takes the members that would have all the work. */
    public CopyRoom(Configuration configuration, Roll roll, List<NodeRecord> serving) {
        this(configuration, roll, serving, LedgerNodes.candidates(serving), node -> false);
    }

    CopyRoom(
            Configuration configuration,
            Roll roll,
            List<NodeRecord> serving,
            List<NodeRecord> keepers,
            Predicate<NodeRecord> givenUp) {
        this.roll = roll;
        this.givenUp = givenUp;
        this.serving = serving;
        this.keepers = keepers;
        forecast = new Forecast(memories(configuration.members()), memories(serving));
        evenShare = forecast.evenShare(memories(keepers), copies() * Shards.COUNT);
    }

    static List<NodeRecord> serving(Configuration configuration) {
        return configuration.members().stream()
                .filter(node -> node.getDrain() != NodeRecord.Drain.FULL)
                .toList();
    }

    /**
     * Whether a keeper with so many copies may take one more. A third copy waits rather than get new ids refused for one
     * node's sake, but not in a cluster that is full throughout. An urgent one needs only to leave the node alive, if
     * every shard can then commit.
     */
    boolean mayTake(NodeRecord node, int copies, boolean urgent) {
        return copies
                < room(
                        node,
                        urgent && canPairAll() ? Double.POSITIVE_INFINITY : Math.max(NEARLY_FULL, UNEVEN * evenShare));
    }

    /** These nodes, but for those that are waited for no longer. */
    List<NodeRecord> reliable(List<NodeRecord> nodes) {
        return nodes.stream().filter(givenUp.negate()).toList();
    }

    private boolean canPairAll() {
        int copies = reliable(keepers).stream()
                .mapToInt(node -> room(node, Double.POSITIVE_INFINITY))
                .sum();
        return copies >= Spread.LEAST_HOLDERS * Shards.COUNT;
    }

    /** Whether the copies can be spread over machines and zones so that no node is nearly full. */
    public boolean suffices() {
        return memories(serving).stream().allMatch(node -> forecast.share(node, 0) <= 1)
                && fits(NodeRecord::getMachine)
                && fits(NodeRecord::getZone);
    }

    /** However large a machine or zone is, it takes only its part of each shard's copies. */
    private boolean fits(Function<NodeRecord, String> domain) {
        Collection<Integer> rooms = keepers.stream()
                .collect(groupingBy(domain, summingInt(node -> room(node, NEARLY_FULL))))
                .values();
        int most = Shards.COUNT * Math.max(1, copies() - rooms.size() + 1);
        return rooms.stream().mapToInt(room -> Math.min(most, room)).sum() >= copies() * Shards.COUNT;
    }

    private int room(NodeRecord node, double share) {
        return roll.of(node)
                .map(contact -> forecast.room(contact.memory(), share))
                .orElse(Shards.COUNT);
    }

    private int copies() {
        return Math.min(Replicas.COPIES, keepers.size());
    }

    private List<NodeMemory> memories(Collection<NodeRecord> nodes) {
        return nodes.stream()
                .flatMap(node -> roll.of(node).stream())
                .map(Contact::memory)
                .toList();
    }
}
