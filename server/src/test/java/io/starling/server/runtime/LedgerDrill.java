package io.starling.server.runtime;

import io.starling.api.rows.RunWriter;
import io.starling.api.rows.Sheet;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Level;
import io.starling.cluster.env.NoMeters;
import io.starling.cluster.feed.FeedPublisher;
import io.starling.cluster.ledger.Ledger;
import io.starling.cluster.ledger.table.Table;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.CopiesAt;
import io.starling.cluster.wire.CutMessage;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.HeldBatch;
import io.starling.cluster.wire.Holdings;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.Step;
import io.starling.cluster.wire.Steps;
import io.starling.cluster.wire.View;
import io.starling.cluster.wire.WriteBatch;
import io.starling.cluster.wire.WriteBatches;
import io.starling.model.geo.Box;
import io.starling.server.disk.FileDisk;
import io.starling.server.net.HostPort;
import io.starling.server.transport.Transport;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * One real ledger node, on real threads, sockets and a disk. Cheap stand-ins play the gateways, the cutter and the hosts, so that one
 * machine can give it the load that it would have in a large cluster. Run by hand with an empty folder. The properties in {@link
 * #main} change the shape.
 */
final class LedgerDrill implements AutoCloseable {
    private static final long CLUSTER = 1;
    private static final long EPOCH_MICROS = 1_800_000_000_000_000L;
    private static final int KEPT_STEPS = 10;
    private static final int LOADING_ROWS = 16_384;
    private static final String STAND_IN = "stand-in";

    /** Of the node's shards, the first few feed the hosts. Each object reports every 2 s. */
    record Shape(
            int rowsPerSecond, int shards, int fed, int gateways, int hosts, int boxes, int roundMillis, int cores) {}

    private final Shape shape;
    private final DrillFleet fleet;
    private final List<ThreadPlatform> platforms = new ArrayList<>();
    private final List<DrillHost> hosts = new ArrayList<>();
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private final AtomicInteger exceptions = new AtomicInteger();
    private final LongArrayList fedMicros = new LongArrayList();
    private final long startNanos = System.nanoTime();
    private final int[] seqs;
    private final Address ledger;
    private final Address otherLedger;
    private final Cutter cutter;
    private Env ledgerEnv;
    /** The gateways go on up to this round. */
    private volatile long rounds;

    private volatile long firstRoundNanos;

    LedgerDrill(Shape shape, Path folder) throws IOException {
        this.shape = shape;
        fleet = new DrillFleet(shape.shards, (int) (2L * shape.rowsPerSecond / shape.shards));
        seqs = new int[fleet.slots * Shards.COUNT];
        ThreadPlatform own = start(shape.cores, folder);
        ThreadPlatform other = start(1, folder);
        ledger = new Address(own.transport.node(), Address.LEDGER);
        otherLedger = new Address(other.transport.node(), Address.LEDGER);
        Ledger real = own.spawn(Address.LEDGER, env -> {
            ledgerEnv = env;
            return new Ledger(env, Runtime.getRuntime().maxMemory());
        });
        Envelope view = Envelope.newBuilder().setView(viewWith(shape.shards)).build();
        ledgerEnv.execute(() -> real.onMessage(ledger, view));
        standIn(other, Address.LEDGER, this::emptyShards);
        cutter = standIn(other, Address.SEQUENCER, Cutter::new);
        for (int node = 0; node < Math.max(shape.gateways, shape.hosts); node++) {
            ThreadPlatform platform = start(1, folder);
            int number = node;
            if (node < shape.gateways) {
                standIn(platform, Address.WRITES, env -> new Gateway(env, number));
            }
            if (node < shape.hosts) {
                hosts.add(standIn(
                        platform,
                        Address.FIRST_HOST,
                        env -> new DrillHost(env, viewWith(shape.fed), boxesOf(number), seqs, this::onFed)));
            }
        }
        awaitHosts(() -> cutter.loaded);
    }

    public static void main(String[] args) throws Exception {
        var shape = new Shape(
                Integer.getInteger("rows", 5_000_000),
                Integer.getInteger("shards", 16),
                Integer.getInteger("fed", 6),
                Integer.getInteger("gateways", 15),
                Integer.getInteger("hosts", 6),
                Integer.getInteger("boxes", 49),
                Integer.getInteger("round", 10),
                Integer.getInteger("cores", 8));
        try (var drill = new LedgerDrill(shape, Path.of(args[0]))) {
            int seconds = Integer.getInteger("seconds", 10);
            int warmup = Integer.getInteger("warmup", 10);
            drill.begin(1000L * (warmup + seconds) / shape.roundMillis);
            TimeUnit.SECONDS.sleep(warmup);
            System.out.println(drill.measure(seconds));
            System.out.println("wrong " + drill.countWrong());
        }
    }

    void begin(long roundCount) {
        firstRoundNanos = System.nanoTime();
        rounds = roundCount;
    }

    /** Waits for the last round. It counts the writes that were not simply applied, and the objects whose last report no host has. */
    long countWrong() {
        awaitHosts(() -> cutter.rounds == rounds);
        long end = fleet.slots + rounds * shape.gateways * rowsPerEntry();
        long wrong = exceptions.get();
        for (long report = end - fleet.slots; report < end && !hosts.isEmpty(); report++) {
            for (int shard = 0; shard < shape.fed; shard++) {
                wrong += seqs[fleet.slotOf(report) * Shards.COUNT + shard] == fleet.seqOf(report) ? 0 : 1;
            }
        }
        return wrong;
    }

    @Override
    public void close() {
        platforms.forEach(ThreadPlatform::close);
        platforms.forEach(ThreadPlatform::awaitLanes);
    }

    private String measure(int seconds) throws InterruptedException {
        synchronized (fedMicros) {
            fedMicros.clear();
        }
        Map<String, Long> before = cpuNanos();
        double busy = 0;
        for (int tenth = 0; tenth < 10 * seconds; tenth++) {
            TimeUnit.MILLISECONDS.sleep(100);
            busy += CompletableFuture.supplyAsync(ledgerEnv::busy, ledgerEnv::execute)
                    .join();
        }
        var line = new StringBuilder("busy %.2f;".formatted(busy / 10 / seconds));
        double[] all = {0};
        cpuNanos().forEach((name, nanos) -> {
            double cores = (nanos - before.getOrDefault(name, 0L)) / 1e9 / seconds;
            line.append(cores < 0.005 ? "" : " %s %.2f".formatted(name, cores));
            all[0] += cores;
        });
        synchronized (fedMicros) {
            long[] sorted = fedMicros.longStream().sorted().toArray();
            return line
                    + "; cores %.2f".formatted(all[0])
                    + (sorted.length == 0
                            ? ""
                            : "; from cut to hosts %.1f and %.1f ms at p50 and p99"
                                    .formatted(
                                            sorted[sorted.length / 2] / 1e3, sorted[sorted.length * 99 / 100] / 1e3));
        }
    }

    /** Of the node's threads, by their kind. */
    private static Map<String, Long> cpuNanos() {
        Map<String, Long> byKind = new TreeMap<>();
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            String kind = thread.getName().replaceAll("[-.].*", "");
            if (List.of("rounds", "ledger", "log", "checkpoints", "ForkJoinPool")
                    .contains(kind)) {
                byKind.merge(kind, ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId()), Long::sum);
            }
        }
        return byKind;
    }

    private void awaitHosts(BooleanSupplier cut) {
        await(cut);
        long snapshot = cutter.snapshot;
        await(() -> hosts.stream().allMatch(host -> host.reached >= snapshot));
    }

    private void await(BooleanSupplier condition) {
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(TestNode.PATIENCE_SECONDS);
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadline > 0) {
                throw new AssertionError("The drill is stuck.");
            }
            failure.copy().completeOnTimeout(null, 10, TimeUnit.MILLISECONDS).join();
        }
    }

    private long nowMicros() {
        return EPOCH_MICROS + (System.nanoTime() - startNanos) / 1000;
    }

    private void onFed(long snapshot) {
        synchronized (fedMicros) {
            fedMicros.add(nowMicros() - snapshot);
        }
    }

    private int rowsPerEntry() {
        return (int) ((long) shape.rowsPerSecond * shape.roundMillis / 1000 / shape.shards / shape.gateways);
    }

    private ThreadPlatform start(int cores, Path folder) throws IOException {
        String name = TestNode.freeName();
        var platform = new ThreadPlatform(
                new Transport("drill", name, null),
                cores,
                actor -> new FileDisk(folder),
                actor -> new NoMeters(),
                (actor, cause) -> failure.completeExceptionally(cause));
        platforms.add(platform);
        platform.listen(HostPort.parse(name).resolve());
        return platform;
    }

    private static <A extends Actor> A standIn(ThreadPlatform platform, int slot, Function<Env, A> constructor) {
        return platform.spawn(slot, env -> {
            Thread.currentThread().setName(STAND_IN);
            return constructor.apply(env);
        });
    }

    private View viewWith(int ownShards) {
        var view = View.newBuilder().setCluster(CLUSTER);
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            view.addShards(Shard.newBuilder().addReplicas((shard < ownShards ? ledger : otherLedger).node()));
        }
        return view.build();
    }

    /** All are in the node's zone, so no box has a twin among them. */
    private List<Box> boxesOf(int host) {
        int across = (int) Math.sqrt(shape.boxes);
        int side = DrillFleet.SIDE_E7 / across + 1;
        return IntStream.range(0, across * across)
                .filter(box -> box % shape.hosts == host)
                .mapToObj(box -> new Box(
                        box % across * side,
                        box / across * side,
                        (box % across + 1) * side - 1,
                        (box / across + 1) * side - 1))
                .toList();
    }

    /** Feeds the hosts the shards that the real node does not. */
    private Actor emptyShards(Env env) {
        var feeds = new FeedPublisher(env);
        IntStream.range(shape.fed, Shards.COUNT).forEach(shard -> feeds.opened(shard, new Table(shard, 0), 0));
        return (from, message) -> {
            if (message.hasFeed()) {
                feeds.onMessage(from, message.getFeed());
            }
            for (Step step : message.getCuts().getSteps().getStepsList()) {
                IntStream.range(shape.fed, Shards.COUNT).forEach(shard -> feeds.reached(shard, step.getSnapshot()));
                feeds.flush();
            }
        };
    }

    private long loadingBatches() {
        return (fleet.slots + loadingRows() - 1L) / loadingRows();
    }

    private int loadingRows() {
        return LOADING_ROWS / shape.shards;
    }

    /** The first one also brings the ids, in a log of their own and at the pace of their outcomes. */
    private final class Gateway implements Actor {
        private final Env env;
        private final int number;
        private final Sheet sheet = new Sheet();
        private final RunWriter writer = new RunWriter();
        private long loadedBatches;
        private long round;

        Gateway(Env env, int number) {
            this.env = env;
            this.number = number;
            env.execute(this::report);
        }

        @Override
        public void onMessage(Address from, Envelope message) {
            message.getLedger().getOutcomes().getOutcomesList().stream()
                    .filter(outcome -> outcome.getWriter() <= shape.gateways)
                    .forEach(outcome -> exceptions.addAndGet(outcome.getExceptionsCount()));
        }

        private void report() {
            long roundNanos = TimeUnit.MILLISECONDS.toNanos(shape.roundMillis);
            if (number == 0 && cutter.heard && loadedBatches < Math.min(loadingBatches(), cutter.loadedBatches + 2)) {
                long first = loadedBatches * loadingRows();
                send(shape.gateways, ++loadedBatches, first, (int) Math.min(loadingRows(), fleet.slots - first), 0);
            } else if (round < Math.min(rounds, cutter.rounds + 50)) {
                long first = fleet.slots + (round * shape.gateways + number) * rowsPerEntry();
                send(number, ++round, first, rowsPerEntry(), roundNanos);
            }
            long restNanos = round == 0 ? 0 : firstRoundNanos + round * roundNanos - env.nanos();
            env.schedule(restNanos > 0 ? restNanos : roundNanos / 4, this::report);
        }

        private void send(int log, long batchNumber, long first, int count, long nextInNanos) {
            WriteBatch.Builder batch = fleet.batch(first, count, sheet, writer)
                    .setWriter(1 + log)
                    .setOpened(1)
                    .setNumber(batchNumber)
                    .setGateway(env.self().node());
            var batches = WriteBatches.newBuilder().addBatches(batch).setNextInNanos(nextInNanos);
            env.send(
                    ledger,
                    Envelope.newBuilder()
                            .setLedger(LedgerMessage.newBuilder().setBatches(batches))
                            .build());
        }
    }

    /** Cuts as soon as the node has a round of every gateway on disk. */
    private final class Cutter implements Actor {
        volatile boolean heard;
        volatile boolean loaded;
        volatile long loadedBatches;
        volatile long rounds;
        volatile long snapshot;
        private final Env env;
        private final long[] held = new long[shape.gateways + 1];
        private Step last = Step.getDefaultInstance();
        private long stored;

        Cutter(Env env) {
            this.env = env;
            env.repeat(TimeUnit.MILLISECONDS.toNanos(100), () -> {
                if (!heard && last.getNumber() > 0) {
                    publish();
                } else if (nowMicros() - snapshot > 50_000) {
                    cut();
                }
            });
        }

        @Override
        public void onMessage(Address from, Envelope message) {
            Holdings holdings = message.getCuts().getHoldings();
            heard = true;
            for (HeldBatch batch : holdings.getBatchesList()) {
                int log = (int) batch.getWriter() - 1;
                held[log] = Math.max(held[log], batch.getShards() == 0 ? 0 : batch.getNumber());
            }
            stored = holdings.getStoredList().stream()
                    .mapToLong(CopiesAt::getStep)
                    .min()
                    .orElse(stored);
            if (heldRounds() > rounds || held[shape.gateways] > loadedBatches) {
                cut();
            }
        }

        private long heldRounds() {
            return Arrays.stream(held, 0, shape.gateways).min().orElseThrow();
        }

        private void cut() {
            snapshot = Math.max(snapshot + 1, nowMicros());
            var step = Step.newBuilder()
                    .setNumber(last.getNumber() + 1)
                    .setSnapshot(snapshot)
                    .setStored(stored)
                    .setKept(Math.max(0, stored - KEPT_STEPS))
                    .setLevel(Level.ofThisRelease());
            IntConsumer add = log -> step.addWritersBuilder()
                    .setWriter(1 + log)
                    .setAfter(log < shape.gateways ? rounds : loadedBatches)
                    .setThrough(log < shape.gateways ? heldRounds() : held[log]);
            IntStream.rangeClosed(0, shape.gateways).forEach(add);
            last = step.build();
            rounds = heldRounds();
            loadedBatches = held[shape.gateways];
            loaded = loadedBatches == loadingBatches();
            publish();
        }

        private void publish() {
            Envelope message = Envelope.newBuilder()
                    .setCuts(CutMessage.newBuilder()
                            .setCluster(CLUSTER)
                            .setSteps(Steps.newBuilder().addSteps(last)))
                    .build();
            env.send(ledger, message);
            env.send(otherLedger, message);
        }
    }
}
