package io.starling.cluster.feed;

import static io.starling.cluster.sim.World.millis;

import com.google.protobuf.ByteString;
import io.starling.cluster.cuts.Snapshots;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.View;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Five nodes that do nothing but feed each other over finite links. Each object reports every two seconds, and nothing holds that back. */
final class FeedMesh {
    static final List<String> NODES = List.of("n0", "n1", "n2", "n3", "n4");

    private static final int CUT_MILLIS = 10;
    private static final int CUTS_PER_REPORT = 200;
    private static final int BOX_E7 = 1_000_000;
    private static final int STEP_E7 = 10_000;
    private static final int ID_BYTES = 28;

    final World world;
    final List<Host> hosts = new ArrayList<>();

    /** What the busiest node takes when all is calm, and what all send in a second. */
    final double neededMbit;

    final long usualBytes;

    private final boolean alike;
    private final Random random;
    private final List<FeedPublisher> publishers = new ArrayList<>();
    private final List<List<FeedPublisher>> copies = new ArrayList<>();
    private final int[] lons;
    private final int[] lats;
    private final long[] reported;
    private long snapshot = 1_000_000;
    private int cuts;
    private long lastRegion;

    /** @param alike whether all objects have one speed, heading and sequence number, so that a row takes about a quarter of the bytes */
    FeedMesh(long seed, int slots, boolean alike) {
        this.alike = alike;
        world = new World(seed);
        random = new Random(seed);
        lons = random.ints((long) slots * Shards.COUNT, 0, NODES.size() * BOX_E7)
                .toArray();
        lats = random.ints(lons.length, 0, BOX_E7).toArray();
        reported = new long[lons.length];
        Arrays.fill(reported, snapshot);
        for (String node : NODES) {
            var process = world.node(node).boot();
            process.spawn(Address.LEDGER, env -> {
                publishers.add(new FeedPublisher(env));
                return new FeedActor(publishers.get(publishers.size() - 1));
            });
            hosts.add(process.spawn(Address.FIRST_HOST, Host::new));
        }
        View view = placeCopies();
        for (int box = 0; box < NODES.size(); box++) {
            hosts.get(box).reader.onView(view);
            hosts.get(box).open(box);
            hosts.get(box).open((box + 1) % NODES.size());
        }
        run(1_000);
        long[] before = linkBytes();
        long sent = sentBytes();
        run(1_000);
        long[] after = linkBytes();
        usualBytes = sentBytes() - sent;
        neededMbit = IntStream.range(0, after.length)
                        .mapToLong(i -> after[i] - before[i])
                        .max()
                        .orElseThrow()
                * 8e-6;
    }

    /** Gives every node this many times what the busiest needs. */
    void cap(double share) {
        NODES.forEach(node -> world.network().capacity(node, share * neededMbit));
    }

    /** Its copies go on, but nobody hears of that until the network heals. */
    void freeze(String node) {
        world.node(node).pause();
        NODES.forEach(other -> world.network().hold(node, other));
    }

    long sentBytes() {
        return NODES.stream().mapToLong(world.network()::bytesFrom).sum();
    }

    /** Returns the longest that any of these hosts was behind after each cut, in milliseconds. */
    List<Long> run(int forMillis, List<Host> watched) {
        List<Long> lags = new ArrayList<>();
        for (int passed = 0; passed < forMillis; passed += CUT_MILLIS) {
            cut();
            world.runFor(millis(CUT_MILLIS));
            lags.add(watched.stream()
                    .mapToLong(host -> (snapshot - host.position) / 1_000)
                    .max()
                    .orElseThrow());
        }
        return lags;
    }

    List<Long> run(int forMillis) {
        return run(forMillis, hosts);
    }

    /** How long it took until no host was ever again so far behind that its results would be stale. */
    static int millisUntilFresh(List<Long> lags) {
        return CUT_MILLIS
                * (1
                        + IntStream.range(0, lags.size())
                                .filter(i -> lags.get(i) > 400)
                                .max()
                                .orElse(-1));
    }

    private long[] linkBytes() {
        return LongStream.concat(
                        NODES.stream().mapToLong(world.network()::bytesFrom),
                        NODES.stream().mapToLong(world.network()::bytesTo))
                .toArray();
    }

    private View placeCopies() {
        View.Builder view = View.newBuilder();
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            List<String> nodes = new ArrayList<>(NODES);
            Collections.rotate(nodes, shard);
            Collections.shuffle(nodes.subList(1, nodes.size()), random);
            view.addShardsBuilder().addAllReplicas(nodes.subList(0, 3));
            copies.add(nodes.subList(0, 3).stream()
                    .map(node -> publishers.get(NODES.indexOf(node)))
                    .toList());
            for (FeedPublisher copy : copies.get(shard)) {
                copy.opened(shard, new Table(shard), snapshot);
            }
        }
        return view.build();
    }

    private void cut() {
        snapshot = Snapshots.next(snapshot, snapshot + 1_000 * CUT_MILLIS);
        int count = lons.length / CUTS_PER_REPORT;
        for (int key = cuts++ % CUTS_PER_REPORT * count, end = key + count; key < end; key++) {
            for (FeedPublisher copy : copies.get(key % Shards.COUNT)) {
                copy.placed(key, false, true, lons[key], lats[key]);
            }
            lons[key] = Math.floorMod(lons[key] + random.nextInt(-STEP_E7, STEP_E7), NODES.size() * BOX_E7);
            reported[key] = snapshot;
        }
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            for (FeedPublisher copy : copies.get(shard)) {
                copy.reached(shard, snapshot);
            }
        }
        publishers.forEach(FeedPublisher::flush);
    }

    final class Host implements Actor {
        final List<Region> regions = new ArrayList<>();
        private final FeedReader reader;
        private long position;

        Host(Env env) {
            reader = new FeedReader(env, 1 << 30, () -> {});
        }

        Region open(int number) {
            var box = new Box(number * BOX_E7, 0, (number + 1) * BOX_E7 - 1, BOX_E7);
            regions.add(new Region(++lastRegion, box, reader.open(lastRegion, box)));
            return regions.get(regions.size() - 1);
        }

        void closeLast() {
            reader.close(regions.remove(regions.size() - 1).id);
        }

        @Override
        public void onMessage(Address from, Envelope message) {
            reader.onMessage(from, message.getFeed());
        }

        @Override
        public void onIdle() {
            for (long next = reader.next(); next != 0; next = reader.next()) {
                position = next;
                regions.stream()
                        .filter(region -> region.feed.isFilledBy(position))
                        .forEach(region -> region.feed.reach(position, region));
            }
            for (Region region : regions) {
                while (region.feed.canLoad()) {
                    region.feed.load(Long.MAX_VALUE, region);
                }
            }
            reader.endTurn();
        }
    }

    final class Region implements RegionSink {
        final RegionFeed feed;
        private final long id;
        private final Box box;
        private final long[] held = new long[lons.length];

        Region(long id, Box box, RegionFeed feed) {
            this.id = id;
            this.box = box;
            this.feed = feed;
        }

        /** Whether it has just the objects that are in its box now, with their newest reports. */
        boolean isExact() {
            return IntStream.range(0, held.length)
                    .allMatch(key -> held[key] == (box.contains(lons[key], lats[key]) ? reported[key] : 0));
        }

        @Override
        public void put(ObjectState object) {
            held[object.key] = object.reported;
        }

        @Override
        public void remove(int key) {
            held[key] = 0;
        }

        @Override
        public void removeIf(IntPredicate key) {
            IntStream.range(0, held.length).filter(key).forEach(this::remove);
        }
    }

    private final class Table implements ShardWatcher.Contents {
        private final int shard;

        Table(int shard) {
            this.shard = shard;
        }

        @Override
        public int slots() {
            return lons.length / Shards.COUNT;
        }

        @Override
        public int lonE7(int slot, long at) {
            return lons[slot * Shards.COUNT + shard];
        }

        @Override
        public int latE7(int slot) {
            return lats[slot * Shards.COUNT + shard];
        }

        @Override
        public void readReport(int slot, ObjectState into) {
            into.key = slot * Shards.COUNT + shard;
            into.lonE7 = lons[into.key];
            into.latE7 = lats[into.key];
            into.reported = reported[into.key];
            into.expires = ObjectState.NEVER;
            into.epoch = alike ? 0 : HashCommon.murmurHash3(1L + into.key);
            into.seq = HashCommon.murmurHash3(into.epoch);
            into.speedMicros = (int) into.seq;
            into.headingE7 = (int) into.epoch;
        }

        @Override
        public void readIdAndLabels(int slot, ObjectState into) {
            into.idBytes = new byte[ID_BYTES];
            new Random((long) slot * Shards.COUNT + shard).nextBytes(into.idBytes);
            into.idLength = ID_BYTES;
            into.labels = ByteString.EMPTY;
        }
    }
}
