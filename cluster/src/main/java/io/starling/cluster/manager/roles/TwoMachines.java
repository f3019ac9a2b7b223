package io.starling.cluster.manager.roles;

import io.starling.cluster.manager.members.Contact;
import io.starling.cluster.manager.members.Links;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.CopyReport;
import io.starling.cluster.wire.Detour;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Shard;
import java.util.ArrayList;
import java.util.List;

/** On two machines, each shard has a copy that is alone on one, and that every commit needs. Finds what holds it up. */
final class TwoMachines {
    private final Configuration configuration;
    private final Roll roll;

    TwoMachines(Configuration configuration, Roll roll) {
        this.configuration = configuration;
        this.roll = roll;
    }

    /** Whether the node should give its copy to another, since its disk has stalled or is still being read. */
    boolean isStalled(NodeRecord node, Shard shard) {
        return configuration.outage().isEmpty()
                && roll.of(node).filter(Contact::waitsForDisk).isPresent()
                && machinesOf(shard) == 2;
    }

    /**
     * The copies that must start anew, so that waiting for them would protect nothing: those that need an image, and
     * those of lost nodes that nothing on another machine stands in for. Two must be left.
     */
    List<String> leftBehind(int number, Shard shard) {
        List<String> whole = Configuration.wholeCopies(shard);
        List<String> behind = whole.stream()
                .filter(name -> {
                    NodeRecord node = configuration.member(name);
                    return node == null ? machinesOf(shard) == 1 : isStranded(node, number) && machinesOf(shard) == 2;
                })
                .toList();
        return whole.size() - behind.size() >= Spread.LEAST_HOLDERS ? behind : List.of();
    }

    List<Detour> detours(Shard shard, Links links) {
        List<Detour> detours = new ArrayList<>();
        if (!links.bad().isEmpty() && machinesOf(shard) == 2) {
            for (String gateway : Spread.names(configuration.gateways())) {
                Spread.names(configuration.committers(shard)).stream()
                        .filter(keeper -> links.bad().contains(Links.Link.between(gateway, keeper)))
                        .sorted()
                        .forEach(keeper -> detours.add(Detour.newBuilder()
                                .setGateway(gateway)
                                .setKeeper(keeper)
                                .build()));
            }
        }
        return detours;
    }

    private boolean isStranded(NodeRecord node, int number) {
        return roll.of(node)
                .flatMap(contact -> contact.copy(number))
                .filter(CopyReport::getStranded)
                .isPresent();
    }

    private int machinesOf(Shard shard) {
        return Spread.count(configuration.committers(shard), NodeRecord::getMachine);
    }
}
