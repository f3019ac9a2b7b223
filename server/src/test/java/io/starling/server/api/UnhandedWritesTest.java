package io.starling.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import io.starling.api.CallHeaders;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.StatusRequest;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.AdminPort.Duty;
import io.starling.cluster.port.Tickets;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Live writes that reach a node's port, but not its gateway, leave tickets. */
@Timeout(Served.PATIENCE_SECONDS)
class UnhandedWritesTest {
    private static final String READER = "reader-0123456789";
    private static final String WRITER = "writer-0123456789";
    private static final String STATUS = "GET /v1/status HTTP/1.1\r\n\r\n";

    private static final String ROW = "{\"op\":\"remove\",\"id\":\"car\",\"seq\":1}\n";
    private static final String LIVE = "POST /v1/write HTTP/1.1\r\nContent-Length: 35\r\n\r\n" + ROW;
    private static final String LOAD = "POST /v1/write?live=false HTTP/1.1\r\nContent-Length: 35\r\n\r\n" + ROW;

    private final ScriptedPorts ports = new ScriptedPorts();
    private final ScriptedPorts far = new ScriptedPorts();
    private final BlockingQueue<Runnable> held = new LinkedBlockingQueue<>();

    /** Each reply of a gRPC call, and then its code. */
    private final BlockingQueue<Object> heard = new LinkedBlockingQueue<>();

    @TempDir
    Path folder;

    @Test
    void atTheLimitOfConnections() throws Exception {
        try (var node = new Served(ports.ports(), Access.open(), null, 64 << 20, 1);
                Socket idle = node.connect()) {
            send(idle, STATUS);
            assertThat(idle.getInputStream().read()).isPositive();

            assertThat(node.raw(Served.rawPost("/v1/write", update(1) + update(2))))
                    .contains("503", "limit of 1 connections");
            assertThat(ports.nextEndOfTicket()).isEqualTo("default 1 2");
            call(node, "default").onNext(request(3));
            assertThat(heard.take()).isEqualTo(Status.Code.UNAVAILABLE);
            assertThat(ports.nextEndOfTicket()).isEqualTo("default 3");
        }
    }

    @Test
    void inASpaceThatTheNodeDoesNotKnowYet() throws Exception {
        ports.knowsSpaces = false;
        try (var node = new Served(ports.ports())) {
            assertThat(node.raw(Served.rawPost("/v1/write?space=paris", update(1))))
                    .contains("503");
            assertThat(ports.nextEndOfTicket()).isEqualTo("paris 1");
            call(node, "rome").onNext(request(2));
            assertThat(heard.take()).isEqualTo(Status.Code.UNAVAILABLE);
            assertThat(ports.nextEndOfTicket()).isEqualTo("rome 2");
            assertThat(ports.tickets).isEmpty();
        }
    }

    @Test
    void butNotWithoutTheRoleOrTheSpaceOrWhenTheyAreNotLiveOrForAnotherCluster() throws Exception {
        Path tokens = Files.writeString(folder.resolve("tokens"), "read " + READER + "\nwrite " + WRITER + "\n");
        ports.leader = held::add;
        try (var node = new Served(ports.ports(), Access.fromFile(tokens), null, 64 << 20, 100)) {
            String head = "POST /v1/write%s HTTP/1.1\r\nAuthorization: Bearer %s\r\n%sConnection: close\r\n\r\n";
            for (String write : List.of(
                    head.formatted("", READER, ""),
                    head.formatted("", "wrong", ""),
                    head.formatted("?space=paris", WRITER, ""),
                    head.formatted("?live=false", WRITER, ""),
                    head.formatted("", WRITER, "Starling-Cluster: another\r\n"),
                    head.formatted("", WRITER, ""))) {
                assertThat(ports.tickets).isEmpty();
                try (Socket caller = node.connect()) {
                    send(caller, "GET /v1/status HTTP/1.1\r\nAuthorization: Bearer " + WRITER + "\r\n\r\n" + write);
                    Runnable reply = held.take();
                    node.endOf(caller).eventLoop().submit(reply).sync();
                    assertThat(new String(caller.getInputStream().readAllBytes(), UTF_8))
                            .doesNotContain("pipelined");
                }
            }

            assertThat(ports.tickets)
                    .filteredOn(each -> each.endsWith("opened"))
                    .containsExactly("default opened");
        }
    }

    @Test
    void whileTheyWaitBehindAnotherRequest() throws Exception {
        ports.leader = held::add;
        ports.onWrite = (seq, arrival) -> ports.tickets.add("handed over");
        try (var node = new Served(ports.ports());
                Socket caller = node.connect()) {
            send(caller, STATUS + Served.rawPost("/v1/write", update(1)));
            assertThat(ports.nextOfTickets()).isEqualTo("default opened");

            held.take().run();
            assertThat(ports.nextOfTickets()).isEqualTo("handed over");
            assertThat(ports.nextOfTickets()).isEqualTo("default closed");
        }
    }

    @Test
    void whileTheyWaitUnread() throws Exception {
        ports.leader = held::add;
        try (var node = new Served(ports.ports());
                Socket caller = node.connect()) {
            send(caller, STATUS + STATUS);
            held.take();
            send(caller, Served.rawPost("/v1/write", update(1)));

            assertThat(ports.tickets.poll(500, TimeUnit.MILLISECONDS)).isEqualTo("default opened");
        }
    }

    @Test
    void whileTheyWaitBehindMoreThanTheNodeReadsAhead() throws Exception {
        ports.leader = held::add;
        try (var node = new Served(ports.ports());
                Socket caller = node.connect()) {
            send(caller, STATUS.repeat(4_000) + Served.rawPost("/v1/write", update(1)));

            assertThat(ports.tickets.poll(500, TimeUnit.MILLISECONDS)).isEqualTo("default opened");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterASecondOfThatTheNodeFindsTheWritesAndHangsUp(boolean hasWrite) throws Exception {
        ports.leader = held::add;
        try (var node = new Served(ports.ports());
                Socket caller = node.connect()) {
            send(caller, STATUS.repeat(2_000) + (hasWrite ? Served.rawPost("/v1/write", update(1)) : ""));
            assertThat(ports.nextOfTickets()).isEqualTo("default opened");
            var end = new FutureTask<>(caller.getInputStream()::readAllBytes);
            new Thread(end).start();
            while (!end.isDone()) {
                ports.nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(1));
                ports.intake.handedNanos();
                Thread.sleep(10);
            }

            assertThat(end.get()).isEmpty();
            assertThat(ports.tickets)
                    .filteredOn(each -> !each.endsWith("opened") && !each.endsWith("closed"))
                    .isEqualTo(hasWrite ? List.of("default 1") : List.of());
            assertThat(ports.tickets).endsWith("default closed", Tickets.EVERY_SPACE + " closed");
            assertThat(ports.writes).hasValue(0);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {STATUS, LOAD, LIVE})
    void butAShortQueueOfQuickRequestsIsServedHoweverLongThatTakes(String request) throws Exception {
        serveSlowly(request, 500);
    }

    @Test
    void andSoIsALoadOfAnyLength() throws Exception {
        serveSlowly(LOAD, 2_000);
    }

    @Test
    void butBytesBehindTheRequestsOfOneSpaceCountForAllInWhichTheirCallerMayWrite() throws Exception {
        ports.leader = held::add;
        try (var node = new Served(ports.ports());
                Socket caller = node.connect()) {
            send(caller, STATUS.repeat(2_000) + Served.rawPost("/v1/write?space=paris", update(1)));
            assertThat(ports.nextOfTickets()).isEqualTo("default opened");
            assertThat(ports.nextOfTickets()).isEqualTo(Tickets.EVERY_SPACE + " opened");
            while (!ports.tickets.contains("paris opened")) {
                pass(1000);
            }
        }
    }

    /** Each takes 50 ms. All but the first two come while the node is busy, so they wait in its socket. */
    private void serveSlowly(String request, int count) throws Exception {
        ports.leader = held::add;
        ports.acknowledger = held::add;
        try (var node = new Served(ports.ports());
                Socket caller = node.connect()) {
            send(caller, request + request);
            Runnable reply = held.take();
            send(caller, request.repeat(count - 2) + "GET /readyz HTTP/1.1\r\nConnection: close\r\n\r\n");
            var replies = new FutureTask<>(caller.getInputStream()::readAllBytes);
            new Thread(replies).start();
            while (!replies.isDone()) {
                pass(50);
                reply.run();
                reply = Objects.requireNonNullElse(held.poll(50, TimeUnit.MILLISECONDS), () -> {});
            }
            assertThat(new String(replies.get(), UTF_8).split("HTTP/1.1 200", -1))
                    .hasSize(count + 2);
        }
    }

    private void pass(int ms) throws InterruptedException {
        ports.nowNanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(ms));
        ports.intake.handedNanos();
        Thread.sleep(1);
    }

    @Test
    void butTheUnreadRequestsOfACallerWhoMayNotWriteCountForNothing() throws Exception {
        Path tokens = Files.writeString(folder.resolve("tokens"), "read " + READER + "\n");
        ports.leader = held::add;
        try (var node = new Served(ports.ports(), Access.fromFile(tokens), null, 64 << 20, 100);
                Socket caller = node.connect()) {
            String status = "GET /v1/status HTTP/1.1\r\nAuthorization: Bearer " + READER + "\r\n\r\n";
            send(caller, status.repeat(1_000));
            for (int count = 0; count < 100; count++) {
                ports.nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(1));
                held.take().run();
            }

            assertThat(ports.tickets).isEmpty();
        }
    }

    @Test
    void whileTheyWaitUnreadAndTheirCallerHangsUp() throws Exception {
        var stopped = new CountDownLatch(1);
        var resume = new CountDownLatch(1);
        ports.onGet = () -> {
            stopped.countDown();
            Uninterruptibles.awaitUninterruptibly(resume);
        };
        try (var node = new Served(ports.ports())) {
            try (Socket caller = node.connect()) {
                caller.setTcpNoDelay(true);
                caller.setSoLinger(true, 0);
                send(caller, "GET /v1/objects/car HTTP/1.1\r\n\r\n" + STATUS);
                stopped.await();
                send(caller, Served.rawPost("/v1/write", update(1)));
            }
            resume.countDown();
            // It has its rows if the node meets the reset before it has begun on the write.
            assertThat(ports.nextEndOfTicket()).isIn("default unread", "default 1");
        }
    }

    @Test
    void whileTheyWaitBehindManyBadLines() throws Exception {
        ports.onArrival = arrival -> ports.nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(1));
        ports.onWrite = (seq, arrival) -> ports.tickets.add("handed over");
        try (var node = new Served(ports.ports())) {
            node.raw(Served.rawPost("/v1/write", "x\n".repeat(600) + update(1)));
            assertThat(ports.nextOfTickets()).isEqualTo("default opened");
            assertThat(ports.nextOfTickets()).isEqualTo("handed over");
            assertThat(ports.nextOfTickets()).isEqualTo("default closed");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void inAnEndlessBodyThatGoesOnAfterItsLastLineUntilTheNodeHangsUp(int more) throws Exception {
        ports.writeRefusal = Optional.of("busy");
        try (var node = new Served(ports.ports());
                Socket caller = node.connect()) {
            var replies = new BufferedReader(new InputStreamReader(caller.getInputStream(), UTF_8));
            send(caller, "POST /v1/write HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + chunk(update(1)));
            while (!replies.readLine().contains("busy")) {}
            send(caller, chunk(update(2)));
            while (!replies.readLine().contains("busy")) {}
            ports.nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(11));
            send(caller, chunk(update(3)));
            while (!replies.readLine().contains("busy")) {}

            for (int seq = 4; seq < 4 + more; seq++) {
                send(caller, chunk(update(seq)));
                assertThat(ports.nextEndOfTicket()).as("at %d", seq).isEqualTo("default unread");
                ports.nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(1));
            }
            assertThat(replies.lines()).anyMatch(line -> line.contains("Go on in a new request"));
        }
    }

    @Test
    void theNodeHangsUpOnSuchABodyThoughItsRepliesAreUnread() throws Exception {
        ports.writeRefusal = Optional.of("busy".repeat(200));
        try (var node = new Served(ports.ports());
                Socket caller = node.connect()) {
            send(caller, "POST /v1/write HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n");
            send(caller, chunk(update(1).repeat(10_000)));

            assertThatIOException().isThrownBy(() -> {
                for (int seq = 2; seq < 1000; seq++) {
                    ports.nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(1));
                    send(caller, chunk(update(seq)));
                    Thread.sleep(20);
                }
            });
            assertThat(ports.tickets).contains("default unread");
        }
    }

    @Test
    void atANodeThatStandsByWhoseGatewayFallsSilent() throws Exception {
        far.acknowledger = held::add;
        try (var node = new Served(ports.ports());
                var gateway = new Served(far.ports());
                var cable = new Cable(gateway.port);
                Socket caller = standBy(node, cable.port()).connect()) {
            send(
                    caller,
                    "POST /v1/write HTTP/1.1\r\nContent-Length: 1000\r\n\r\n" + update(1)
                            + update(2).substring(0, 9));
            held.take();
            send(caller, update(2).substring(9));
            held.take();
            call(node, "default").onNext(request(3));
            held.take();
            assertThat(ports.tickets).isEmpty();

            cable.lose();
            cable.held.take();
            ports.nowNanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(250));
            assertThat(new String[] {ports.nextEndOfTicket(), ports.nextEndOfTicket()})
                    .containsExactlyInAnyOrder("default 1 2", "default 3");
        }
    }

    @Test
    void whileANodeThatStandsBySeeksAGateway() throws Exception {
        try (var node = new Served(ports.ports());
                var silent = new ServerSocket(0)) {
            String reply = standBy(node, silent.getLocalPort()).raw(Served.rawPost("/v1/write", update(1)));

            assertThat(reply).contains("refused");
            assertThat(ports.nextEndOfTicket()).isEqualTo("default 1");
        }
    }

    @Test
    void aGatewayThatSendsItsCallersAwayKeepsALinkUntilItsWritesAreAnswered() throws Exception {
        far.acknowledger = held::add;
        try (var node = new Served(ports.ports());
                var gateway = new Served(far.ports())) {
            call(standBy(node, gateway.port), "default").onNext(request(1));
            Runnable reply = held.take();
            far.outage = Optional.of("no majority");
            far.lasting = true;
            try (Socket later = gateway.connect()) {
                send(later, "POST /v1/write HTTP/1.1\r\nContent-Length: 1\r\n\r\n");
                later.getInputStream().readAllBytes();
            }
            reply.run();

            assertThat(heard.take()).isInstanceOf(WriteReply.class);
        }
    }

    @Test
    void aStreamWhoseSpaceIsDeletedAnswersItsOpenRequestsFirst() throws Exception {
        ports.acknowledger = held::add;
        try (var node = new Served(ports.ports())) {
            var channel = node.grpc();
            StreamObserver<WriteRequest> requests = call(StarlingGrpc.newStub(channel));
            requests.onNext(request(1));
            Runnable reply = held.take();
            ports.spaceEnd = Optional.of("the space is deleted");
            requests.onNext(request(2));
            var unused = StarlingGrpc.newBlockingStub(channel).status(StatusRequest.getDefaultInstance());
            reply.run();

            assertThat(heard.take()).isInstanceOf(WriteReply.class);
            assertThat(heard.take()).isEqualTo(Status.Code.UNAVAILABLE);
            assertThat(ports.tickets).isEmpty();
        }
    }

    private Served standBy(Served node, int gatewayPort) {
        ports.outage = Optional.of("stands by");
        ports.duty = new Duty(false, List.of("127.0.0.1:" + gatewayPort));
        return node;
    }

    private StreamObserver<WriteRequest> call(Served node, String space) {
        var headers = new Metadata();
        headers.put(CallHeaders.SPACE, space);
        return call(
                StarlingGrpc.newStub(node.grpc()).withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers)));
    }

    private StreamObserver<WriteRequest> call(StarlingGrpc.StarlingStub stub) {
        return stub.write(new StreamObserver<>() {
            @Override
            public void onNext(WriteReply reply) {
                heard.add(reply);
            }

            @Override
            public void onError(Throwable failure) {
                heard.add(Status.fromThrowable(failure).getCode());
            }

            @Override
            public void onCompleted() {
                heard.add(Status.Code.OK);
            }
        });
    }

    private static WriteRequest request(int seq) {
        return WriteRequest.newBuilder()
                .addWrites(Write.newBuilder().setId("car").setSeq(seq).setLon(1).setLat(1))
                .build();
    }

    private static String update(int seq) {
        return "{\"op\":\"update\",\"id\":\"car\",\"seq\":" + seq + ",\"lon\":1,\"lat\":1}\n";
    }

    private static String chunk(String text) {
        return Integer.toHexString(text.length()) + "\r\n" + text + "\r\n";
    }

    private static void send(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(UTF_8));
    }
}
