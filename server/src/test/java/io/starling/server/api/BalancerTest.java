package io.starling.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.stub.MetadataUtils;
import io.starling.api.PackedResults;
import io.starling.api.WriteHeaders;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Progress;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.Result;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.StatusRequest;
import io.starling.api.v1.WatchFrame;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.AdminPort.Duty;
import io.starling.cluster.port.Arrival;
import io.starling.model.Limits;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a load balancer needs of a node: that one which stands by answers, health checks, and gRPC over HTTP/1.1. */
@Timeout(Served.PATIENCE_SECONDS)
class BalancerTest {
    private static final String UPDATE = "{\"op\":\"update\",\"id\":\"car\",\"seq\":1,\"lon\":1,\"lat\":1}\n";
    private static final String CHUNK = Integer.toHexString(UPDATE.length()) + "\r\n" + UPDATE + "\r\n";

    /** A loop looks at the clock a few times in each turn. */
    private static final int LOOKS_OF_MANY_TURNS = 50;

    private final ScriptedPorts near = new ScriptedPorts();
    private final ScriptedPorts far = new ScriptedPorts();
    private Served node;
    private Served gateway;

    @BeforeEach
    void start() throws IOException {
        node = new Served(near.ports());
        gateway = new Served(far.ports());
        far.nodeName = "far";
    }

    @AfterEach
    void stop() {
        node.close();
        gateway.close();
    }

    private static void standBy(ScriptedPorts ports, boolean leaving, int... gateways) {
        ports.outage = Optional.of("stands by");
        ports.duty = new Duty(
                leaving,
                Arrays.stream(gateways).mapToObj(port -> "127.0.0.1:" + port).toList());
    }

    private void passMillis(long millis) {
        near.nowNanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(millis));
        far.nowNanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(millis));
    }

    private String get(String path) throws IOException {
        return node.raw("GET " + path + " HTTP/1.1\r\n\r\n");
    }

    @Test
    void aNodeThatStandsByPassesOnAllButItsMetricsToAGatewayThatAnswers() throws Exception {
        var gone = new Served(new ScriptedPorts().ports());
        gone.close();
        standBy(near, false, gone.port, gateway.port);

        assertThat(get("/readyz")).contains("200 OK");
        assertThat(node.raw(Served.rawPost("/v1/write", UPDATE.repeat(200_000))).lines())
                .filteredOn(line -> line.contains("applied"))
                .hasSize(200_000);
        assertThat(near.writes).hasValue(0);
        var status = StarlingGrpc.newBlockingStub(node.grpc()).status(StatusRequest.getDefaultInstance());
        assertThat(status.getNodes(0).getName()).isEqualTo("far");
        try (var reader = node.watch("")) {
            assertThat(reader.send("{\"op\":\"ping\",\"token\":1}").statusCode())
                    .isEqualTo(200);
        }

        standBy(near, true, gateway.port);
        assertThat(get("/readyz")).contains("503", "stands by");
        assertThat(get("/v1/status")).contains("far");
        standBy(near, false, gone.port);
        assertThat(get("/readyz")).contains("503", "stands by");
        assertThat(get("/metrics")).contains("up 1", "connection: close");
    }

    @Test
    void littleWaitsAtANodeThatStandsByForAReaderWhoTakesNothing() throws Exception {
        standBy(near, false, gateway.port);
        try (var socket = node.connectUnread()) {
            socket.write(ISO_8859_1.encode(
                    Served.rawPost("/v1/watch", "{\"op\":\"watch\",\"query\":\"q\",\"ids\":[\"a\"]}")));
            var subscriber = far.subscribers.take();
            far.watchRequests.take();
            subscriber.frame(WatchFrame.newBuilder()
                    .addReceipts(Receipt.getDefaultInstance())
                    .build()
                    .toByteString());

            int lines = 0;
            do {
                subscriber.frame(resultOf64Kb(++lines));
                for (int i = 0; i < 100 && subscriber.backlogBytes() > 0; i++) {
                    Thread.sleep(5);
                    node.get("/readyz"); // Both nodes have had turns, however slow the machine is.
                }
            } while (subscriber.backlogBytes() == 0 && lines < 200);

            assertThat(lines).isLessThan(35);
        }
    }

    private static ByteString resultOf64Kb(int round) {
        var members = Change.newBuilder().setReset(true);
        for (int key = 0; key < 500; key++) {
            members.addEntered(Member.newBuilder().setKey(key).setId("x".repeat(50) + round + "-" + key));
        }
        return PackedResults.pack(
                        WatchFrame.newBuilder().addResults(Result.newBuilder().setChange(members)))
                .toByteString();
    }

    @Test
    void twoNodesThatTakeEachOtherForTheGatewayRefuse() throws Exception {
        standBy(near, false, gateway.port);
        standBy(far, false, node.port);
        assertThat(get("/readyz")).contains("503", "stands by");
    }

    @Test
    void aGatewayThatComesToStandByHangsUp() throws Exception {
        try (Socket idle = node.connect()) {
            idle.getOutputStream().write("GET /readyz HTTP/1.1\r\n\r\n".getBytes(ISO_8859_1));
            assertThat(idle.getInputStream().read()).isEqualTo('H');
            var call = StarlingGrpc.newBlockingV2Stub(node.grpc()).watch();
            near.subscribers.take();
            standBy(near, false, gateway.port);
            assertThat(new String(idle.getInputStream().readAllBytes(), ISO_8859_1))
                    .endsWith("{\"ready\":true}\n");
            near.streamClosed.await();
            call.cancel("over", null);
        }
    }

    @Test
    void writesThatWaitedOnTheirWayWhileResultsWereCalledFreshNeverApply() throws Exception {
        try (var cable = new Cable(gateway.port)) {
            standBy(near, false, cable.port());
            try (Socket socket = node.connect()) {
                BufferedReader lines = startWriting(socket);
                while (!lines.readLine().contains("applied")) {}
                cable.cut();
                socket.getOutputStream().write(CHUNK.getBytes(ISO_8859_1));
                while (!cable.held.take().contains("car")) {}
                long allowance = TimeUnit.MILLISECONDS.toNanos(Limits.STANDBY_WAIT_MS);
                long vouched = far.nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(1)) - allowance;
                while (far.intake.handedNanos() < vouched) {
                    Thread.onSpinWait();
                }
                assertThat(far.intake.handedNanos()).isEqualTo(vouched);
                cable.mend();
                assertThat(far.refusals.take()).contains("the node that passed them on");
                assertThat(far.writes).hasValue(1);
            }
        }
    }

    @Test
    void writesThatWaitedOutAPauseOfTheNodeThatStandsByNeverApply() throws Exception {
        standBy(near, false, gateway.port);
        try (Socket socket = node.connect()) {
            BufferedReader lines = startWriting(socket);
            while (!lines.readLine().contains("applied")) {}
            var resumed = new CountDownLatch(1);
            near.clock = () -> {
                Uninterruptibles.awaitUninterruptibly(resumed);
                return near.nowNanos.get();
            };
            socket.getOutputStream().write(CHUNK.getBytes(ISO_8859_1));
            passMillis(2 * Limits.STANDBY_WAIT_MS); // Too short for the node to hang up.
            while (far.intake.handedNanos() < TimeUnit.MILLISECONDS.toNanos(Limits.STANDBY_WAIT_MS)) {
                Thread.onSpinWait();
            }
            resumed.countDown();
            for (String line = ""; !line.contains("refused"); line = lines.readLine()) {
                assertThat(line).doesNotContain("applied");
            }
            assertThat(far.refusals.take()).contains("the node that passed them on");
            assertThat(far.writes).hasValue(1);
        }
    }

    @Test
    void aNodeThatStandsByHangsUpOnAWriterThatItCouldNotPassOn() throws Exception {
        try (var cable = new Cable(gateway.port)) {
            cable.cut();
            standBy(near, false, cable.port());
            try (Socket socket = node.connect()) {
                BufferedReader lines = startWriting(socket);
                while (!lines.readLine().contains("refused")) {}
                cable.mend();
                while (readOrNull(lines) != null) {}
            }
            while (!get("/readyz").contains("200 OK")) {}
        }
    }

    /** Each way takes this long. A first write needs two round trips. */
    @ParameterizedTest
    @ValueSource(ints = {Limits.STANDBY_WAIT_MS * 2 / 3, Limits.STANDBY_WAIT_MS / 3})
    void aLinkThatIsTooSlowForAnyWriteOrForAFirstOneMakesTheNodeUnready(int delayMs) throws Exception {
        near.self = NodeStatus.newBuilder().setCaughtUp(true).build();
        try (var cable = new Cable(gateway.port)) {
            standBy(near, false, cable.port());
            while (!get("/settledz").contains("200 OK")) {}
            while (!get("/readyz").contains("200 OK")) {}
            var slowForLong = new CountDownLatch(1);
            var quickAgain = new CountDownLatch(1);
            cable.onLinkPiece = () -> {
                if (near.nanos() < TimeUnit.SECONDS.toNanos(2)) {
                    passMillis(delayMs);
                } else {
                    slowForLong.countDown();
                    Uninterruptibles.awaitUninterruptibly(quickAgain);
                }
            };
            slowForLong.await();
            assertThat(get("/readyz")).contains("503");
            assertThat(get("/settledz")).contains("503", "no quick link");
            quickAgain.countDown();
            while (!get("/readyz").contains("200 OK")) {}
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 1400})
    void aNodeWhoseLargePacketsAreLostHangsUpOnTheWriterAndIsUnready(int largestBytes) throws Exception {
        try (var cable = new Cable(gateway.port)) {
            standBy(near, false, cable.port());
            while (!get("/readyz").contains("200 OK")) {}
            cable.largestBytes = largestBytes;
            try (Socket socket = node.connect()) {
                socket.getOutputStream()
                        .write(Served.rawPost("/v1/write", UPDATE.repeat(50)).getBytes(ISO_8859_1));
                cable.onLinkPiece = () -> passMillis(25); // A question and its answer, every 50 ms.
                cable.linkLost.await();
                passMillis(500);
                assertThat(catchThrowable(socket.getInputStream()::read)).isNull();
                assertThat(near.nanos()).isLessThan(TimeUnit.SECONDS.toNanos(4));
            }
            assertThat(get("/readyz")).contains("503");
            cable.largestBytes = Integer.MAX_VALUE;
            passMillis(1001); // The node gives up the link that it has tried meanwhile.
            while (!get("/readyz").contains("200 OK")) {}
        }
    }

    @Test
    @ExpectedToFail(
            value =
                    "known-36: the first plain write at a node that stands by comes before its gateway leaves time for it",
            withExceptions = AssertionError.class)
    void theFirstWriteAtANodeThatStandsByApplies() throws Exception {
        try (var cable = new Cable(gateway.port)) {
            cable.cut();
            standBy(near, false, cable.port());
            try (Socket socket = node.connect()) {
                BufferedReader lines = startWriting(socket);
                cable.held.take();
                passMillis(1);
                cable.mend();
                assertThat(firstOutcome(lines)).contains("applied");
            }
        }
    }

    @Test
    @ExpectedToFail(
            value = "K130: a gateway leaves time for the writes that may be on their way from a node that stands by",
            withExceptions = AssertionError.class)
    void aCallerOfANodeThatStandsByCostsNoResultAnyOfItsMargin() throws Exception {
        standBy(near, false, gateway.port);
        try (Socket socket = node.connect()) {
            firstOutcome(startWriting(socket));

            assertThat(far.intake.allowanceNanos()).isZero();
        }
    }

    @Test
    void aWriteWithoutAStampLooksNewThoughItWaitedInABalancer() throws Exception {
        try (var balancer = new Cable(gateway.port);
                var socket = new Socket(InetAddress.getLoopbackAddress(), balancer.port())) {
            balancer.cut();
            BufferedReader lines = startWriting(socket);
            balancer.held.take();
            passMillis(1000);
            while (far.intake.handedNanos() < far.nanos()) {
                Thread.onSpinWait();
            }
            balancer.mend();
            assertThat(firstOutcome(lines)).contains("applied");
        }
    }

    @Test
    void progressLooksNewToAReaderWhoDoesNotPingThoughItWaitedInABalancer() throws Exception {
        try (var balancer = new Cable(gateway.port);
                var socket = new Socket(InetAddress.getLoopbackAddress(), balancer.port())) {
            socket.getOutputStream().write(Served.rawPost("/v1/watch", "").getBytes(ISO_8859_1));
            var lines = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
            while (!lines.readLine().contains("\"stream\"")) {}
            balancer.cut();
            far.subscribers
                    .take()
                    .frame(WatchFrame.newBuilder()
                            .setProgress(Progress.newBuilder().setSnapshot(1))
                            .build()
                            .toByteString());
            balancer.held.take();
            passMillis(1000);
            balancer.mend();
            assertThat(lines.lines()
                            .filter(line -> line.contains("progress"))
                            .findFirst()
                            .orElseThrow())
                    .doesNotContain("\"stale\":true");
        }
    }

    @Test
    void nothingIsPassedToAnotherClusterAtAGatewaysAddress() throws Exception {
        far.cluster = 2;
        standBy(near, false, gateway.port);
        assertThat(node.raw(Served.rawPost("/v1/write", UPDATE))).contains("\"refused\"");
        assertThat(far.writes).hasValue(0);
    }

    @Test
    void aGatewayThatKeepsRefusingHangsUp() throws Exception {
        try (Socket socket = node.connect()) {
            BufferedReader lines = startWriting(socket);
            while (!lines.readLine().contains("applied")) {}
            var call = StarlingGrpc.newBlockingV2Stub(node.grpc()).write();
            call.write(WriteRequest.newBuilder()
                    .addWrites(Write.getDefaultInstance())
                    .build());
            call.read();
            near.outage = Optional.of("cut off");
            assertThat(node.get("/readyz").headers().allValues("connection")).containsExactly("close");
            near.lasting = true;
            while (readOrNull(lines) != null) {}
            assertThatThrownBy(call::read).hasMessageContaining("UNAVAILABLE");
        }
    }

    @Test
    void theCallersOfANodeThatStandsByLearnOfItsDrain() throws Exception {
        standBy(near, false, gateway.port);
        var health = HealthGrpc.newBlockingStub(node.grpc());
        var question = HealthCheckRequest.getDefaultInstance();
        assertThat(health.check(question).getStatus()).isEqualTo(ServingStatus.SERVING);
        assertThat(node.get("/readyz").statusCode()).isEqualTo(200);
        standBy(near, true, gateway.port);
        assertThat(node.get("/readyz").statusCode()).isEqualTo(503);
        assertThat(health.check(question).getStatus()).isEqualTo(ServingStatus.NOT_SERVING);
        assertThat(gateway.get("/readyz").statusCode()).isEqualTo(200);
    }

    /** Each write follows a quiet spell, which the node can tell from a pause only by its polls. */
    @Test
    void aShortPatienceIsEnoughThroughANodeThatStandsBy() throws Exception {
        var looks = new AtomicInteger();
        near.clock = () -> {
            looks.incrementAndGet();
            return near.nowNanos.get();
        };
        BlockingQueue<Arrival.Kind> kinds = new LinkedBlockingQueue<>();
        far.onArrival = arrival -> kinds.add(arrival.kind());
        standBy(near, false, gateway.port);
        var headers = new Metadata();
        headers.put(WriteHeaders.PATIENCE_MS, String.valueOf(Limits.LEAST_PATIENCE_MS));
        var call = StarlingGrpc.newBlockingV2Stub(node.grpc())
                .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
                .write();
        call.write(WriteRequest.getDefaultInstance());
        call.read();
        kinds.clear();
        for (int i = 0; i < 8; i++) {
            passMillis(Limits.LEAST_PATIENCE_MS * 3 / 2);
            for (looks.set(0); looks.get() < LOOKS_OF_MANY_TURNS; ) {
                Thread.sleep(1);
            }
            gateway.get("/readyz"); // Its loop has polled too.
            call.write(WriteRequest.newBuilder()
                    .addWrites(Write.getDefaultInstance())
                    .build());
            call.read();
            assertThat(kinds.take()).isEqualTo(Arrival.Kind.LIVE);
        }
        assertThat(near.writes).hasValue(0);
    }

    /** Sends the first line of a chunked body, and returns the response. */
    private static BufferedReader startWriting(Socket socket) throws IOException {
        socket.getOutputStream()
                .write(("POST /v1/write HTTP/1.1\r\nStarling-May-Repeat: false\r\nTransfer-Encoding: chunked\r\n\r\n"
                                + CHUNK)
                        .getBytes(ISO_8859_1));
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
    }

    private static String firstOutcome(BufferedReader lines) {
        return lines.lines()
                .filter(line -> line.contains("outcome"))
                .findFirst()
                .orElseThrow();
    }

    private static String readOrNull(BufferedReader lines) throws IOException {
        try {
            return lines.readLine();
        } catch (SocketException reset) {
            return null;
        }
    }

    @Test
    void aNodeThatIsCutOffEndsItsStreamsAndRefusesNewWrites() throws Exception {
        try (var cable = new Cable(gateway.port)) {
            standBy(near, false, cable.port());
            try (var reader = node.watch("")) {
                cable.cut();
                cable.held.take();
                passMillis(500);
                assertThatThrownBy(reader::line).isInstanceOf(IOException.class);
            }
            assertThat(node.raw(Served.rawPost("/v1/write", UPDATE))).contains("\"refused\"");
            cable.mend();
            while (!get("/readyz").contains("200 OK")) {}
            assertThat(node.raw(Served.rawPost("/v1/write", UPDATE))).contains("\"applied\"");
        }
    }

    @Test
    void postsStillReachAStreamAfterItsNodeHasBecomeAGateway() throws Exception {
        String ping = "{\"op\":\"ping\",\"token\":1}";
        standBy(near, false, gateway.port);
        try (var reader = node.watch("")) {
            near.duty = Duty.SERVING;
            near.outage = Optional.empty();
            String post = Served.rawPost("/v1/watch/" + reader.id, ping);
            assertThat(node.raw(post)).as("while its gateway is no member").contains("404");
            near.nodeApi = "127.0.0.1:" + gateway.port;
            assertThat(node.raw(post)).contains("200 OK", "{\"lines\":1}");
            assertThat(far.watchRequests.take().getOps(0).hasPing()).isTrue();
            String guess = reader.id.substring(0, 12) + "x".repeat(24);
            assertThat(node.raw(Served.rawPost("/v1/watch/" + guess, ping))).contains("404");
        }
    }

    @Test
    void withoutAnIdAPostThatItsSenderHasGivenUpRepeatsNothing() throws Exception {
        String unwatch = "{\"op\":\"unwatch\",\"query\":\"%s\"}";
        near.nodeApi = "127.0.0.1:" + gateway.port;
        try (var reader = gateway.watch("")) {
            String path = "/v1/watch/" + reader.id;
            for (Served through : List.of(gateway, node)) {
                assertThat(through.post(path, unwatch.formatted("a")).body()).contains("{\"lines\":1}");
                assertThat(givenUp(through, path, unwatch.formatted("a"))).contains("409", "Starling-Request-Id");
                assertThat(through.post(path, unwatch.formatted("a") + "\n" + unwatch.formatted("b"))
                                .body())
                        .contains("{\"lines\":2}");
            }
            assertThat(node.raw(Served.rawPost(path, unwatch.formatted("new")))).contains("200 OK");
            assertThat(far.watchRequests.stream().flatMap(request -> request.getOpsList().stream()))
                    .extracting(WatchOp::getUnwatch)
                    .containsExactly("a", "a", "b", "a", "a", "b", "new");
        }
    }

    @Test
    void aNumberedPostAppliesOnceAndNeverAfterALaterOne() throws Exception {
        String unwatch = "{\"op\":\"unwatch\",\"query\":\"%s\"}";
        near.nodeApi = "127.0.0.1:" + gateway.port;
        try (var reader = gateway.watch("")) {
            String path = "/v1/watch/" + reader.id + "?post=";
            for (Served through : List.of(gateway, node)) {
                assertThat(through.post(path + 2, unwatch.formatted("second")).body())
                        .contains("{\"lines\":1}");
                assertThat(through.post(path + 1, unwatch.formatted("first")).statusCode())
                        .isEqualTo(409);
            }
            node.post(path + 3, unwatch.formatted("third"));
            assertThat(far.watchRequests.stream().flatMap(request -> request.getOpsList().stream()))
                    .extracting(WatchOp::getUnwatch)
                    .containsExactly("second", "third");
        }
    }

    @Test
    void withoutAnIdADrainThatItsSenderHasGivenUpIsRefused() throws Exception {
        assertThat(givenUp(gateway, "/v1/drain", "{\"node\":\"a\"}")).contains("409", "Starling-Request-Id");
    }

    /** The post waits behind a write, which is answered only once the sender has closed its side. */
    private String givenUp(Served at, String path, String body) throws Exception {
        var acknowledgements = new LinkedBlockingQueue<Runnable>();
        (at == gateway ? far : near).acknowledger = acknowledgements::add;
        String write = Served.rawPost("/v1/write", UPDATE).replace("HTTP/1.0", "HTTP/1.1");
        try (Socket socket = at.connect()) {
            socket.getOutputStream().write((write + Served.rawPost(path, body)).getBytes(ISO_8859_1));
            socket.shutdownOutput();
            acknowledgements.take().run();
            return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
        }
    }

    @Test
    void aLateCopyOfAPostUndoesNothingThatCameAfterIt() throws Exception {
        String unwatch = "{\"op\":\"unwatch\",\"query\":\"%s\"}\n";
        near.nodeApi = "127.0.0.1:" + gateway.port;
        try (var reader = gateway.watch("")) {
            String path = "/v1/watch/" + reader.id;
            gateway.post(path, unwatch.formatted("a"), "Starling-Request-Id", "1");
            gateway.post(path, unwatch.formatted("b"), "Starling-Request-Id", "2");

            assertThat(node.post(path, unwatch.formatted("a"), "Starling-Request-Id", "1")
                            .body())
                    .contains("{\"lines\":1}");
            // The first copy of this one broke off after a line.
            node.post(path, unwatch.formatted("b") + unwatch.formatted("c"), "Starling-Request-Id", "2");
            node.post(path, unwatch.formatted("d"));
            assertThat(far.watchRequests.stream().flatMap(request -> request.getOpsList().stream()))
                    .extracting(WatchOp::getUnwatch)
                    .containsExactly("a", "b", "c", "d");
        }
    }

    @Test
    void aWriteThatAProxyHasRepeatedWithoutAWordIsNotCalledRefused() throws Exception {
        gateway.post("/v1/write", UPDATE);
        near.outage = Optional.of("cut off");

        assertThat(node.post("/v1/write", UPDATE).body()).doesNotContain("\"refused\"");
    }

    @Test
    void aMarkThatAProxyHasRepeatedWithoutAWordIsNotCalledRefused() throws Exception {
        String claim = "{\"op\":\"mark\",\"id\":\"car\",\"key\":\"ride\",\"add\":[\"busy\"]}\n";
        gateway.post("/v1/write", claim);
        near.outage = Optional.of("cut off");

        assertThat(node.post("/v1/write", claim + UPDATE).body().lines())
                .satisfiesExactly(
                        mark -> assertThat(mark).contains("\"unknown\"").doesNotContain("until"),
                        report -> assertThat(report).contains("\"unknown\"").doesNotContain("until"));
        assertThat(node.post("/v1/write", claim, "Starling-May-Repeat", "false").body())
                .contains("\"refused\"");
    }

    @Test
    void aWriteThatAProxyMayHaveRepeatedIsNeverCalledRefused() throws Exception {
        near.outage = Optional.of("cut off");
        assertThat(node.post("/v1/write", UPDATE, "Starling-May-Repeat", "false")
                        .body())
                .contains("\"refused\"");
        assertThat(node.post("/v1/write", UPDATE, "Starling-May-Repeat", "true").body())
                .contains("\"unknown\"", "\"retryAfterMs\":250", "cut off");
        assertThat(node.post("/v1/write", UPDATE, "X-Forwarded-For", "192.0.2.1")
                        .body())
                .contains("\"unknown\"");
        assertThat(node.post("/v1/write", UPDATE, "Via", "1.1 proxy", "Starling-May-Repeat", "false")
                        .body())
                .contains("\"refused\"");
        var headers = new Metadata();
        headers.put(WriteHeaders.MAY_REPEAT, "true");
        var call = StarlingGrpc.newBlockingV2Stub(node.grpc())
                .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
                .write();
        call.write(
                WriteRequest.newBuilder().addWrites(Write.getDefaultInstance()).build());
        assertThat(call.read().getOutcomesList()).containsExactly(Outcome.UNKNOWN);
    }

    @Test
    void healthFollowsReadinessAndReflectionGivesTheFiles() throws Exception {
        var channel = node.grpc();
        var health = HealthGrpc.newBlockingStub(channel).watch(HealthCheckRequest.getDefaultInstance());
        assertThat(health.next().getStatus()).isEqualTo(ServingStatus.SERVING);
        near.outage = Optional.of("cut off");
        assertThat(health.next().getStatus()).isEqualTo(ServingStatus.NOT_SERVING);

        var reflection = ServerReflectionGrpc.newBlockingV2Stub(channel).serverReflectionInfo();
        reflection.write(ServerReflectionRequest.newBuilder()
                .setFileContainingSymbol("starling.v1.Starling")
                .build());
        assertThat(reflection.read().getFileDescriptorResponse().getFileDescriptorProtoList())
                .contains(WriteRequest.getDescriptor().getFile().toProto().toByteString());
    }

    @Test
    void grpcPassesAsHttp1ButNotFromAnotherSite() throws Exception {
        var request = WriteRequest.newBuilder()
                .addWrites(Write.newBuilder().setId("car").setSeq(1))
                .build();
        String message = "\0\0\0\0" + (char) request.getSerializedSize()
                + request.toByteString().toString(ISO_8859_1);
        assertThat(callOverHttp1("starling.v1.Starling/Write", "", message + message))
                .contains("grpc-status: 0");
        assertThat(near.writes).hasValue(2);
        assertThat(callOverHttp1("starling.v1.Starling/Write", "", message.substring(0, 7)))
                .contains("grpc-status: 3", "cut short");
        assertThat(callOverHttp1(
                        "starling.v1.Starling/Write", "Starling-Cluster: 1234\r\nodd!: 1\r\na-bin: 1\r\n", message))
                .contains("grpc-status: 14");
        assertThat(callOverHttp1("starling.v1.Starling/Write", "starling-live: 100%\r\n", ""))
                .contains("grpc-status: 3", "not '100%25'");
        assertThat(callOverHttp1("grpc.reflection.v1.ServerReflection/ServerReflectionInfo", "", "\0\0\0\0\2:\0"))
                .contains("starling.v1.Starling", "grpc-status: 0");
        assertThat(callOverHttp1("starling.v1.Starling/Write", "Host: rebound.test\r\n", message))
                .contains("404");
        assertThat(near.writes).hasValue(2);
    }

    /** Returns the response up to the end of its trailers, or the first line of one that is no call's. */
    private String callOverHttp1(String method, String headers, String body) throws IOException {
        try (Socket socket = node.connect()) {
            String head = "POST /" + method + " HTTP/1.1\r\nContent-Type: application/grpc\r\n" + headers;
            socket.getOutputStream()
                    .write((head + "Content-Length: " + body.length() + "\r\n\r\n" + body).getBytes(ISO_8859_1));
            var lines = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
            var response = new StringBuilder(lines.readLine());
            while (response.indexOf("200 OK") >= 0 && response.indexOf("grpc-message") < 0) {
                response.append(lines.readLine());
            }
            return response.toString();
        }
    }
}
