package io.starling.cluster.queries;

import static io.starling.cluster.sim.World.millis;

import com.google.protobuf.ByteString;
import io.starling.api.v1.WatchRequest;
import io.starling.cluster.bounds.Boxes;
import io.starling.cluster.cuts.Snapshots;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Envelopes;
import io.starling.cluster.env.ForwardingEnv;
import io.starling.cluster.env.Spawner;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.feed.FeedActor;
import io.starling.cluster.feed.FeedPublisher;
import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.queries.mirrors.MirrorLimits;
import io.starling.cluster.region.RegionHost;
import io.starling.cluster.relay.Forwarder;
import io.starling.cluster.relay.Relayed;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import io.starling.cluster.spaces.Accounts;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.View;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import io.starling.model.geo.Degrees;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Times the query thread of a gateway with an eighth of the full load's queries, among real hosts and relays. Each host has one
 * box of a square grid, and the relays' bundles arrive over half a round. Run by hand, with the boxes along a side, the
 * milliseconds of a round, k, and the milliseconds by which a quarter of the relays are late. With a k above 5, each rider also
 * excludes an id of its own.
 */
final class ManyHostsBenchmark implements Spawner, QueryPort.Subscriber {
    private static final int OBJECTS = 1 << 19;
    private static final int QUERIES = 37_500;
    private static final int MOVED_QUERIES_PER_MILLI = 5;
    private static final int STREAMS = 4;
    private static final int RELAYS = 24;
    private static final int SIDE_E7 = 4_000_000;
    private static final int STEP_E7 = 500;
    private static final Address GATEWAY = new Address("gateway", Address.QUERIES);

    private final World world = new World(1);
    private final SplittableRandom random = new SplittableRandom(1);
    private final int[] objects = random.ints(2L * OBJECTS, 0, SIDE_E7).toArray();
    private final int[] riders = random.ints(2L * QUERIES, 0, SIDE_E7).toArray();
    private final Set<String> loading = new HashSet<>();
    private final int roundMillis;
    private final int k;
    private final int lateMillis;
    private final FeedPublisher publisher;
    private final Env leader;
    private final List<QueryPort.Stream> streams;
    private long snapshot = SimNode.EPOCH_MICROS;
    private int nextKey;
    private long usedNanos;
    private long sentBytes;

    private ManyHostsBenchmark(int across, int roundMillis, int k, int lateMillis) {
        this.k = k;
        this.lateMillis = lateMillis;
        this.roundMillis = roundMillis;
        SimNode ledger = world.node("ledger").boot();
        publisher = Relayed.spawn(ledger, Address.LEDGER, env -> new FeedActor(new FeedPublisher(env)))
                .publisher();
        leader = ledger.env(Address.LEDGER);
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            publisher.opened(shard, new Table(shard), snapshot);
        }
        var gateway = new QueryActors(this, 1, 4L << 30, MirrorLimits.forHeap(4L << 30), new Accounts());
        streams = Stream.generate(() -> gateway.open(this)).limit(STREAMS).toList();
        View common = View.newBuilder()
                .addAllShards(Collections.nCopies(
                        Shards.COUNT, Shard.newBuilder().addReplicas("ledger").build()))
                .addGateways(peerAt(GATEWAY))
                .build();
        View.Builder whole = common.toBuilder();
        for (int relay = 0; relay < RELAYS; relay++) {
            whole.addRelaysBuilder().setRelay(startRelay(relay));
        }
        for (int number = 0; number < across * across; number++) {
            var host = new Address("host-" + number + ":7100", Address.FIRST_HOST);
            Relayed.spawn(world.node(host.node()).boot(), host.slot(), env -> new RegionHost(env, 1, 1 << 30));
            loading.add(host.node());
            world.node(host.node()).spawn(Address.AGENT, env -> (from, message) -> {
                if (message.getReport().getHost().getSnapshot() != 0) {
                    loading.remove(host.node());
                }
            });
            Region region = Region.newBuilder()
                    .setId(1L + number)
                    .setOwner(peerAt(host))
                    .setPhase(Region.Phase.SERVING)
                    .setShare(1)
                    .setBounds(Boxes.toWire(
                            strip(strip(Box.GLOBE, true, number % across, across), false, number / across, across)))
                    .build();
            var group = whole.addRegions(region)
                    .getRelaysBuilder(random.nextInt(RELAYS))
                    .addNodes(host.node());
            tell(host, common.toBuilder().addRegions(region).addRelays(group));
        }
        tell(GATEWAY, whole);
        tell(leader.self(), whole);
    }

    public static void main(String[] args) {
        new ManyHostsBenchmark(
                        Integer.parseInt(args[0]),
                        Integer.parseInt(args[1]),
                        args.length > 2 ? Integer.parseInt(args[2]) : 5,
                        args.length > 3 ? Integer.parseInt(args[3]) : 0)
                .run();
    }

    private void run() {
        while (!loading.isEmpty()) {
            cut();
            world.runFor(millis(roundMillis));
        }
        for (int query = 0; query < QUERIES; query++) {
            move(query);
        }
        double[] cores = new double[10];
        Arrays.setAll(cores, second -> runFor(1000));
        double median = Arrays.stream(cores).skip(cores.length / 2).sorted().toArray()[cores.length / 4];
        System.out.printf("%.3f cores, %.1f MB of frames a second%n", median, sentBytes / 1e6);
    }

    /** Returns the share of a core that the gateway took. */
    private double runFor(int millis) {
        long beganNanos = world.nanos();
        usedNanos = 0;
        sentBytes = 0;
        while (world.nanos() - beganNanos < millis(millis)) {
            for (int i = 0; i < MOVED_QUERIES_PER_MILLI * roundMillis; i++) {
                move(random.nextInt(QUERIES));
            }
            cut();
            world.runFor(millis(roundMillis));
        }
        return (double) usedNanos / (world.nanos() - beganNanos);
    }

    private void move(int query) {
        step(riders, query);
        WatchRequest.Builder request = WatchRequest.newBuilder().setEager(true).setPacked(true);
        var search = request.addOpsBuilder()
                .getWatchBuilder()
                .setName("q" + query)
                .setMoves(true)
                .getQueryBuilder();
        if (k > 5) {
            search.addExclude("rider-" + query);
        }
        search.getNearestBuilder()
                .setLon(Degrees.fromE7(riders[2 * query]))
                .setLat(Degrees.fromE7(riders[2 * query + 1]))
                .setK(k);
        streams.get(query % STREAMS).submit(request.build());
    }

    /** Each object reports once a second, so that results change as often as in the bench. */
    private void cut() {
        snapshot = Snapshots.next(snapshot, SimNode.EPOCH_MICROS + world.nanos() / 1000);
        for (int i = 0; i < OBJECTS * roundMillis / 1000; i++, nextKey = (nextKey + 1) % OBJECTS) {
            publisher.placed(nextKey, false, true, objects[2 * nextKey], objects[2 * nextKey + 1]);
            step(objects, nextKey);
        }
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            publisher.reached(shard, snapshot);
        }
        leader.execute(publisher::flush);
        long now = world.node(GATEWAY.node()).env(GATEWAY.slot()).nanos();
        Envelope.Builder message = Envelope.newBuilder();
        message.getCutBuilder()
                .setSnapshot(snapshot)
                .setFloor(snapshot)
                .setAskedNanos(now)
                .setCoveredNanos(now);
        leader.send(GATEWAY, message.build());
    }

    private void step(int[] places, int number) {
        places[2 * number] += random.nextInt(-STEP_E7, STEP_E7);
        places[2 * number + 1] += random.nextInt(-STEP_E7, STEP_E7);
    }

    private String startRelay(int number) {
        world.node("relay-" + number)
                .boot()
                .spawn(
                        Address.RELAY,
                        env -> new Forwarder(new ForwardingEnv(env) {
                            @Override
                            public void send(Address to, Envelope message, Traffic traffic) {
                                Envelope copy = Envelopes.parse(message.toByteString());
                                long delayNanos = to.equals(GATEWAY)
                                        ? millis(roundMillis) * number / (2 * RELAYS)
                                                + millis(number % 4 == 0 ? lateMillis : 0)
                                        : 0;
                                env.schedule(delayNanos, () -> env.send(to, copy, traffic));
                            }
                        }));
        return "relay-" + number;
    }

    private static Box strip(Box box, boolean byLongitude, int number, int across) {
        Box from = number == 0 ? box : Boxes.from(box, byLongitude, SIDE_E7 / across * number);
        return number + 1 == across ? from : Boxes.below(from, byLongitude, SIDE_E7 / across * (number + 1));
    }

    private void tell(Address to, View.Builder view) {
        leader.send(to, Envelope.newBuilder().setView(view).build());
    }

    private Peer peerAt(Address actor) {
        return Peer.newBuilder()
                .setNode(actor.node())
                .setIncarnation(world.node(actor.node()).env(actor.slot()).incarnation())
                .build();
    }

    /** Starts the gateway, and counts its time. */
    @Override
    public <A extends Actor> A spawn(int slot, Function<Env, A> constructor) {
        return world.node(GATEWAY.node()).boot().spawn(slot, env -> new Timed<>(constructor.apply(env))).actor;
    }

    @Override
    public void frame(ByteString frame) {
        sentBytes += frame.size();
    }

    @Override
    public long backlogBytes() {
        return 0;
    }

    @Override
    public void ended(String reason) {
        throw new IllegalStateException(reason);
    }

    private final class Timed<A extends Actor> implements Actor {
        private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

        final A actor;

        Timed(A actor) {
            this.actor = actor;
        }

        @Override
        public void onMessage(Address from, Envelope message) {
            time(() -> actor.onMessage(from, message));
        }

        @Override
        public void onRoom(Address to) {
            time(() -> actor.onRoom(to));
        }

        @Override
        public void onIdle() {
            time(actor::onIdle);
        }

        private void time(Runnable work) {
            usedNanos -= THREADS.getCurrentThreadCpuTime();
            work.run();
            usedNanos += THREADS.getCurrentThreadCpuTime();
        }
    }

    private final class Table implements ShardWatcher.Contents {
        private final int shard;

        Table(int shard) {
            this.shard = shard;
        }

        @Override
        public int slots() {
            return OBJECTS / Shards.COUNT;
        }

        @Override
        public int lonE7(int slot, long at) {
            return objects[2 * (slot * Shards.COUNT + shard)];
        }

        @Override
        public int latE7(int slot) {
            return objects[2 * (slot * Shards.COUNT + shard) + 1];
        }

        @Override
        public void readReport(int slot, ObjectState into) {
            into.key = slot * Shards.COUNT + shard;
            into.lonE7 = lonE7(slot, snapshot);
            into.latE7 = latE7(slot);
            into.reported = snapshot;
            into.expires = ObjectState.NEVER;
        }

        @Override
        public void readIdAndLabels(int slot, ObjectState into) {
            into.idBytes = ByteString.copyFromUtf8("an-id-of-some-length-" + (slot * Shards.COUNT + shard))
                    .toByteArray();
            into.idLength = into.idBytes.length;
            into.labels = ByteString.EMPTY;
        }
    }
}
