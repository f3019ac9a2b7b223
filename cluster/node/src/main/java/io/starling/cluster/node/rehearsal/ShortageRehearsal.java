package io.starling.cluster.node.rehearsal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.bounds.Boxes;
import io.starling.cluster.cuts.Snapshots;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Meters;
import io.starling.cluster.feed.FeedPublisher;
import io.starling.cluster.queries.QueryActors;
import io.starling.cluster.queries.mirrors.MirrorLimits;
import io.starling.cluster.region.RegionHost;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.spaces.Accounts;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.View;
import io.starling.model.SpacePrefix;
import io.starling.model.geo.Box;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Lets a tag run out and come back a few times, before a gateway and three hosts of its own. The JVM leaves out of its
 * optimized code whatever it has never seen run, and throws that code away when it first does. In a real shortage that
 * would slow the hottest loops just when they are needed. See journal 1221.
 */
public final class ShortageRehearsal {
    private static final long ROUND_NANOS = MILLISECONDS.toNanos(10);
    private static final long STALL_NANOS = MILLISECONDS.toNanos(400);
    private static final int CALM_REPORTS = 40;
    private static final int CALM_ASKS = 6;

    /** So small that a mirror's first result comes in pieces. */
    private static final long HOST_HEAP_BYTES = 32 << 20;

    private static final long GATEWAY_HEAP_BYTES = 256 << 20;

    /** The mirror of a district opens early, and none of the globe does. */
    private static final MirrorLimits LIMITS = new MirrorLimits(Integer.MAX_VALUE, 0, 2 << 20, 24);

    private static final List<String> HOSTS = List.of("host-0", "host-1", "host-2");
    private static final Address GATEWAY = new Address("gateway", Address.QUERIES);
    private static final Address LEDGER = new Address("ledger", Address.LEDGER);

    /**
     * @param rounds in which each step comes over all objects. With one, regions put queries off.
     * @param firstShare of the objects in the district that keep the tag after the first step
     * @param stalls whether a host then falls behind
     */
    private record Shortage(int rounds, double firstShare, boolean stalls) {}

    private static final double LEAST_SHARE = 0.004;
    private static final List<Shortage> SHORTAGES =
            List.of(new Shortage(8, 0.2, false), new Shortage(1, 0.2, true), new Shortage(1, 0.02, true));

    private record Feeder(FeedPublisher publisher) implements Actor {
        @Override
        public void onMessage(Address from, Envelope message) {
            if (message.hasFeed()) {
                publisher.onMessage(from, message.getFeed());
            }
        }
    }

    private final Theatre theatre;
    private final Env leader;
    private final Extras extras;
    private final Askers askers;
    private long snapshot = Theatre.FIRST_MICROS;

    private ShortageRehearsal(Meters meters) {
        var random = new SplittableRandom(0);
        theatre = new Theatre(meters);
        Feeder feeder = theatre.node(LEDGER.node()).spawn(LEDGER.slot(), env -> new Feeder(new FeedPublisher(env)));
        leader = theatre.envOf(LEDGER);
        extras = new Extras(random, feeder.publisher, snapshot);
        askers = new Askers(
                random, new QueryActors(theatre.node(GATEWAY.node()), 1, GATEWAY_HEAP_BYTES, LIMITS, new Accounts()));
        Envelope view = Envelope.newBuilder().setView(view()).build();
        leader.send(GATEWAY, view);
        for (String host : HOSTS) {
            theatre.node(host).spawn(Address.FIRST_HOST, env -> new RegionHost(env, 2, HOST_HEAP_BYTES));
            leader.send(new Address(host, Address.FIRST_HOST), view);
        }
    }

    /** Takes a few seconds of the caller's thread, and shares nothing with the node. Its actors log as real ones do. */
    public static void run(Meters meters) {
        for (Shortage shortage : SHORTAGES) {
            new ShortageRehearsal(meters).play(shortage);
        }
    }

    private void play(Shortage shortage) {
        playCalm(10, 0, 1); // The regions load.
        playCalm(15, Askers.SEATS / 15, 1);
        playChange(shortage.rounds, shortage.firstShare);
        playCalm(15, CALM_ASKS, shortage.firstShare);
        playChange(shortage.rounds, LEAST_SHARE);
        if (shortage.stalls) {
            theatre.stall(HOSTS.get(0), STALL_NANOS);
        }
        playCalm(shortage.stalls ? 50 : 15, CALM_ASKS, LEAST_SHARE);
        playChange(shortage.rounds, 1);
        askers.setReading(false);
        playCalm(3, CALM_ASKS, 1);
        askers.setReading(true);
        playCalm(15, CALM_ASKS, 1);
        askers.leave();
        playCalm(40, 0, 1);
    }

    private void playCalm(int rounds, int asks, double chance) {
        for (int round = 0; round < rounds; round++) {
            playRound(CALM_REPORTS, asks, chance);
        }
    }

    /** Each object reports once. */
    private void playChange(int rounds, double chance) {
        for (int round = 0; round < rounds; round++) {
            playRound(Extras.COUNT / rounds, CALM_ASKS, chance);
        }
    }

    private void playRound(int reports, int asks, double chance) {
        theatre.runFor(ROUND_NANOS);
        snapshot = Snapshots.next(snapshot, theatre.micros());
        extras.report(reports, 2 * Askers.SPREAD_E7, chance, snapshot);
        askers.ask(asks);
        long now = theatre.nanos();
        Envelope.Builder message = Envelope.newBuilder();
        message.getCutBuilder()
                .setSnapshot(snapshot)
                .setFloor(snapshot)
                .setAskedNanos(now)
                .setCoveredNanos(now)
                .putWatermarkNanos(SpacePrefix.DEFAULT, now)
                .getClearBuilder()
                .setMadeNanos(now)
                .setNanos(now);
        leader.send(GATEWAY, message.build());
    }

    /** Four boxes meet at 0° 0°, each with a spare twin. */
    private static View.Builder view() {
        View.Builder view = View.newBuilder()
                .setVersion(1)
                .addAllShards(Collections.nCopies(
                        Shards.COUNT,
                        Shard.newBuilder().addReplicas(LEDGER.node()).build()))
                .addGateways(peer(GATEWAY.node()));
        for (int number = 0; number < 4; number++) {
            Box half = number < 2 ? Boxes.below(Box.GLOBE, true, 0) : Boxes.from(Box.GLOBE, true, 0);
            Box box = number % 2 == 0 ? Boxes.below(half, false, 0) : Boxes.from(half, false, 0);
            for (int twin = 0; twin < 2; twin++) {
                view.addRegions(Region.newBuilder()
                        .setId(1L + view.getRegionsCount())
                        .setOwner(peer(HOSTS.get((number + twin) % HOSTS.size())))
                        .setPhase(Region.Phase.SERVING)
                        .setShare(1 - twin)
                        .setBounds(Boxes.toWire(box)));
            }
        }
        return view;
    }

    private static Peer.Builder peer(String node) {
        return Peer.newBuilder().setNode(node).setIncarnation(Theatre.INCARNATION);
    }
}
