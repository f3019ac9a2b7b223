package io.starling.cluster.manager.roles;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.manager.members.Contact;
import io.starling.cluster.manager.members.Links;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Shard;
import java.util.List;

/**
 * On two machines, each shard has a copy that is alone on one of them, and that every commit needs. While it cannot take
 * part, it is excused like the copy of a silent node, and the other two commit.
 */
final class Excuses {
    /** As long as a node may be silent. */
    private static final long STALLED_NANOS = MILLISECONDS.toNanos(600);

    private final Configuration configuration;
    private final Roll roll;

    Excuses(Configuration configuration, Roll roll) {
        this.configuration = configuration;
        this.roll = roll;
    }

    /** The node whose copy is to be excused, or an empty name. */
    String of(int number, Shard shard, Links links) {
        List<NodeRecord> copies = configuration.membersAmong(Configuration.wholeCopies(shard)).stream()
                .filter(node -> !shard.getLeavingList().contains(Configuration.name(node)))
                .toList();
        if (Spread.count(copies, NodeRecord::getMachine) != 2) {
            return "";
        }
        for (NodeRecord lone : copies) {
            List<NodeRecord> others = copies.stream()
                    .filter(node -> !node.getMachine().equals(lone.getMachine()))
                    .toList();
            if (others.size() == copies.size() - 1
                    && (isUnable(lone, number) || lacksGateway(lone, links))
                    && others.stream().filter(node -> !isUnable(node, number)).count() >= 2) {
                return Configuration.name(lone);
            }
        }
        return "";
    }

    /** A copy that is merely late still has every write on its disk, so only one that was excused must be up to date. */
    private boolean isUnable(NodeRecord node, int number) {
        boolean excused = configuration.shards().get(number).getExcused().equals(Configuration.name(node));
        Contact contact = roll.of(node).orElse(null);
        if (node.getHealth() == NodeRecord.Health.SILENT) {
            return true;
        } else if (contact == null) {
            return excused;
        }
        return contact.beat().getLedger().getSyncNanos() > STALLED_NANOS
                || (excused
                        ? !contact.isUpToDate(number)
                        : contact.copy(number).filter(copy -> !copy.getStuck()).isEmpty());
    }

    private boolean lacksGateway(NodeRecord node, Links links) {
        return !links.bad().isEmpty()
                && configuration.gateways().stream()
                        .anyMatch(gateway -> links.bad()
                                .contains(Links.Link.between(Configuration.name(node), Configuration.name(gateway))));
    }
}
