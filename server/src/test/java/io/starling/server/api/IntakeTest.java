package io.starling.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Channel;
import io.grpc.Metadata;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.MetadataUtils;
import io.starling.api.WriteHeaders;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Arrival.Kind;
import io.starling.server.api.intake.Loops;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long writes count as having waited. The clock moves only when a test moves it. */
@Timeout(Served.PATIENCE_SECONDS)
class IntakeTest {
    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

    private final ScriptedPorts cluster = new ScriptedPorts();
    private final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();

    @BeforeEach
    void noteArrivals() {
        cluster.onWrite = (seq, arrival) -> arrivals.add(arrival);
    }

    @Test
    void sendersThatStallThemselvesHoldNothingBack() throws Exception {
        try (var served = new Served(cluster.ports());
                Socket silent = served.connect();
                Socket midHeader = served.connect();
                Socket midLine = served.connect()) {
            send(midHeader, "POST /v1/wri");
            String request = Served.rawPost("/v1/write", line(1));
            send(midLine, request.substring(0, request.length() - 9));
            var idle = call(served, null, null);
            idle.write(request(1));
            idle.read();
            arrivals.take();

            passTo(5 * SECOND);
            send(midLine, request.substring(request.length() - 9));
            assertThat(arrivals.take()).isEqualTo(Arrival.live(5 * SECOND));
            assertThat(silent.isClosed()).isFalse();
        }
    }

    @Test
    void aStoppedLoopHoldsTheTimeBackForItsSocketsAndForThoseNotYetAccepted() throws Exception {
        try (var served = new Served(cluster.ports());
                Socket open = served.connect()) {
            var stopper = call(served, "false", null);
            passTo(SECOND);
            CountDownLatch resume = stopLoop(stopper);
            try (Socket unaccepted = served.connect()) {
                send(open, Served.rawPost("/v1/write", line(1)));
                send(unaccepted, Served.rawPost("/v1/write", line(2)));
                cluster.nowNanos.set(4 * SECOND);
                assertThat(cluster.intake.handedNanos()).isEqualTo(SECOND);
                resume.countDown();
                assertThat(List.of(arrivals.take(), arrivals.take())).containsOnly(Arrival.live(SECOND));
                passTo(4 * SECOND);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSenderThatIsHeldBackCountsOnlyIfItIsLive(boolean live) throws Exception {
        var acknowledgements = new LinkedBlockingQueue<Runnable>();
        cluster.acknowledger = acknowledgements::add;
        int lines = 300_000;
        try (var served = new Served(cluster.ports());
                var socket = served.connectUnread()) {
            passTo(SECOND);
            ByteBuffer request = UTF_8.encode(Served.rawPost("/v1/write?live=" + live, line(1).repeat(lines)));
            // Until lines wait, the sender alone is slow.
            while (takesMore(served, () -> socket.write(request) > 0) || cluster.writes.get() < 2_000) {}
            if (live) {
                cluster.nowNanos.set(3 * SECOND);
                assertThat(timeAfterPolls(served)).isEqualTo(SECOND);
            } else {
                passTo(3 * SECOND);
            }

            arrivals.clear();
            cluster.acknowledger = Runnable::run;
            acknowledgements.forEach(Runnable::run);
            assertThat(arrivals.take()).isEqualTo(new Arrival(SECOND, live ? Kind.LIVE : Kind.BULK));
            socket.configureBlocking(true);
            socket.write(request);
            while (cluster.writes.get() < lines) {
                Thread.sleep(1);
            }
            passTo(4 * SECOND); // Though nobody reads the replies.
        }
    }

    @Test
    void whatMayHaveWaitedPastAStreamsPatienceIsOverdue() throws Exception {
        try (var served = new Served(cluster.ports());
                var cable = new Cable(served.port)) {
            var delivered = new CountDownLatch(2);
            cable.onDelivered = piece -> {
                if (piece.contains("car")) {
                    delivered.countDown();
                }
            };
            var patient = call(served.grpcThrough(cable.port()), null, "100");
            var stopper = call(served, "false", null);
            passTo(SECOND);
            patient.write(request(1));
            assertThat(arrivals.take()).isEqualTo(Arrival.live(SECOND));

            CountDownLatch resume = stopLoop(stopper);
            patient.write(request(1));
            delivered.await();
            cluster.nowNanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(101));
            resume.countDown();
            assertThat(arrivals.take()).isEqualTo(new Arrival(SECOND, Kind.OVERDUE));

            passTo(2 * SECOND);
            patient.write(request(1));
            assertThat(arrivals.take()).isEqualTo(Arrival.live(2 * SECOND));
        }
    }

    @Test
    void oneRequestOfALiveStreamCanBeALoad() throws Exception {
        try (var served = new Served(cluster.ports())) {
            var call = call(served, null, null);

            call.write(request(1).toBuilder().setNotLive(true).build());
            call.write(request(1));

            assertThat(List.of(arrivals.take().kind(), arrivals.take().kind())).containsExactly(Kind.BULK, Kind.LIVE);
        }
    }

    @Test
    void aStreamThatReadsNoRepliesHoldsNothingBackAndHasItsBacklogRefused() throws Exception {
        try (var served = new Served(cluster.ports())) {
            var call = call(served, null, null);
            WriteRequest request = request(20_000);
            int sent = 0;
            while (takesMore(served, () -> offer(call, request))) {
                sent++;
            }
            assertThat(sent).isPositive();
            passTo(SECOND);
            assertThat(arrivals).hasSizeLessThan(sent).allMatch(arrival -> arrival.kind() == Kind.LIVE);
            assertThat(cluster.tickets).containsExactly("default opened");
            int beforePause = arrivals.size();

            for (int i = 0; i < sent; i++) {
                call.read();
            }
            assertThat(List.copyOf(arrivals).get(beforePause).kind()).isEqualTo(Kind.OBSTRUCTED);
            assertThat(cluster.nextEndOfTicket()).isEqualTo("default closed");
            arrivals.clear();
            call.write(request(1));
            assertThat(arrivals.take().kind()).isEqualTo(Kind.LIVE);
        }
    }

    /** Each reply is too small to make the channel unwritable, and together they are too many for the socket. */
    @ParameterizedTest
    @ValueSource(strings = {"/v1/write", "/v1/write?misspelt"})
    void pipelinedWritesWhoseRepliesAreNotReadHoldNothingBackAndAreRefused(String path) throws Exception {
        try (var served = new Served(cluster.ports());
                var socket = served.connectUnread()) {
            fill(served, socket, pipelined(path, "") + pipelined("/v1/write", ""));

            cluster.nowNanos.set(SECOND);

            assertThat(timeAfterPolls(served)).isEqualTo(SECOND);
            arrivals.clear();
            while (arrivals.size() < 2) {
                socket.read(ByteBuffer.allocate(1 << 16));
            }
            assertThat(List.copyOf(arrivals).get(1).kind()).isEqualTo(Kind.OBSTRUCTED);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "Authorization: Bearer reader-0123456789\r\n"})
    void aCallerWhoMayNotWriteIsNoWriter(String header, @TempDir Path folder) throws Exception {
        var access = Access.fromFile(Files.writeString(folder.resolve("tokens"), "read reader-0123456789"));
        try (var served = new Served(cluster.ports(), access, null, 64 << 20, 100);
                var socket = served.connectUnread()) {
            fill(served, socket, pipelined("/v1/write", header));

            cluster.nowNanos.set(SECOND);

            assertThat(timeAfterPolls(served)).isEqualTo(SECOND);
        }
    }

    @Test
    void pipelinedWritesWhoseRepliesAreNotReadKeepTheirSpaceWaitingFor30Seconds() throws Exception {
        try (var served = new Served(cluster.ports());
                var socket = served.connectUnread()) {
            fill(served, socket, pipelined("/v1/write", ""));
            assertGivenUpAfter30Seconds();
        }
    }

    @Test
    void andSoDoesAStreamThatReadsNoReplies() throws Exception {
        try (var served = new Served(cluster.ports())) {
            var call = call(served, null, null);
            WriteRequest request = request(20_000);
            while (takesMore(served, () -> offer(call, request))) {}
            assertGivenUpAfter30Seconds();
        }
    }

    private void assertGivenUpAfter30Seconds() throws InterruptedException {
        cluster.nowNanos.set(29 * SECOND);
        Thread.sleep(500); // Time for some looks.
        assertThat(cluster.tickets).contains("default opened").doesNotContain("default unread");
        // The kernel may yet take a reply, and then the 30 s begin anew.
        for (int tries = 0; tries < 200 && !cluster.tickets.contains("default unread"); tries++) {
            cluster.nowNanos.addAndGet(SECOND / 2);
            Thread.sleep(100);
        }
        assertThat(Set.copyOf(cluster.tickets)).contains("default unread");
    }

    private static String pipelined(String path, String header) {
        return "POST " + path + " HTTP/1.1\r\n" + header + "Content-Length: " + line(1).length() + "\r\n\r\n" + line(1);
    }

    /** Sends the text over and over, until the node takes no more. */
    private static void fill(Served served, SocketChannel socket, String text) throws Exception {
        var bytes = ByteBuffer.wrap(text.repeat(100).getBytes(UTF_8));
        while (takesMore(served, () -> socket.write(bytes.hasRemaining() ? bytes : bytes.rewind()) > 0)) {}
    }

    /** Tries until a send succeeds, or the node has had many turns. A stall of the machine gives it none. */
    private static boolean takesMore(Served served, Callable<Boolean> send) throws Exception {
        for (int turns = 0; turns < 100; turns++) {
            if (send.call()) {
                return true;
            }
            served.get("/readyz");
            Thread.sleep(10); // TCP has timers of its own.
        }
        return false;
    }

    private static boolean offer(BlockingClientCall<WriteRequest, WriteReply> call, WriteRequest request)
            throws Exception {
        try {
            return call.write(request, 1, TimeUnit.MILLISECONDS);
        } catch (TimeoutException heldBack) {
            return false;
        }
    }

    @Test
    void aRestingLoopStillAnswersAndReadsWhenItIsAskedForTheTime() throws Exception {
        try (var served = new Served(cluster.ports())) {
            var call = call(served, null, null);
            var acknowledgements = new LinkedBlockingQueue<Runnable>();
            for (int i = 0; i < 5; i++) {
                call.write(request(1));
                call.read();
            }
            cluster.acknowledger = acknowledgements::add;
            call.write(request(1));
            Runnable acknowledge = acknowledgements.take();
            cluster.intake.expectBeat(3600 * SECOND);
            acknowledge.run();
            assertThat(call.read().getOutcomesCount()).isEqualTo(1);
            call.write(request(2));
            while (acknowledgements.isEmpty()) {
                passTo(cluster.nowNanos.get() + SECOND);
            }
            assertThat(cluster.writes).hasValue(8);
        }
    }

    @Test
    void writesThatWaitBehindManyBadLinesAreRefusedAndHoldNothingBack() throws Exception {
        try (var served = new Served(cluster.ports())) {
            cluster.onWrite = (seq, arrival) -> {
                arrivals.add(arrival);
                cluster.nowNanos.addAndGet(SECOND);
                while (seq == 2 && cluster.intake.handedNanos() < SECOND) {
                    Thread.onSpinWait();
                }
            };
            String reply = served.raw(Served.rawPost("/v1/write", line(1) + "x\n".repeat(300) + line(2)));
            assertThat(reply.lines())
                    .filteredOn(line -> line.contains("invalid"))
                    .hasSize(300);
            assertThat(arrivals).extracting(Arrival::kind).containsExactly(Kind.LIVE, Kind.OBSTRUCTED);
        }
    }

    @Test
    void aCrowdOfStreamsThatCameAtOnceAllOpenAndAWriteAmongThemIsLive() throws Exception {
        try (var served = new Served(cluster.ports(), 1)) {
            CountDownLatch resume = stopLoop(call(served, "false", null));
            List<Socket> crowd = new ArrayList<>();
            for (int i = 0; i < 100; i++) {
                crowd.add(served.connect());
                send(
                        crowd.get(i),
                        i == 50
                                ? Served.rawPost("/v1/write", line(1))
                                : Served.rawPost("/v1/watch", "\n".repeat(i * 50)));
            }
            resume.countDown();
            assertThat(arrivals.take().kind()).isEqualTo(Kind.LIVE);
            for (Socket socket : crowd) {
                try (socket) {
                    assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
                            .isEqualTo("HTTP/1.1 200");
                }
            }
        }
    }

    @Test
    void aMisspeltWishIsAnError() throws Exception {
        try (var served = new Served(cluster.ports())) {
            assertThat(served.post("/v1/write?live=no", line(1)).body()).contains("live must be true or false");
            assertThatThrownBy(() -> call(served, "no", null)).hasMessageContaining("starling-live must be true or");
            assertThatThrownBy(() -> call(served, null, "5")).hasMessageContaining("a whole number from 20");
            assertThat(arrivals).isEmpty();
        }
    }

    /** Each step of the clock is one write, on an old connection or a new one, while three loops stop at random. */
    @ParameterizedTest
    @ValueSource(ints = {0, Loops.FEW_CONNECTIONS})
    void noTimeIsEverPastAWriteThatHasNotBeenHandedOver(int earlierConnections) throws Exception {
        Map<Long, Long> claimed = new ConcurrentHashMap<>();
        cluster.onWrite = (seq, arrival) -> {
            if (arrival.kind() == Kind.BULK) {
                Uninterruptibles.sleepUninterruptibly(seq, TimeUnit.MILLISECONDS);
            } else {
                claimed.put(seq, Math.max(arrival.earliestNanos(), cluster.intake.handedNanos()));
            }
        };
        var random = new Random(14);
        List<Socket> sockets = new ArrayList<>();
        List<Socket> earlier = new ArrayList<>();
        int writes = 600;
        try (var served = new Served(cluster.ports(), 3)) {
            for (int i = 0; i < earlierConnections; i++) {
                earlier.add(served.connect());
            }
            var stoppers =
                    List.of(call(served, "false", null), call(served, "false", null), call(served, "false", null));
            for (long seq = 1; seq <= writes; seq++) {
                if (sockets.isEmpty() || random.nextInt(8) == 0) {
                    sockets.add(served.connect());
                    sockets.get(sockets.size() - 1).setTcpNoDelay(true);
                    send(
                            sockets.get(sockets.size() - 1),
                            "POST /v1/write HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n");
                }
                Socket socket = sockets.get(Math.max(0, sockets.size() - 1 - random.nextInt(4)));
                send(socket, Integer.toHexString(line(seq).length()) + "\r\n" + line(seq) + "\r\n");
                cluster.nowNanos.addAndGet(SECOND);
                cluster.intake.handedNanos();
                if (random.nextInt(10) == 0) {
                    stoppers.get(random.nextInt(3)).write(requestWithSeq(random.nextInt(15)));
                }
                Thread.sleep(random.nextInt(2));
            }
            passTo(writes * SECOND);
            assertThat(cluster.writes.get()).isGreaterThanOrEqualTo(writes);
            // A write may reach the other end of loopback a moment after it was sent, so it has one step of grace.
            claimed.forEach(
                    (seq, nanos) -> assertThat(nanos).as("write %d", seq).isLessThanOrEqualTo(seq * SECOND));
        } finally {
            sockets.addAll(earlier);
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    /** Moves the clock, and waits until the intake has followed. */
    private void passTo(long nanos) throws InterruptedException {
        cluster.nowNanos.set(nanos);
        while (cluster.intake.handedNanos() < nanos) {
            Thread.sleep(1);
        }
    }

    private long timeAfterPolls(Served served) throws Exception {
        for (int i = 0; i < 3; i++) {
            served.get("/readyz");
        }
        return cluster.intake.handedNanos();
    }

    /** Returns once the call's loop is stuck in a write. */
    private CountDownLatch stopLoop(BlockingClientCall<WriteRequest, WriteReply> stopper) throws Exception {
        var stopped = new CountDownLatch(1);
        var resume = new CountDownLatch(1);
        cluster.onWrite = (seq, arrival) -> {
            noteArrivals();
            stopped.countDown();
            Uninterruptibles.awaitUninterruptibly(resume);
        };
        stopper.write(request(1));
        stopped.await();
        return resume;
    }

    private static BlockingClientCall<WriteRequest, WriteReply> call(Served served, String live, String patienceMs)
            throws Exception {
        return call(served.grpc(), live, patienceMs);
    }

    /** Returns once the node has answered an empty request. */
    private static BlockingClientCall<WriteRequest, WriteReply> call(Channel channel, String live, String patienceMs)
            throws Exception {
        var headers = new Metadata();
        if (live != null) {
            headers.put(WriteHeaders.LIVE, live);
        }
        if (patienceMs != null) {
            headers.put(WriteHeaders.PATIENCE_MS, patienceMs);
        }
        var call = StarlingGrpc.newBlockingV2Stub(channel)
                .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
                .write();
        call.write(request(0));
        call.read();
        return call;
    }

    private static WriteRequest request(int writes) {
        return WriteRequest.newBuilder()
                .addAllWrites(Collections.nCopies(
                        writes, Write.newBuilder().setId("car").setSeq(1).build()))
                .build();
    }

    private static WriteRequest requestWithSeq(long seq) {
        return WriteRequest.newBuilder()
                .addWrites(Write.newBuilder().setSeq(seq))
                .build();
    }

    private static String line(long seq) {
        return "{\"op\":\"update\",\"id\":\"car\",\"seq\":" + seq + ",\"lon\":13.4,\"lat\":52.5}\n";
    }

    private static void send(Socket socket, String text) {
        try {
            socket.getOutputStream().write(text.getBytes(UTF_8));
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }
}
