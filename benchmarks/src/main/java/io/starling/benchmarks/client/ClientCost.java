package io.starling.benchmarks.client;

import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.starling.api.v1.WatchFrame;
import io.starling.client.Changes;
import io.starling.client.ClientOptions;
import io.starling.client.Queries;
import io.starling.client.StandingQuery;
import io.starling.client.StarlingClient;
import io.starling.client.WatchListener;
import io.starling.client.WriteBuffer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Prints the library's CPU time for a result and for a write, over real sockets, in several rounds. */
public final class ClientCost {
    private static final int QUERIES = 100_000;
    private static final int ROUNDS = 8;
    private static final int FRAMES = 400;
    private static final int RESULTS_IN_FRAME = 1_000;
    private static final int REQUESTS = 2_000;
    private static final int WRITES_IN_REQUEST = 1_000;
    private static final int OPEN_REQUESTS = 60;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** One for each query, as a real program has. */
    private static final class Counter implements WatchListener {
        @SuppressWarnings("UnusedVariable") // It is there to be written.
        long changes;

        @Override
        public void onResult(StandingQuery query, Changes result) {
            changes += result.count();
        }
    }

    private ClientCost() {}

    public static void main(String[] args) throws IOException, InterruptedException {
        var gateway = new MadeUpGateway();
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(gateway)
                .build()
                .start();
        var told = new Semaphore(0);
        var options = ClientOptions.servers("127.0.0.1:" + server.getPort())
                .watchThreads(1)
                .progressListener(progress -> told.release(progress.results()));
        try (StarlingClient client = StarlingClient.connect(options)) {
            timeWrites(client);
            timeResults(client, gateway, told);
        }
        server.shutdownNow();
    }

    private static void timeResults(StarlingClient client, MadeUpGateway gateway, Semaphore told)
            throws InterruptedException {
        for (int i = 0; i < QUERIES; i++) {
            var query = i % 5 == 0 ? Queries.circle(0, 0, 75) : Queries.nearest(0, 0, 5);
            client.watch("q" + i, query.build(), new Counter());
            told.acquire(i % 1000 == 999 ? 1000 : 0);
        }
        List<MadeUpGateway.Stream> streams = gateway.streams;
        System.out.print("ns for a result:");
        for (int round = 0; round < ROUNDS; round++) {
            List<WatchFrame> frames = IntStream.range(0, FRAMES)
                    .mapToObj(frame -> streams.get(frame % streams.size()).prepare(RESULTS_IN_FRAME))
                    .toList();
            long before = libraryNanos();
            for (int frame = 0; frame < FRAMES; frame++) {
                streams.get(frame % streams.size()).send(frames.get(frame));
                told.acquire(RESULTS_IN_FRAME);
            }
            System.out.print(" " + (libraryNanos() - before) / (FRAMES * RESULTS_IN_FRAME));
        }
        System.out.println();
    }

    /** The caller's time to fill and submit the buffer counts too. */
    private static void timeWrites(StarlingClient client) throws InterruptedException {
        byte[] id = "vehicle-0123456789-abcdefghi".getBytes(StandardCharsets.UTF_8);
        var buffer = new WriteBuffer();
        var open = new Semaphore(OPEN_REQUESTS);
        System.out.print("ns for a write (on the library's threads):");
        for (int round = 0, object = 0; round < ROUNDS; round++) {
            long libraryBefore = libraryNanos();
            long before = libraryBefore + THREADS.getCurrentThreadCpuTime();
            for (int request = 0; request < REQUESTS; request++) {
                buffer.clear();
                for (int i = 0; i < WRITES_IN_REQUEST; i++, object++) {
                    for (int digit = 0; digit < 4; digit++) {
                        id[digit] = (byte) (((object >> (6 * digit)) & 63) | 64);
                    }
                    buffer.update(id, 0, id.length, round, 13.4, 52.5)
                            .speed(10)
                            .heading(90)
                            .ttlSeconds(30);
                }
                open.acquire();
                client.write(buffer, results -> open.release());
                LockSupport.parkNanos(350_000);
            }
            long nanos = libraryNanos() + THREADS.getCurrentThreadCpuTime() - before;
            int writes = REQUESTS * WRITES_IN_REQUEST;
            System.out.printf(" %d (%d)", nanos / writes, (libraryNanos() - libraryBefore) / writes);
        }
        System.out.println();
    }

    private static long libraryNanos() {
        return Arrays.stream(THREADS.getThreadInfo(THREADS.getAllThreadIds()))
                .filter(thread -> thread != null && thread.getThreadName().startsWith("starling-client-"))
                .mapToLong(thread -> THREADS.getThreadCpuTime(thread.getThreadId()))
                .sum();
    }
}
