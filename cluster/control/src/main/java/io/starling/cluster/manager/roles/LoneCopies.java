package io.starling.cluster.manager.roles;

import io.starling.cluster.manager.members.Contact;
import io.starling.cluster.manager.members.Links;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.state.Place;
import io.starling.cluster.wire.Detour;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Shard;
import java.util.ArrayList;
import java.util.List;

/** A shard on two machines, or in two zones of three, has a copy that every commit needs. Finds what holds it up. */
final class LoneCopies {
    private final Configuration configuration;
    private final Roll roll;

    LoneCopies(Configuration configuration, Roll roll) {
        this.configuration = configuration;
        this.roll = roll;
    }

    /** Whether the node should give its copy to another, since its disk has stalled or is still being read. */
    boolean isStalled(NodeRecord node, Shard shard) {
        return configuration.outage().isEmpty()
                && roll.of(node).filter(Contact::waitsForDisk).isPresent()
                && hasLoneCopy(shard);
    }

    List<Detour> detours(Shard shard, Links links) {
        List<Detour> detours = new ArrayList<>();
        if (!links.bad().isEmpty() && hasLoneCopy(shard)) {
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

    private boolean hasLoneCopy(Shard shard) {
        List<NodeRecord> copies = configuration.committers(shard);
        return Place.MACHINE.spanOf(copies) == 2 || (shard.getTwoZones() && Place.ZONE.spanOf(copies) == 2);
    }
}
