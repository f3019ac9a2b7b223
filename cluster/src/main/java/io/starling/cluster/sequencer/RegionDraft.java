package io.starling.cluster.sequencer;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Boxes;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.RegionRecord;
import io.starling.model.geo.Box;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The region map as it will be once the changes under way are done, and the means to start more of them. */
final class RegionDraft {
    /** In a cluster this large, gateways, voters and ledger nodes own no regions if a third of the nodes are left. */
    static final int MEMBERS_TO_SPECIALIZE = 32;

    /** The hosts that may take regions. */
    final List<Host> hosts = new ArrayList<>();

    /** The serving regions that nothing is replacing. */
    final List<RegionRecord> standing = new ArrayList<>();

    private final ClusterState state;
    private final RegionLoads loads;
    private final Reconfiguration.Builder change;
    private final Map<Address, Host> byAddress = new HashMap<>();
    private long lastRegion;
    private int changing;

    RegionDraft(ClusterState state, RegionLoads loads, List<String> voters, Reconfiguration.Builder change) {
        this.state = state;
        this.loads = loads;
        this.change = change;
        lastRegion = state.lastRegion();
        for (NodeRecord node : owners(voters)) {
            var room = new Room(loads.newcomers.allowance(node));
            for (int number = 0; number < node.getHosts(); number++) {
                Host host = new Host(node.getPeer(), number, true, room);
                byAddress.put(new Address(Spread.name(node), number), host);
                hosts.add(host);
            }
        }
        Set<Long> replaced = new HashSet<>();
        state.regions().values().stream()
                .filter(record -> record.getRegion().getPhase() == Region.Phase.BUILDING)
                .forEach(record -> replaced.addAll(record.getReplacesList()));
        List<RegionRecord> future = new ArrayList<>();
        for (RegionRecord record : state.regions().values()) {
            Region region = record.getRegion();
            boolean stands = region.getPhase() == Region.Phase.SERVING && !replaced.contains(region.getId());
            if (stands) {
                standing.add(record);
            } else {
                hostOf(record).changing++;
                changing += region.getPhase() == Region.Phase.BUILDING ? 1 : 0;
            }
            if (stands || region.getPhase() == Region.Phase.BUILDING) {
                future.add(record);
            }
        }
        loads.total(future, hosts.size());
        future.forEach(record -> hostOf(record).add(record, loads, 1));
    }

    /** The regions that are being built. */
    int changing() {
        return changing;
    }

    Host hostOf(RegionRecord record) {
        Region region = record.getRegion();
        return byAddress.computeIfAbsent(
                new Address(region.getOwner().getNode(), region.getHost()),
                address -> new Host(region.getOwner(), region.getHost(), false, new Room(0)));
    }

    /**
     * Starts one region for each part, on the lightest hosts. If they replace others, they take over together.
     *
     * @param costOf the regions whose cost the parts share, which they replace if {@code replacing}
     */
    void start(List<Part> parts, List<RegionRecord> costOf, boolean replacing) {
        Set<Host> taken = new HashSet<>();
        double whole = parts.stream().mapToDouble(Part::fraction).sum();
        for (RegionRecord old : costOf) {
            hostOf(old).add(old, loads, -1);
            hostOf(old).changing++;
        }
        long group = lastRegion + 1;
        for (Part part : parts) {
            Host host = part.host != null ? part.host : lightest(taken, replacing);
            taken.add(host);
            RegionRecord.Builder record = RegionRecord.newBuilder()
                    .setPath(part.path)
                    .setGroup(replacing ? group : lastRegion + 1)
                    .setRegion(Region.newBuilder()
                            .setId(++lastRegion)
                            .setBounds(Boxes.toWire(part.box))
                            .setOwner(host.owner)
                            .setHost(host.number));
            if (replacing) {
                costOf.forEach(old -> record.addReplaces(old.getRegion().getId()));
            }
            loads.estimate(lastRegion, costOf, part.fraction / whole);
            host.add(record.build(), loads, 1);
            host.changing++;
            changing++;
            change.addRegions(record).setLastRegion(lastRegion);
        }
    }

    private Host lightest(Set<Host> taken, boolean replacing) {
        // A host that is loading other regions counts as heavier, so that a lost node's work is rebuilt in parallel.
        // Holes go strictly in turn, since a new leader takes a host that it has not heard yet for empty.
        double loadingShare = 0.2 / hosts.size();
        return Collections.min(
                hosts,
                Comparator.<Host, Boolean>comparing(Host::isFull)
                        .thenComparing(taken::contains)
                        .thenComparingInt(host -> replacing ? 0 : host.changing)
                        .thenComparingDouble(host -> host.peopled == 0 && host.changing == 0
                                ? -1
                                : host.share + loadingShare * host.changing));
    }

    private List<NodeRecord> owners(List<String> voters) {
        List<NodeRecord> able = state.members().values().stream()
                .filter(node -> node.getHosts() > 0)
                .toList();
        List<NodeRecord> fit =
                able.stream().filter(node -> !state.isResting(node)).toList();
        if (fit.size() < MEMBERS_TO_SPECIALIZE) {
            return fit.isEmpty() ? able : fit;
        }
        Set<String> occupied = state.centralNodes(voters);
        List<NodeRecord> free = fit.stream()
                .filter(node -> !occupied.contains(Spread.name(node)))
                .toList();
        return 3 * free.size() >= fit.size() ? free : fit;
    }

    /**
     * A region to be, on the given host or else on the lightest.
     *
     * @param fraction its cost, in proportion to that of the parts that start with it
     */
    record Part(
            String path, Box box, double fraction, @Nullable Host host) {
        static Part like(RegionRecord record, @Nullable Host host) {
            return new Part(record.getPath(), Boxes.of(record.getRegion().getBounds()), 1, host);
        }
    }

    /** What the hosts of one node may have between them. */
    private static final class Room {
        final int allowance;
        int regions;

        Room(int allowance) {
            this.allowance = allowance;
        }
    }

    /** One thread that owns regions. */
    static final class Host {
        final Peer owner;
        final int number;

        /** Whether it should own any. */
        final boolean fit;

        double share;

        /** Its regions that hold objects. */
        int peopled;

        /** Its regions that are building, being replaced or retiring. */
        int changing;

        private final Room room;

        private Host(Peer owner, int number, boolean fit, Room room) {
            this.room = room;
            this.owner = owner;
            this.number = number;
            this.fit = fit;
        }

        /** Whether its node is a newcomer that has enough for now. */
        boolean isFull() {
            return room.allowance <= room.regions;
        }

        private void add(RegionRecord record, RegionLoads loads, int sign) {
            room.regions += sign;
            share += sign * loads.share(record);
            peopled += loads.of(record).objects > 0 ? sign : 0;
        }
    }
}
