package io.starling.cluster.manager;

import io.starling.cluster.manager.members.Contact;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.placement.Round;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Reconfiguration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Says why the cluster cannot serve although it has a majority. */
final class Outage {
    private static final Logger LOG = LoggerFactory.getLogger(Outage.class);

    private final Configuration configuration;
    private final Roll roll;

    /**
     * A new cluster's empty regions take a moment, so it is ready only with them. Any later hole in the map holds up no
     * write, and only the queries that touch it.
     */
    private boolean isFirstMap;

    Outage(Configuration configuration, Roll roll) {
        this.configuration = configuration;
        this.roll = roll;
        isFirstMap = configuration.regions().isEmpty();
    }

    void review(Reconfiguration.Builder change, Round regions) {
        List<Integer> unserved = IntStream.range(0, Shards.COUNT)
                .filter(shard -> !isServed(shard))
                .boxed()
                .toList();
        boolean out = !configuration.outage().isEmpty();
        isFirstMap &= regions.holes();
        String outage = "";
        var differing = new DifferingCopies(configuration, roll);
        differing.plan(change);
        if (differing.outage().isPresent()) {
            outage = differing.outage().get();
        } else if (!unserved.isEmpty() && isStarting()) {
            outage = (Configuration.STARTING + " " + describeReading(unserved)).strip();
        } else if (!unserved.isEmpty()) {
            outage = describe(unserved);
        } else if (regions.holes() && (hasNoHosts() || (out && isFirstMap))) {
            outage = "The regions are loading.";
        }
        if (!outage.equals(configuration.outage())) {
            LOG.info(outage.isEmpty() ? "The cluster serves" : "The cluster does not serve: {}", outage);
            change.setOutage(outage);
        }
    }

    /** Nodes that read their disks are no cause for worry, so any other cause comes first. */
    private String describe(List<Integer> unserved) {
        List<Integer> lacking = unserved.stream()
                .filter(shard -> keepersOf(shard).stream().noneMatch(this::isReading))
                .toList();
        return lacking.isEmpty() ? describeReading(unserved) : describeLack(lacking);
    }

    /** It is empty if none does. */
    private String describeReading(List<Integer> unserved) {
        List<String> reading = unserved.stream()
                .flatMap(shard -> keepersOf(shard).stream())
                .distinct()
                .filter(this::isReading)
                .sorted()
                .toList();
        return reading.isEmpty()
                ? ""
                : "Nodes are reading their logs. Let them finish: " + Problems.some(reading) + ".";
    }

    private boolean isReading(String node) {
        NodeRecord member = configuration.member(node);
        return (roll.of(node).isEmpty() || member == null || member.getHealth() != NodeRecord.Health.SILENT)
                && roll.heardFrom(node)
                        .filter(contact -> !contact.beat().hasLedger())
                        .isPresent();
    }

    private String describeLack(List<Integer> unserved) {
        Optional<Integer> atRisk =
                unserved.stream().filter(shard -> !hasAllTables(shard)).findFirst();
        int shard = atRisk.orElse(unserved.get(0));
        String advice = atRisk.isPresent()
                ? "one of them must return with its disk. If all are gone for good, see `starling recover`."
                : "all of them run and have their data, but are behind. Check their links and disks, and wait."
                        + " Nothing is lost, unless several of those disks were rolled back.";
        return Configuration.LACKS_SHARDS
                + "%d of the %d shards. Shard %d is kept by %s; %s"
                        .formatted(unserved.size(), Shards.COUNT, shard, String.join(", ", keepersOf(shard)), advice);
    }

    private boolean hasAllTables(int shard) {
        return configuration.membersAmong(keepersOf(shard)).stream()
                        .filter(node -> node.getHealth() != NodeRecord.Health.SILENT)
                        .flatMap(node -> roll.of(node).flatMap(contact -> contact.copy(shard)).stream())
                        .filter(copy -> copy.getStep() > 0)
                        .count()
                == keepersOf(shard).size();
    }

    private List<String> keepersOf(int shard) {
        return configuration.shards().get(shard).getReplicasList();
    }

    /** A copy that is merely behind starts no outage, and ends none. */
    private boolean isServed(int shard) {
        for (NodeRecord node : configuration.membersAmong(keepersOf(shard))) {
            Contact contact = roll.of(node).orElse(null);
            if (contact != null
                    && node.getHealth() != NodeRecord.Health.SILENT
                    && (configuration.outage().isEmpty()
                            ? contact.copy(shard)
                                    .filter(copy -> !copy.getStuck())
                                    .isPresent()
                            : contact.isUpToDate(shard))) {
                return true;
            }
        }
        return false;
    }

    /** Whether every keeper is here, and has yet to take up its copies. */
    private boolean isStarting() {
        return configuration.outage().startsWith(Configuration.STARTING)
                && configuration.keepers().stream()
                        .allMatch(node -> roll.of(node)
                                .filter(contact -> contact.beat().getLedger().getCopiesList().stream()
                                        .noneMatch(copy -> copy.getStuck()))
                                .isPresent());
    }

    private boolean hasNoHosts() {
        return configuration.members().stream().allMatch(node -> node.getHosts() == 0);
    }
}
