package io.starling.server.api;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.server.api.Served.rawPost;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Answer;
import io.starling.api.v1.Member;
import io.starling.api.v1.NodeStatus;
import io.starling.model.Limits;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(Served.PATIENCE_SECONDS)
class HttpProtocolTest {
    private static final String NEAREST = "{\"nearest\":{\"lon\":1,\"lat\":2,\"k\":1}}";

    private final ScriptedPorts cluster = new ScriptedPorts();
    private Served served;

    @BeforeEach
    void start() throws Exception {
        served = new Served(cluster.ports(), Access.open(), null, 4 << 20, 100);
    }

    @AfterEach
    void stop() {
        served.close();
    }

    private static String update(int seq) {
        return "{\"op\":\"update\",\"id\":\"car-" + seq + "\",\"seq\":" + seq + ",\"lon\":1,\"lat\":2}\n";
    }

    private static String updates(int count) {
        return IntStream.range(0, count).mapToObj(HttpProtocolTest::update).collect(Collectors.joining());
    }

    private static void assertAllApplied(String response, int count) {
        List<String> lines =
                response.lines().filter(line -> line.startsWith("{")).toList();
        assertThat(lines.size()).isEqualTo(count);
        for (int i = 0; i < count; i++) {
            assertThat(lines.get(i))
                    .isEqualTo("{\"id\":\"car-" + i + "\",\"outcome\":\"applied\",\"snapshot\":" + i + "}");
        }
    }

    @Test
    void aClientThatReadsOnlyAfterSendingGetsRepliesFarOverTheMemoryBudget() throws Exception {
        assertAllApplied(served.raw(rawPost("/v1/write", updates(400_000))), 400_000);
    }

    @Test
    void longLinesGoToTheLedgerInSmallRequests() throws Exception {
        String tags =
                IntStream.range(0, 8).mapToObj(i -> "\"%0125d\"".formatted(i)).collect(Collectors.joining(","));
        String line = "{\"op\":\"update\",\"id\":\"car\",\"seq\":%d,\"lon\":1,\"lat\":1,\"tags\":[" + tags + "]}\n";
        List<Long> firsts = Collections.synchronizedList(new ArrayList<>());
        cluster.onWrite = (seq, arrival) -> firsts.add(seq);

        served.post(
                "/v1/write",
                IntStream.range(0, 10_000).mapToObj(line::formatted).collect(Collectors.joining()));

        firsts.add(10_000L);
        assertThat(IntStream.range(1, firsts.size()).mapToLong(i -> firsts.get(i) - firsts.get(i - 1)))
                .isNotEmpty()
                .allMatch(lines -> lines < 300);
    }

    /** nginx sends no more of a body once the reply has begun. */
    @Test
    void theReplyToABodyOfKnownLengthWaitsForItsEnd() throws Exception {
        String line = "{\"op\":\"update\",\"id\":\"car\",\"seq\":1,\"lon\":1,\"lat\":1}\n";
        byte[] request = Served.rawPost("/v1/write", line.repeat(50_001)).getBytes(UTF_8);
        try (Socket socket = served.connect()) {
            socket.getOutputStream().write(request, 0, request.length - line.length());
            while (cluster.acknowledged.get() < 50_000) {
                Thread.sleep(1);
            }
            assertThat(socket.getInputStream().available()).isZero();
            socket.getOutputStream().write(line.getBytes(UTF_8));
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8).lines())
                    .filteredOn(reply -> reply.contains("applied"))
                    .hasSize(50_001);
        }
    }

    @Test
    void aClientThatHasShutItsSideDownGetsALargeAnswerWhole() throws Exception {
        Member member = Member.newBuilder().setId("x".repeat(60)).build();
        cluster.answer = Answer.newBuilder()
                .addAllMembers(Collections.nCopies(200_000, member))
                .build();
        try (Socket socket = served.connect()) {
            socket.getOutputStream().write(rawPost("/v1/query", NEAREST).getBytes(UTF_8));
            socket.shutdownOutput();
            Thread.sleep(500); // Usually enough for the socket to fill. The answer must be whole either way.
            String response = new String(socket.getInputStream().readAllBytes(), UTF_8);
            assertThat(response.split(member.getId()).length - 1).isEqualTo(200_000);
        }
    }

    @Test
    void repliesKeepTheirOrderWhenBatchesAreAcknowledgedBackwards() throws Exception {
        var held = new LinkedBlockingQueue<Runnable>();
        cluster.acknowledger = held::add;
        var response = new CompletableFuture<String>();
        new Thread(() -> {
                    try {
                        response.complete(served.raw(rawPost("/v1/write", updates(100_000))));
                    } catch (Exception failure) {
                        response.completeExceptionally(failure);
                    }
                })
                .start();
        while (cluster.acknowledged.get() < 100_000) {
            Thread.sleep(30);
            assertThat(cluster.writes.get() - cluster.acknowledged.get())
                    .as("writes in flight")
                    .isLessThan(25_000);
            List<Runnable> batches = new ArrayList<>();
            held.drainTo(batches);
            Collections.reverse(batches);
            batches.forEach(Runnable::run);
        }
        assertAllApplied(response.get(), 100_000);
    }

    @Test
    void blankLinesCrlfAByteOrderMarkAndAMissingLastLineEndAreFine() throws Exception {
        String body = "\ufeff" + update(0).replace("\n", "\r\n") + "\n  \r\n"
                + update(1).strip();
        assertAllApplied(served.post("/v1/write", body).body(), 2);
    }

    @Test
    void aLineOverTheLimitFailsAloneAndNamesIt() throws Exception {
        String huge = "{\"id\":\"big\",\"x\":\"" + "x".repeat(Limits.WRITE_LINE_BYTES) + "\"}\n";
        assertThat(served.post("/v1/write", update(0) + huge + update(1)).body().lines())
                .satisfiesExactly(
                        line -> assertThat(line).contains("applied"),
                        line -> assertThat(line).contains("\"big\"", "invalid", "limit of 1048576 bytes"),
                        line -> assertThat(line).contains("applied"));
    }

    @Test
    void chunkedBodiesMayBreakAnywhereAndPipelinedRequestsAreAnsweredInOrder() throws Exception {
        String chunks =
                update(7).chars().mapToObj(c -> "1\r\n" + (char) c + "\r\n").collect(Collectors.joining());
        String response = served.raw(
                "POST /v1/write HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + chunks + "0\r\n\r\n"
                        + "POST /nowhere HTTP/1.1\r\nContent-Length: 3\r\n\r\nabc"
                        + "GET /v1/write HTTP/1.1\r\n\r\nHEAD /metrics HTTP/1.1\r\n\r\nGET /readyz?x=1 HTTP/1.1\r\n\r\n");
        assertThat(response)
                .containsSubsequence("200 OK", "car-7", "404 Not", "405 Method", "allow: POST", "200 OK", "\"ready\"")
                .doesNotContain("up 1");
    }

    @Test
    void headHasNoBodyHoweverLargeItWouldBe() throws Exception {
        cluster.nodeName = "x".repeat(200_000);
        int length = served.get("/v1/status").body().length();
        assertThat(served.raw("HEAD /v1/status HTTP/1.1\r\n\r\n"))
                .hasSizeLessThan(1000)
                .contains("content-length: " + length)
                .endsWith("\r\n\r\n");
    }

    @Test
    void anAnswerThatNobodyReadsCountsAgainstTheMemory() throws Exception {
        cluster.answer = Answer.newBuilder()
                .addAllMembers(Collections.nCopies(
                        400_000, Member.newBuilder().setId("x".repeat(60)).build()))
                .build();
        cluster.answerHeldBytes = 3 << 20;
        try (Socket stuck = served.connect()) {
            stuck.getOutputStream().write(rawPost("/v1/query", NEAREST).getBytes(UTF_8));
            assertThat(stuck.getInputStream().read()).isPositive();
            cluster.answer = Answer.getDefaultInstance();
            assertThat(served.post("/v1/query", NEAREST).body()).contains("limit of 4194304 bytes");
        }
    }

    @Test
    void aWaitingClientIsInvitedOrRefusedBeforeItSendsItsBody() throws Exception {
        String head = "POST /v1/query HTTP/1.1\r\nExpect: 100-continue\r\nConnection: close\r\nContent-Length: ";
        try (Socket socket = served.connect()) {
            socket.getOutputStream().write((head + NEAREST.length() + "\r\n\r\n").getBytes(UTF_8));
            assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
                    .isEqualTo("HTTP/1.1 100");
            socket.getOutputStream().write(NEAREST.getBytes(UTF_8));
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .contains("200 OK", "objects");
        }
        try (Socket socket = served.connect()) {
            socket.getOutputStream().write((head + "999999999\r\n\r\n").getBytes(UTF_8));
            assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
                    .isEqualTo("HTTP/1.1 413");
        }
    }

    @Test
    void brokenHttpGetsAnError() throws Exception {
        assertThat(served.raw("hello there\r\n\r\n")).contains("400 Bad", "not valid HTTP");
        assertThat(served.raw("GET / HTTP/1.1\r\nX: " + "x".repeat(40_000) + "\r\n\r\n"))
                .contains("431", "limit of 32768");
        assertThat(served.raw("POST /v1/query HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n"))
                .contains("400 Bad", "chunked");
        assertThat(served.post("/v1/write", "x", "Content-Encoding", "gzip").statusCode())
                .isEqualTo(415);
    }

    @Test
    void aBodyOverTheNodesBudgetIsRefusedAndGivesItsMemoryBack() throws Exception {
        for (int i = 0; i < 3; i++) {
            assertThat(served.raw(rawPost("/v1/query", " ".repeat(3 << 20) + NEAREST)))
                    .contains("503", "limit of 4194304 bytes");
            assertThat(served.raw(rawPost("/v1/query", " ".repeat(100_000) + NEAREST)))
                    .contains("200 OK");
        }
    }

    @Test
    void connectionsOverTheLimitAreToldSo() throws Exception {
        try (var small = new Served(cluster.ports(), Access.open(), null, 1 << 20, 1);
                var first = small.watch("")) {
            assertThat(first.id).hasSize(36);
            assertThat(small.raw("GET /readyz HTTP/1.1\r\n\r\n")).contains("503", "limit of 1 connections");
            assertThat(small.raw("GET /metrics HTTP/1.1\r\n\r\n")).contains("200 OK", "up 1");
        }
    }

    @Test
    void aNodeThatCannotAnswerSaysWhy() throws Exception {
        cluster.outage = Optional.of("cut off");
        for (var response : List.of(
                served.get("/readyz"),
                served.get("/v1/objects/a"),
                served.post("/v1/query", NEAREST),
                served.post("/v1/watch", ""))) {
            assertThat(response.statusCode()).isEqualTo(503);
            assertThat(response.body()).isEqualTo("{\"error\":\"cut off\"}\n");
        }
        assertThat(served.get("/readyz").headers().firstValueAsLong("starling-unready-ms"))
                .isPresent();
    }

    @Test
    void aNodeIsSettledOnceThisProcessHasCaughtUpAndWhileItIsReady() throws Exception {
        cluster.self = NodeStatus.newBuilder().setProcess(7).setCaughtUp(true).build();
        assertThat(served.get("/settledz").body()).contains("not caught up");
        cluster.self = NodeStatus.getDefaultInstance();
        assertThat(served.get("/settledz").statusCode()).isEqualTo(503);
        cluster.self = NodeStatus.newBuilder().setCaughtUp(true).build();
        assertThat(served.get("/settledz").statusCode()).isEqualTo(200);
        cluster.self = NodeStatus.getDefaultInstance();
        assertThat(served.get("/settledz").statusCode()).isEqualTo(200);
        cluster.outage = Optional.of("cut off");
        assertThat(served.get("/settledz").body()).contains("cut off");
    }

    @Test
    void aNodeIsNoLongerSettledOnceAnotherHasDied() throws Exception {
        cluster.self = NodeStatus.newBuilder().setCaughtUp(true).build();
        checkState(served.get("/settledz").statusCode() == 200);

        cluster.unsettled = "Node b is absent, and its copies are not replaced.";

        assertThat(served.get("/settledz").statusCode()).isEqualTo(503);
    }

    @Test
    void aReadinessProbeWaitsForTheRepairAfterAStartButDoesNotFailWithANeighbour() throws Exception {
        cluster.self = NodeStatus.newBuilder().setCaughtUp(true).build();
        cluster.unsettled = "some shards are still getting their third copy";
        assertThat(served.get("/settledz?once=true").statusCode()).isEqualTo(503);
        cluster.unsettled = "";
        cluster.stopObstacle = "b is stopping";
        assertThat(served.get("/settledz?once=true").statusCode()).isEqualTo(200);
        assertThat(served.get("/settledz").body()).contains("b is stopping");

        cluster.unsettled = "b is absent";

        assertThat(served.get("/settledz?once=true").statusCode()).isEqualTo(200);
        assertThat(served.get("/settledz", "User-Agent", "kube-probe/1.34").statusCode())
                .isEqualTo(200);
    }

    @Test
    void numbersHaveNoExponent() throws Exception {
        cluster.answer = Answer.newBuilder()
                .addMembers(
                        Member.newBuilder().setLonE7(-1).setLatE7(900_000_000).setMeters(2.00151144e7))
                .build();
        assertThat(served.post("/v1/query", NEAREST).body())
                .contains("\"lon\":-0.0000001,\"lat\":90.0,\"meters\":20015114.4,");
    }
}
