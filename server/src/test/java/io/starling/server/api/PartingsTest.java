package io.starling.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.RecoverReply;
import io.starling.api.v1.RecoverRequest;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.StatusRequest;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.Reply;
import java.io.IOException;
import java.net.Socket;
import java.util.Optional;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class PartingsTest {
    private static final String UPDATE = "{\"op\":\"update\",\"id\":\"a\",\"seq\":1,\"lon\":1,\"lat\":2}";

    private final ScriptedPorts ports = new ScriptedPorts();

    @Test
    void aRecoveryOutlastsTheOtherCallsAtANodeThatKeepsRefusing() throws Exception {
        ports.leader = unanswered -> {};
        try (var node = new Served(ports.ports())) {
            var recovery = StarlingGrpc.newFutureStub(node.grpc()).recover(RecoverRequest.getDefaultInstance());
            Reply<RecoverReply> reply = ports.recoveries.take();
            ports.outage = Optional.of("no majority");
            ports.lasting = true;

            var later = StarlingGrpc.newBlockingV2Stub(node.grpc());
            assertThatThrownBy(() -> later.status(StatusRequest.getDefaultInstance()))
                    .hasMessageContaining("UNAVAILABLE");
            reply.done(RecoverReply.newBuilder().setClusterId("new").build());

            assertThat(recovery.get().getClusterId()).isEqualTo("new");
        }
    }

    @Test
    void anUnfinishedBodyGetsTheOutcomesOfItsLinesAndWhereTheyEnd() throws Exception {
        var passedOn = new LinkedBlockingQueue<Runnable>();
        ports.acknowledger = passedOn::add;
        try (var node = new Served(ports.ports());
                Socket writer = node.connect()) {
            send(writer, "POST /v1/write HTTP/1.1\r\nContent-Length: 1000\r\n\r\n" + UPDATE + "\n{\"op\":");
            Runnable acknowledgement = passedOn.take();
            awaitHangUps(node);
            acknowledgement.run();

            assertThat(new String(writer.getInputStream().readAllBytes(), UTF_8))
                    .contains("\"outcome\":\"applied\"", "nothing after the first 1 lines was applied");
        }
    }

    @Test
    void aStreamOfWritesEndsAfterItsRepliesAndTakesNoMore() throws Exception {
        var passedOn = new LinkedBlockingQueue<Runnable>();
        ports.acknowledger = passedOn::add;
        try (var node = new Served(ports.ports())) {
            var stream = StarlingGrpc.newBlockingV2Stub(node.grpc()).write();
            var request = WriteRequest.newBuilder().addWrites(Write.getDefaultInstance());
            stream.write(request.build());
            Runnable acknowledgement = passedOn.take();
            awaitHangUps(node);
            stream.write(request.build());
            acknowledgement.run();

            assertThat(stream.read().getOutcomesList()).containsExactly(Outcome.APPLIED);
            assertThatThrownBy(stream::read).hasMessageContaining("UNAVAILABLE");
            assertThat(ports.writes).hasValue(1);
        }
    }

    @Test
    void aBodyOfWritesEndsWithItsSpace() throws Exception {
        var passedOn = new LinkedBlockingQueue<Long>();
        ports.onWrite = (seq, arrival) -> passedOn.add(seq);
        try (var node = new Served(ports.ports());
                Socket writer = node.connect()) {
            String head = "POST /v1/write HTTP/1.1\r\nConnection: close\r\nContent-Length: %d\r\n\r\n";
            send(writer, head.formatted(2 * UPDATE.length() + 2) + UPDATE + "\n");
            passedOn.take();
            ports.spaceEnd = Optional.of("the space is deleted");
            send(writer, UPDATE + "\n");

            assertThat(new String(writer.getInputStream().readAllBytes(), UTF_8))
                    .contains("first 1 lines was applied: the space is deleted");
        }
    }

    @Test
    void aCleanStopAnswersTheWritesThatItHasTaken() throws Exception {
        var passedOn = new LinkedBlockingQueue<Long>();
        ports.onWrite = (seq, arrival) -> passedOn.add(seq);
        var node = new Served(ports.ports());
        try (Socket writer = node.connect()) {
            send(writer, "POST /v1/write HTTP/1.1\r\nContent-Length: 1000\r\n\r\n" + UPDATE + "\n");
            passedOn.take();
            node.close();

            assertThat(new String(writer.getInputStream().readAllBytes(), UTF_8))
                    .contains("\"outcome\":\"applied\"");
        }
    }

    /** Returns once the node has hung up on a writer who came after all the others. */
    private void awaitHangUps(Served node) throws IOException {
        ports.outage = Optional.of("no majority");
        ports.lasting = true;
        for (int writers = 0; writers < 2; writers++) {
            try (Socket later = node.connect()) {
                send(later, "POST /v1/write HTTP/1.1\r\nContent-Length: 1\r\n\r\n");
                later.getInputStream().readAllBytes();
            }
        }
    }

    private static void send(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(UTF_8));
    }
}
