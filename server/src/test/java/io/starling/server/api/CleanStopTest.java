package io.starling.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.AdminPort.Duty;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.ConnectException;
import java.net.Socket;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A node answers and accounts for all that it has taken before it exits. An unanswered write holds each stop open. */
@Timeout(Served.PATIENCE_SECONDS)
class CleanStopTest {
    private static final String FEED = "POST /v1/write HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";

    private final ScriptedPorts ports = new ScriptedPorts();
    private final BlockingQueue<Runnable> held = new LinkedBlockingQueue<>();

    @Test
    void noNewCallerGetsInWhileTheLastWritesAreAnswered() throws Exception {
        try (var node = new Served(ports.ports());
                Socket feed = node.connect();
                Socket slow = node.connect()) {
            Runnable reply = beginFeedAndHoldAWrite(feed, slow);
            var stop = node.stop();
            awaitEnd(feed);

            assertThatExceptionOfType(ConnectException.class).isThrownBy(node::connect);
            reply.run();
            assertThat(readAll(slow)).contains("\"outcome\":\"applied\"", "connection: close");
            stop.get();
        }
    }

    @Test
    void aPortThatIsShutForAWhileDoesTheSameAndThenServesAgain() throws Exception {
        try (var node = new Served(ports.ports())) {
            var shut = new CompletableFuture<Void>();
            try (Socket feed = node.connect();
                    Socket slow = node.connect()) {
                Runnable reply = beginFeedAndHoldAWrite(feed, slow);

                ports.door.shut(() -> shut.complete(null));
                awaitEnd(feed);
                send(feed, chunk(update(2).substring(9) + update(3)));

                assertThatExceptionOfType(ConnectException.class).isThrownBy(node::connect);
                assertThat(shut).isNotDone();
                reply.run();
                assertThat(readAll(slow)).contains("\"outcome\":\"applied\"");
            }
            shut.get();
            assertThat(ports.nextEndOfTicket()).isEqualTo("default 2 3");

            ports.acknowledger = Runnable::run;
            ports.door.open();

            assertThat(postOnceListening(node, update(4))).contains("\"outcome\":\"applied\"");
        }
    }

    private static String postOnceListening(Served node, String write) throws Exception {
        for (; ; Thread.sleep(1)) {
            try {
                return node.raw(post(write));
            } catch (ConnectException notYet) {
                // It binds on a thread of its own.
            }
        }
    }

    @Test
    void theRestOfAFeedLeavesItsRowsEvenAfterTheResponse() throws Exception {
        try (var node = new Served(ports.ports());
                Socket feed = node.connect();
                Socket slow = node.connect()) {
            Runnable reply = beginFeedAndHoldAWrite(feed, slow);
            var stop = node.stop();
            awaitEnd(feed);

            send(feed, chunk(update(2).substring(9) + update(3)));
            assertThat(ports.nextEndOfTicket()).isEqualTo("default 2 3");
            reply.run();
            stop.get();
            assertThat(ports.writes)
                    .as("the first of the feed, and the slow one")
                    .hasValue(2);
        }
    }

    @Test
    void soDoesARequestThatWaitedBehindTheLastOneOfItsConnection() throws Exception {
        try (var node = new Served(ports.ports());
                Socket feed = node.connect();
                Socket slow = node.connect()) {
            Runnable reply = beginFeedAndHoldAWrite(feed, slow);
            send(slow, post(update(8)));
            assertThat(ports.nextOfTickets()).isEqualTo("default opened");
            var stop = node.stop();
            awaitEnd(feed);
            reply.run();

            assertThat(ports.nextEndOfTicket()).isEqualTo("default 8");
            stop.get();
        }
    }

    @Test
    void theStopHandsTheTicketsOverAfterTheLastCallerAndWaitsForThat() throws Exception {
        ports.lastWord = held::add;
        var node = new Served(ports.ports());
        try (Socket idle = node.connect()) {
            var stop = node.stop();
            Runnable heard = held.take();

            assertThat(readAll(idle)).isEmpty();
            assertThat(stop).isNotDone();
            heard.run();
            stop.get();
            ports.nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(1));
            assertThat(ports.intake.handedNanos()).as("no socket is left").isEqualTo(ports.nanos());
        }
    }

    @Test
    void aNodeThatStandsByWaitsForItsGatewaysRepliesAndThenForItsCopies() throws Exception {
        ports.lastWord = then -> {
            ports.tickets.add("handed over");
            then.run();
        };
        var far = new ScriptedPorts();
        far.acknowledger = held::add;
        try (var node = new Served(ports.ports());
                var gateway = new Served(far.ports())) {
            ports.outage = Optional.of("stands by");
            ports.duty = new Duty(false, List.of("127.0.0.1:" + gateway.port));
            var stream = StarlingGrpc.newBlockingV2Stub(node.grpc()).write();
            stream.write(WriteRequest.newBuilder()
                    .addWrites(Write.getDefaultInstance())
                    .build());
            Runnable reply = held.take();
            try (Socket feed = node.connect()) {
                send(feed, FEED + chunk(update(1)));
                held.take().run();
                var stop = node.stop();
                awaitEnd(feed);
                reply.run();

                assertThat(stream.read().getOutcomesList()).containsExactly(Outcome.APPLIED);
                readAll(feed);
                assertThat(ports.tickets).as("while the gateway answers").isEmpty();

                gateway.close(); // The clock stands still, so the copies are too young to be let go.
                stop.get();
                assertThat(ports.tickets)
                        .filteredOn(each -> each.endsWith("opened") || each.equals("handed over"))
                        .containsExactly("default opened", "default opened", "handed over");
            }
        }
    }

    /** The feed has one line answered, and the start of another. Returns what answers the other caller. */
    private Runnable beginFeedAndHoldAWrite(Socket feed, Socket slow) throws Exception {
        ports.acknowledger = held::add;
        send(feed, FEED + chunk(update(1) + update(2).substring(0, 9)));
        held.take().run();
        send(slow, post(update(7)));
        return held.take();
    }

    private static void awaitEnd(Socket feed) throws IOException {
        assertThat(new BufferedReader(new InputStreamReader(feed.getInputStream(), UTF_8))
                        .lines()
                        .anyMatch(line -> line.contains("nothing after the first 1 lines was applied")))
                .isTrue();
    }

    private static String readAll(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }

    private static String post(String body) {
        return "POST /v1/write HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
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
