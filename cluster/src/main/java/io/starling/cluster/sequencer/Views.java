package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.consensus.Consensus;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.Lead;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.RegionRecord;
import io.starling.cluster.wire.Relay;
import io.starling.cluster.wire.SequencerMessage;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.ShardRecord;
import io.starling.cluster.wire.View;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends each member the cuts that it needs, and its view whenever the part of the state that it needs has changed. */
final class Views {
    private static final long RESEND_NANOS = MILLISECONDS.toNanos(150);

    /** A new leader cannot tell who has which view. Nearly all have theirs, so it sends them at leisure. */
    private static final int INHERITED_PER_CUT = 16;

    private final Env env;
    private final ClusterState state;
    private final Roster roster;
    private final Consensus consensus;
    private final Map<String, Addressee> addressees = new HashMap<>();
    private final long firstVersion;

    /** The gateways and ledger nodes, which get every cut. */
    private final List<Addressee> centrals = new ArrayList<>();

    /** The other members, while they may lack their views. */
    private final List<Addressee> unconfirmed = new ArrayList<>();

    /** While copies move, hosts hear of them only with a new primary. In a large cluster each telling holds up a cut. */
    private List<Shard> shardsForHosts = List.of();

    private Set<String> keepersForHosts = Set.of();
    private long resendNanos;

    Views(Env env, ClusterState state, Roster roster, Consensus consensus) {
        this.env = env;
        this.state = state;
        this.roster = roster;
        this.consensus = consensus;
        firstVersion = state.version();
    }

    static List<Peer> gateways(ClusterState state) {
        return state.members().values().stream()
                .filter(Gateways::serves)
                .map(NodeRecord::getPeer)
                .toList();
    }

    /** Tells the nodes that have not been heard from lately where to send their heartbeats. */
    void announce(Collection<String> nodes) {
        nodes.stream()
                .filter(node -> roster.heardFrom(node)
                        .filter(heard -> env.nanos() - heard.heardNanos < roster.timeoutNanos())
                        .isEmpty())
                .forEach(node -> send(node, lead(addressees.get(node))));
    }

    void greet(String node) {
        Addressee addressee = addressees.get(node);
        if (addressee == null
                || env.nanos() - addressee.greetedNanos > roster.greetNanos() + roster.timeoutNanos() / 10) {
            send(node, lead(addressee));
            if (addressee != null) {
                addressee.greetedNanos = env.nanos();
            }
        }
    }

    /** Works out the members' views anew. */
    void onReconfigured() {
        addressees.keySet().retainAll(state.members().keySet());
        List<Shard> shards = state.shards().stream().map(ShardRecord::getShard).toList();
        Set<String> ledgerNodes = state.keepers();
        if (!roster.patience().isLarge() || !state.hasSpareCopies() || !hasSameEpochs(shards)) {
            shardsForHosts = shards;
            keepersForHosts = ledgerNodes;
        }
        List<Region> regions =
                state.regions().values().stream().map(RegionRecord::getRegion).toList();
        Map<String, List<Region>> regionsByOwner = regions.stream()
                .collect(Collectors.groupingBy(region -> region.getOwner().getNode()));
        List<NodeRecord> gateways = gateways(state).stream()
                .map(gateway -> state.members().get(gateway.getNode()))
                .toList();
        Patience patience = roster.patience();
        resendNanos = patience.periods() * RESEND_NANOS;
        centrals.clear();
        unconfirmed.clear();
        Relays relays = new Relays(state, consensus.voters(), patience);
        String standby = standbyNotice(gateways);
        state.members().forEach((name, member) -> {
            boolean gateway = Gateways.serves(member);
            boolean central = gateway || ledgerNodes.contains(name);
            Content content = new Content(
                    member.getPeer(),
                    central || keepersForHosts.contains(name) ? shards : shardsForHosts,
                    gateway ? regions : regionsByOwner.getOrDefault(name, List.of()),
                    gateways,
                    central ? relays.all() : relays.of(member),
                    state.outage(),
                    member.getDuty() == NodeRecord.Duty.STANDBY ? standby : "",
                    member.getDrain() != NodeRecord.Drain.NONE,
                    patience.extraPeriods());
            Addressee addressee = addressees.get(name);
            if (addressee == null || !addressee.content.equals(content)) {
                addressee = new Addressee(content, state.version(), env.nanos());
                addressees.put(name, addressee);
            }
            addressee.keepsCopies = ledgerNodes.contains(name);
            addressee.relay = relays.isRelay(member);
            (central ? centrals : unconfirmed).add(addressee);
        });
    }

    /**
     * Follows each entry that this leader has committed.
     *
     * @param floor the snapshot before this one
     * @param asked by gateway, when it sent the newest heartbeat that had arrived before the entry was proposed
     */
    void publish(Cut cut, long settled, long floor, Map<Peer, Long> asked) {
        long now = env.nanos();
        Cut.Builder withShards = cut.toBuilder();
        state.shards().forEach(shard -> withShards.addShards(shard.getCut()));
        Cut ledgerCut = withShards.build();
        for (Addressee addressee : centrals) {
            Lead.Builder lead = leadFor(addressee, isViewDue(addressee, now), now);
            Cut own = addressee.keepsCopies ? ledgerCut : cut;
            Long askedNanos = asked.get(addressee.content.peer);
            if (askedNanos != null) {
                lead.setSettled(settled).setCut(own.toBuilder().setFloor(floor).setAskedNanos(askedNanos));
            } else if (addressee.keepsCopies) {
                lead.setCut(own);
            }
            send(addressee.content.peer.getNode(), lead);
        }
        unconfirmed.removeIf(this::hasView);
        int inherited = 0;
        for (Addressee addressee : unconfirmed) {
            if (isViewDue(addressee, now) && (addressee.version > firstVersion || inherited++ < INHERITED_PER_CUT)) {
                send(addressee.content.peer.getNode(), leadFor(addressee, true, now));
            }
        }
    }

    private boolean hasSameEpochs(List<Shard> shards) {
        return shardsForHosts.size() == shards.size()
                && IntStream.range(0, shards.size())
                        .allMatch(shard -> shards.get(shard).getEpoch()
                                == shardsForHosts.get(shard).getEpoch());
    }

    private boolean hasView(Addressee addressee) {
        Presence presence = roster.of(addressee.content.peer.getNode());
        return presence != null && presence.view >= addressee.version;
    }

    private boolean isViewDue(Addressee addressee, long nowNanos) {
        return (!addressee.sent || nowNanos - addressee.sentNanos > resendNanos)
                && roster.of(addressee.content.peer.getNode()) != null
                && !hasView(addressee);
    }

    private Lead.Builder leadFor(Addressee addressee, boolean withView, long nowNanos) {
        Lead.Builder lead = lead(addressee)
                .setIncarnation(addressee.content.peer.getIncarnation())
                .setNeedsView(addressee.version);
        if (withView) {
            lead.setView(addressee.content.view(addressee.version));
            addressee.sent = true;
            addressee.sentNanos = nowNanos;
        }
        addressee.greetedNanos = nowNanos;
        return lead;
    }

    private static String standbyNotice(List<NodeRecord> gateways) {
        return gateways.stream()
                .filter(node -> node.getDuty() == NodeRecord.Duty.LISTED)
                .map(NodeRecord::getApi)
                .collect(Collectors.joining(", ", "This node is not a gateway for now. Use one of these: ", "."));
    }

    private Lead.Builder lead(@Nullable Addressee addressee) {
        Patience patience = roster.patience();
        boolean relay = addressee != null && addressee.relay;
        return Lead.newBuilder()
                .setCluster(state.cluster())
                .setNumber(state.number())
                .setSentNanos(env.nanos())
                .setHeartbeatNanos(relay ? patience.relayHeartbeatNanos() : patience.heartbeatNanos())
                .addAllVoters(consensus.voters());
    }

    private void send(String node, Lead.Builder lead) {
        Sequencer.sendToAgent(env, node, SequencerMessage.newBuilder().setLead(lead));
    }

    private record Content(
            Peer peer,
            List<Shard> shards,
            List<Region> regions,
            List<NodeRecord> gateways,
            List<Relay> relays,
            String outage,
            String standby,
            boolean draining,
            int extraPeriods) {
        View view(long version) {
            return View.newBuilder()
                    .setVersion(version)
                    .addAllShards(shards)
                    .addAllRegions(regions)
                    .addAllGateways(gateways.stream().map(NodeRecord::getPeer).toList())
                    .addAllAdmissions(
                            gateways.stream().map(NodeRecord::getAdmission).toList())
                    .addAllRelays(relays)
                    .setOutage(outage)
                    .setStandby(standby)
                    .setDraining(draining)
                    .setExtraPeriods(extraPeriods)
                    .build();
        }
    }

    private static final class Addressee {
        final Content content;

        /** The version at which the content last changed. */
        final long version;

        boolean keepsCopies;
        boolean relay;
        boolean sent;
        long sentNanos;
        long greetedNanos;

        Addressee(Content content, long version, long nowNanos) {
            this.content = content;
            this.version = version;
            greetedNanos = nowNanos;
        }
    }
}
