package io.starling.server.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.WatchRequest;
import io.starling.model.Limits;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** gRPC that comes as HTTP/1.1, and so has no flow control but the socket's. */
@Timeout(Served.PATIENCE_SECONDS)
class Http1CallTest {
    private static final int MESSAGES = 500;

    private final ScriptedPorts cluster = new ScriptedPorts();

    @Test
    void aCallerWhoSendsFasterThanTheNodeParsesIsHeldBack() throws Exception {
        var resume = new CountDownLatch(1);
        cluster.onWatch = () -> Uninterruptibles.awaitUninterruptibly(resume);
        byte[] message = WatchRequest.newBuilder()
                .addOps(WatchOp.newBuilder().setUnwatch("q".repeat(100_000)))
                .build()
                .toByteArray();
        ByteBuffer request = head(MESSAGES * (5 + message.length));
        for (int i = 0; i < MESSAGES; i++) {
            request.put((byte) 0).putInt(message.length).put(message);
        }
        try (var served = new Served(cluster.ports());
                SocketChannel socket = served.connectUnread()) {
            sendWhatIsTaken(served, socket, request.flip());
            assertThat(request.hasRemaining()).isTrue();

            resume.countDown();
            socket.configureBlocking(true);
            socket.write(request);

            for (int i = 0; i < MESSAGES; i++) {
                assertThat(cluster.watchRequests.take().getOpsCount()).isOne();
            }
        } finally {
            resume.countDown();
        }
    }

    @Test
    void aMessageOverTheLimitFailsItsCall() throws Exception {
        int bytes = 2 * Limits.MESSAGE_BYTES;
        try (var served = new Served(cluster.ports(), Access.open(), null, 256 << 20, 100);
                var socket = served.connect()) {
            socket.getOutputStream()
                    .write(head(5 + bytes).put((byte) 0).putInt(bytes).array());

            var reply = new StringBuilder();
            while (reply.indexOf("grpc-message") < 0) {
                reply.append((char) new DataInputStream(socket.getInputStream()).readUnsignedByte());
            }
            assertThat(reply).contains("grpc-status: 8");
        }
    }

    @Test
    void aGzippedMessageIsUnpacked() throws Exception {
        var request = WatchRequest.newBuilder()
                .addOps(WatchOp.newBuilder().setUnwatch("q"))
                .build();
        var packed = new ByteArrayOutputStream();
        try (var gzip = new GZIPOutputStream(packed)) {
            request.writeTo(gzip);
        }
        try (var served = new Served(cluster.ports());
                var socket = served.connect()) {
            socket.getOutputStream()
                    .write(head(5 + packed.size(), "grpc-encoding: gzip\r\n")
                            .put((byte) 1)
                            .putInt(packed.size())
                            .put(packed.toByteArray())
                            .array());

            assertThat(cluster.watchRequests.poll(Served.PATIENCE_SECONDS / 2, TimeUnit.SECONDS))
                    .isEqualTo(request);
        }
    }

    private static ByteBuffer head(int bodyBytes) {
        return head(bodyBytes, "");
    }

    /** It has room for the body. */
    private static ByteBuffer head(int bodyBytes, String moreHeaders) {
        String head = "POST /starling.v1.Starling/Watch HTTP/1.1\r\nContent-Type: application/grpc\r\nContent-Length: "
                + bodyBytes + "\r\n" + moreHeaders + "\r\n";
        return ByteBuffer.allocate(head.length() + bodyBytes).put(head.getBytes(US_ASCII));
    }

    /** Stops when whole turns of the loop have made no room. */
    private static void sendWhatIsTaken(Served served, SocketChannel socket, ByteBuffer bytes) throws Exception {
        for (int idleTurns = 0; idleTurns < 20; ) {
            idleTurns = socket.write(bytes) > 0 ? 0 : idleTurns + 1;
            served.get("/readyz");
        }
    }
}
