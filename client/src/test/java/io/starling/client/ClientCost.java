package io.starling.client;

import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Progress;
import io.starling.api.v1.Query;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.Result;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchFrame;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.WatchRequest;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures the client alone at the full load, against a gateway in this process that makes results up. It is a
 * benchmark and no test; {@code docs/client.md} says how to run it.
 */
final class ClientCost {
    private static final int NEAREST = 240_000;
    private static final int AREAS = 60_000;
    private static final int UPDATES_PER_MILLI = 2000;
    private static final int MOVES_PER_MILLI = 35;
    private static final int WARM_UP_SECONDS = 15;
    private static final int SECONDS = 12;

    private static final LongAdder entriesSent = new LongAdder();
    private static final LongAdder resultsHeard = new LongAdder();
    private static final LongAdder writesSettled = new LongAdder();

    private ClientCost() {}

    public static void main(String[] args) throws Exception {
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(new MadeUpGateway())
                .build()
                .start();
        var client = StarlingClient.connect(
                ClientOptions.servers("127.0.0.1:" + server.getPort()).watchThreads(4));
        Query nearest =
                Queries.nearest(13.4, 52.5, 5).setFilter(Queries.having("free")).build();
        Query area = Queries.circle(13.4, 52.5, 75).build();
        List<StandingQuery> queries = new ArrayList<>();
        for (int i = 0; i < NEAREST + AREAS; i++) {
            queries.add(
                    client.watch("q" + i, i < NEAREST ? nearest : area, (query, changes) -> resultsHeard.increment()));
        }
        var random = new SplittableRandom(1);
        long startNanos = System.nanoTime();
        long callerNanos = 0;
        Map<String, Double> before = Map.of();
        for (long milli = 0; secondsSince(startNanos) < WARM_UP_SECONDS + SECONDS; milli++) {
            LockSupport.parkNanos(startNanos + milli * Loop.MILLI - System.nanoTime());
            if (before.isEmpty() && secondsSince(startNanos) >= WARM_UP_SECONDS) {
                before = totals(callerNanos);
            }
            List<Write> writes = new ArrayList<>();
            for (long n = milli * UPDATES_PER_MILLI; writes.size() < UPDATES_PER_MILLI; n++) {
                var update = Writes.update(id(n % 4_000_000), milli, 13.4, 52.5);
                writes.add(update.setSpeed(9).setHeading(90).setTtlSeconds(30).build());
            }
            callerNanos -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            client.write(writes, results -> writesSettled.add(results.size()));
            random.ints(MOVES_PER_MILLI, 0, NEAREST)
                    .forEach(rider -> queries.get(rider).replace(nearest));
            callerNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        }
        Map<String, Double> after = totals(callerNanos);
        double seconds = after.get("seconds") - before.get("seconds");
        for (String name : after.keySet()) {
            System.out.printf("%-32s %,12.2f a second%n", name, (after.get(name) - before.get(name)) / seconds);
        }
        ManagementFactory.getMemoryMXBean().gc();
        System.out.printf(
                "%,d members in a heap of %,d MB%n",
                queries.stream().mapToLong(StandingQuery::size).sum(),
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
        System.exit(0);
    }

    private static Map<String, Double> totals(long callerNanos) {
        Map<String, Double> totals = new TreeMap<>();
        totals.put("seconds", System.nanoTime() / 1e9);
        totals.put("entries sent", entriesSent.doubleValue());
        totals.put("results heard", resultsHeard.doubleValue());
        totals.put("writes settled", writesSettled.doubleValue());
        totals.put("cpu caller", callerNanos / 1e9);
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            if (thread.getName().startsWith("starling-client-")) {
                double cpu = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId()) / 1e9;
                totals.merge("cpu " + thread.getName().replaceAll("-\\d+", ""), cpu, Double::sum);
            }
        }
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            totals.merge("collections", (double) collector.getCollectionCount(), Double::sum);
            totals.merge("collection ms", (double) collector.getCollectionTime(), Double::sum);
        }
        return totals;
    }

    private static double secondsSince(long nanos) {
        return (System.nanoTime() - nanos) / 1e9;
    }

    private static String id(long number) {
        return "fleet-berlin-vehicle-" + number;
    }

    /** Acknowledges after 30 ms, and every 10 ms changes two members of each of a thirtieth of the queries. */
    private static final class MadeUpGateway extends StarlingGrpc.StarlingImplBase {
        @Override
        public StreamObserver<WriteRequest> write(StreamObserver<WriteReply> replies) {
            ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
            return ScriptedGateway.reader(replies, () -> {}, request -> {
                WriteReply reply = ScriptedGateway.reply(request, Outcome.APPLIED);
                var unused = timer.schedule(() -> replies.onNext(reply), 30, TimeUnit.MILLISECONDS);
            });
        }

        @Override
        public StreamObserver<WatchRequest> watch(StreamObserver<WatchFrame> frames) {
            var stream = new MadeUpStream();
            var unused = Executors.newSingleThreadScheduledExecutor()
                    .scheduleAtFixedRate(() -> frames.onNext(stream.frame()), 0, 10, TimeUnit.MILLISECONDS);
            return ScriptedGateway.reader(frames, () -> {}, request -> stream.ops.addAll(request.getOpsList()));
        }
    }

    private static final class MadeUpStream {
        private static final int AREA_MEMBERS = 150;

        final Queue<WatchOp> ops = new ConcurrentLinkedQueue<>();
        private final SplittableRandom random = new SplittableRandom(2);
        private final int[] numbers = new int[NEAREST + AREAS];
        private final int[] oldestKey = new int[NEAREST + AREAS];
        private int count;
        private long snapshot;
        private long pong;

        WatchFrame frame() {
            var frame = WatchFrame.newBuilder().setSnapshot(++snapshot);
            int known = count;
            int first = known == 0 ? 0 : random.nextInt(Math.min(known, 30));
            // A stride in the order of arrival would let the processor fetch ahead, which real results do not.
            for (int at = first; at < known; at += 30) {
                frame.addResults(change(numbers[(int) (at * 1_000_003L % known)]));
            }
            entriesSent.add(2L * frame.getResultsCount());
            var changed = frame.getResultsList();
            frame.clearResults();
            var restarted = new BitSet();
            for (WatchOp op = ops.poll(); op != null; op = ops.poll()) {
                pong = Math.max(pong, op.getPing());
                if (op.hasWatch()) {
                    restarted.set(start(op.getWatch(), frame));
                }
            }
            changed.stream()
                    .filter(result -> !restarted.get(result.getNumber()))
                    .forEach(frame::addResults);
            return frame.setProgress(Progress.newBuilder().setSnapshot(snapshot).setPong(pong))
                    .build();
        }

        private int start(Watch watch, WatchFrame.Builder frame) {
            int number = Integer.parseInt(watch.getName().substring(1));
            if (oldestKey[number] == 0) {
                numbers[count++] = number;
            }
            oldestKey[number] = 1;
            var change = Change.newBuilder().setReset(true);
            for (int key = 1; key <= (number < NEAREST ? 5 : AREA_MEMBERS); key++) {
                change.addEntered(member(key).setId(id(key)));
            }
            frame.addReceipts(
                    Receipt.newBuilder().setVersion(watch.getVersion()).setNumber(number));
            frame.addResults(Result.newBuilder().setNumber(number).setChange(change));
            return number;
        }

        private Result.Builder change(int number) {
            var change = Change.newBuilder();
            if (number < NEAREST) {
                change.addMoved(member(1 + random.nextInt(2))).addMoved(member(3 + random.nextInt(3)));
            } else {
                int key = oldestKey[number]++;
                change.addLeft(key).addEntered(member(key + AREA_MEMBERS).setId(id(key)));
            }
            return Result.newBuilder().setNumber(number).setChange(change);
        }

        private Member.Builder member(int key) {
            return Member.newBuilder()
                    .setKey(key)
                    .setSeq(snapshot)
                    .setLonE7(134_000_000)
                    .setLatE7(525_000_000)
                    .setMeters(random.nextDouble(75))
                    .setReported(snapshot)
                    .addTags("free")
                    .setSpeedClass(1);
        }
    }
}
