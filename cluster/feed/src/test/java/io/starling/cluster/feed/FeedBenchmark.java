package io.starling.cluster.feed;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.sun.management.ThreadMXBean;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Envelopes;
import io.starling.cluster.env.ForwardingEnv;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.View;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;

/**
 * Times one ledger node's feeds and the hosts' end of them, without sockets, tables or indexes. The load is the
 * full one. Figures are for each update, and cold ones with the caches emptied before each side's turn.
 * Run by hand, with the numbers of hosts and boxes, the milliseconds of a round, and the node's shards and threads.
 */
final class FeedBenchmark implements RegionSink {
    private static final int SLOTS = 62_500;
    private static final int SIDE_E7 = 6_000_000;
    private static final int STEP_E7 = 2_000;
    private static final int ROUNDS_TIMED = 200;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private record Host(Address address, FeedReader reader, List<RegionFeed> regions) {}

    private record Sent(Host to, int from, int length) {}

    private final World world = new World(1);
    private final SplittableRandom random = new SplittableRandom(1);
    private final Address ledger = new Address("ledger", Address.LEDGER);
    private final Map<String, Host> hosts = new HashMap<>();
    private final Records[] tables = new Records[Shards.COUNT];
    private final List<Sent> sent = new ArrayList<>();
    private final byte[] wire = new byte[256 << 20];
    private final long[] otherWork = new long[6 << 20];
    private final FeedPublisher publisher;
    private final int changesPerShard;
    private final int roundMillis;
    private final int fedShards;
    private final int threads;
    private long snapshot = 1_800_000_000_000_000L;
    private int wireBytes;
    private long sum;

    private FeedBenchmark(int hostCount, int boxes, int roundMillis, int fedShards, int threads) {
        this.fedShards = fedShards;
        this.threads = threads;
        this.roundMillis = roundMillis;
        changesPerShard = 2_000 * roundMillis / Shards.COUNT;
        publisher = new FeedPublisher(envOf(ledger));
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            tables[shard] = new Records(shard, shard < fedShards ? SLOTS : 0);
            publisher.opened(shard, tables[shard], snapshot);
            publisher.onThread(shard, shard % threads);
        }
        Shard onLedger = Shard.newBuilder().addReplicas(ledger.node()).build();
        for (int number = 0; number < hostCount; number++) {
            var address = new Address("h" + number, Address.FIRST_HOST);
            var host = new Host(address, new FeedReader(envOf(address), 1 << 30, () -> {}), new ArrayList<>());
            host.reader.onView(View.newBuilder()
                    .addAllShards(Collections.nCopies(Shards.COUNT, onLedger))
                    .build());
            hosts.put(address.node(), host);
        }
        int across = (int) Math.round(Math.sqrt(boxes));
        for (int region = 0; region < 2 * across * across; region++) {
            int side = SIDE_E7 / across;
            int west = region / 2 % across * side;
            int south = region / 2 / across * side;
            Host host = hosts.get("h" + region % hostCount);
            host.regions.add(host.reader.open(region, new Box(west, south, west + side - 1, south + side - 1)));
        }
    }

    public static void main(String[] args) {
        int[] numbers = Arrays.stream(args).mapToInt(Integer::parseInt).toArray();
        System.out.println(new FeedBenchmark(numbers[0], numbers[1], numbers[2], numbers[3], numbers[4]).run());
    }

    @Override
    public void put(ObjectState object) {
        sum += object.key + object.lonE7 + object.latE7 + object.speedMicros + object.seq + object.expires;
    }

    @Override
    public void remove(int key) {
        sum += key;
    }

    @Override
    public void removeIf(IntPredicate key) {}

    private String run() {
        long loadingNanos = 0;
        while (!hosts.values().stream()
                .allMatch(host -> host.regions.stream().allMatch(region -> region.isFilledBy(snapshot)))) {
            publish();
            read();
            long began = System.nanoTime();
            world.runFor(World.millis(1));
            loadingNanos += System.nanoTime() - began;
        }
        for (long end = System.nanoTime() + 4_000_000_000L; System.nanoTime() < end; ) {
            publish();
            read();
            world.runFor(World.millis(roundMillis));
        }
        return "Loading: " + loadingNanos / 1_000_000 + " ms. Warm: " + measure(false) + " Cold: " + measure(true);
    }

    private String measure(boolean cold) {
        long[][] figures = new long[5][ROUNDS_TIMED];
        for (int round = 0; round < ROUNDS_TIMED; round++) {
            emptyCaches(cold);
            long garbage = THREADS.getCurrentThreadAllocatedBytes();
            figures[0][round] = publish();
            figures[1][round] = THREADS.getCurrentThreadAllocatedBytes() - garbage;
            figures[2][round] = wireBytes;
            emptyCaches(cold);
            garbage = THREADS.getCurrentThreadAllocatedBytes();
            figures[3][round] = read();
            figures[4][round] = THREADS.getCurrentThreadAllocatedBytes() - garbage;
            world.runFor(World.millis(roundMillis));
        }
        Object[] medians = Arrays.stream(figures)
                .map(each -> Arrays.stream(each).sorted().toArray()[ROUNDS_TIMED / 2])
                .map(median -> (double) median / (fedShards * changesPerShard))
                .toArray();
        return "ledger %.0f ns and %.0f B of garbage, wire %.0f B, hosts %.0f ns and %.0f B.".formatted(medians);
    }

    private void emptyCaches(boolean cold) {
        for (int i = 0; cold && i < otherWork.length; i += 8) {
            otherWork[i] += sum;
        }
    }

    /** Returns the nanoseconds that the publisher took. */
    private long publish() {
        snapshot += 1_000L * roundMillis;
        long nanos = 0;
        for (int shard = 0; shard < fedShards; shard++) {
            int[] changes = tables[shard].move();
            nanos -= System.nanoTime();
            for (int i = 0; i < changes.length; i += 3) {
                publisher.placed(changes[i], i % 300 == 0, true, changes[i + 1], changes[i + 2]);
            }
            publisher.reached(shard, snapshot);
            nanos += System.nanoTime();
        }
        for (int shard = fedShards; shard < Shards.COUNT; shard++) {
            publisher.reached(shard, snapshot);
        }
        nanos -= System.nanoTime();
        publisher.flush();
        return nanos + System.nanoTime();
    }

    private long read() {
        long began = System.nanoTime();
        for (Sent message : sent) {
            Envelope parsed = Envelopes.parse(UnsafeByteOperations.unsafeWrap(wire, message.from, message.length));
            message.to.reader.onMessage(ledger, parsed.getFeed());
        }
        sent.clear();
        wireBytes = 0;
        for (Host host : hosts.values()) {
            for (long next = host.reader.next(); next != 0; next = host.reader.next()) {
                for (RegionFeed region : host.regions) {
                    if (region.isFilledBy(next)) {
                        region.reach(next, this);
                    } else {
                        region.load(Long.MAX_VALUE, this);
                    }
                }
            }
            host.reader.endTurn();
        }
        return System.nanoTime() - began;
    }

    private Env envOf(Address self) {
        world.node(self.node()).boot().spawn(self.slot(), env -> (from, message) -> {});
        return new ForwardingEnv(world.node(self.node()).env(self.slot())) {
            @Override
            public int cores() {
                return threads;
            }

            @Override
            public int threadsFor(long workNanos) {
                return threads;
            }

            @Override
            public void send(Address to, Envelope message, Traffic traffic) {
                if (to.equals(ledger)) {
                    publisher.onMessage(self, message.getFeed());
                    return;
                }
                int length = message.getSerializedSize();
                try {
                    message.writeTo(CodedOutputStream.newInstance(wire, wireBytes, length));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                sent.add(new Sent(hosts.get(to.node()), wireBytes, length));
                wireBytes += length;
            }
        };
    }

    /** A cache line for each object, which begins with its place. */
    private final class Records implements ShardWatcher.Contents {
        private static final int INTS = 16;
        private static final ByteString LABELS = ByteString.copyFromUtf8("..free");
        private static final byte[] ID = new byte[28];

        private final int shard;
        private final int[] records;
        private final int[] changes = new int[3 * changesPerShard];

        Records(int shard, int slots) {
            this.shard = shard;
            records = random.ints((long) slots * INTS, 0, SIDE_E7).toArray();
        }

        /** Returns each moved object's key and old place. */
        int[] move() {
            for (int i = 0; i < changes.length; i += 3) {
                int slot = random.nextInt(SLOTS);
                changes[i] = slot * Shards.COUNT + shard;
                for (int axis = 0; axis < 2; axis++) {
                    changes[i + 1 + axis] = records[slot * INTS + axis];
                    records[slot * INTS + axis] += random.nextInt(-STEP_E7, STEP_E7);
                }
                records[slot * INTS + 5]++;
            }
            return changes;
        }

        @Override
        public int slots() {
            return records.length / INTS;
        }

        @Override
        public int lonE7(int slot, long at) {
            return records[slot * INTS];
        }

        @Override
        public int latE7(int slot) {
            return records[slot * INTS + 1];
        }

        @Override
        public void readReport(int slot, ObjectState into) {
            into.key = slot * Shards.COUNT + shard;
            into.lonE7 = records[slot * INTS];
            into.latE7 = records[slot * INTS + 1];
            into.speedMicros = records[slot * INTS + 2];
            into.headingE7 = records[slot * INTS + 3];
            into.expires = records[slot * INTS + 4];
            into.seq = records[slot * INTS + 5];
            into.reported = snapshot;
        }

        @Override
        public void readIdAndLabels(int slot, ObjectState into) {
            into.idBytes = ID;
            into.idLength = ID.length;
            into.labels = LABELS;
        }
    }
}
