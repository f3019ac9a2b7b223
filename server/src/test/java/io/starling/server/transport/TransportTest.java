package io.starling.server.transport;

import static io.starling.server.runtime.TestNode.freeName;
import static io.starling.server.runtime.TestNode.message;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.wire.Envelope;
import io.starling.server.net.Certificates;
import io.starling.server.net.HostPort;
import io.starling.server.net.Tls;
import io.starling.server.runtime.TestNode;
import io.starling.server.runtime.TestNode.Delivery;
import io.starling.server.runtime.TestNode.Probe;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(TestNode.PATIENCE_SECONDS)
class TransportTest {
    private static final Logger LOG = Logger.getLogger(Transport.class.getName());

    private final List<TestNode> nodes = new ArrayList<>();
    private final BlockingQueue<String> logged = new LinkedBlockingQueue<>();

    @TempDir
    Path folder;

    @BeforeEach
    void captureLog() {
        LOG.setFilter(line -> !logged.add(line.getMessage()));
    }

    @AfterEach
    void stop() {
        nodes.forEach(TestNode::close);
        LOG.setFilter(null);
        assertThat(nodes).noneMatch(node -> node.failure.isDone());
    }

    @ParameterizedTest(name = "TLS {0}")
    @ValueSource(booleans = {false, true})
    void messagesOfAllSizesArriveWholeAndInOrder(boolean secure) throws Exception {
        Tls tls = secure ? tls("ours", "127.0.0.1") : null;
        Probe sender = start("test", tls).spawn(Address.WRITES);
        Probe receiver = start("test", tls).spawn(Address.LEDGER);
        var random = new Random(1);
        List<Envelope> sent = new ArrayList<>();
        for (int i = 0; i < 300; i++) {
            byte[] payload = new byte[i == 100 ? 5 << 20 : random.nextInt(1 << random.nextInt(18))];
            random.nextBytes(payload);
            sent.add(message(i, ByteString.copyFrom(payload)));
            sender.send(receiver.env.self(), sent.get(i));
        }
        for (Envelope expected : sent) {
            assertThat(receiver.next().equals(new Delivery(sender.env.self(), expected)))
                    .as("message %d", expected.getCut().getSnapshot())
                    .isTrue();
        }
    }

    @Test
    void aSenderFindsANodeThatReturnsByItsHostName() throws Exception {
        String name = freeName().replace("127.0.0.1", "localhost");
        TestNode sender = start("test", null);
        sender.spawn(Address.AGENT).keepSending(new Address(name, Address.AGENT));
        awaitLog("Cannot reach " + name);
        assertThat(sender.transport.unreachable()).containsExactly(name);
        long last = 0;
        for (int run = 0; run < 3; run++) {
            try (var node = new TestNode("test", name, null)) {
                Probe receiver = node.spawn(Address.AGENT);
                for (int i = 0; i < 20; i++) {
                    long number = receiver.next().number();
                    assertThat(number).isGreaterThan(last);
                    last = number;
                }
            }
        }
    }

    @Test
    void aStuckReceiverCostsMessagesButDelaysNoOtherActor() throws Exception {
        TestNode from = start("test", null);
        TestNode to = start("test", null);
        Probe sender = from.spawn(Address.LEDGER);
        Probe stuck = to.spawn(Address.LEDGER);
        Probe agent = to.spawn(Address.AGENT);
        sender.send(stuck.env.self(), message(0));
        stuck.next();
        var release = new CompletableFuture<Void>();
        stuck.env.execute(release::join);
        try {
            ByteString megabyte = ByteString.copyFrom(new byte[1 << 20]);
            for (int i = 1; i <= 200; i++) {
                sender.send(stuck.env.self(), message(i, megabyte));
            }
            sender.send(agent.env.self(), message(7));
            assertThat(agent.next().number()).isEqualTo(7);
            assertThat(from.metrics.text()).containsPattern("starling_transport_dropped_messages_total [1-9]");
        } finally {
            release.complete(null);
        }
    }

    @ParameterizedTest(name = "TLS {0}")
    @ValueSource(booleans = {false, true})
    void aSenderSeesItsBacklogWhichAnUrgentMessagePassesAndHearsOfRoomAndLoss(boolean secure) throws Exception {
        Tls tls = secure ? tls("ours", "127.0.0.1") : null;
        Probe sender = start("test", tls).spawn(Address.LEDGER);
        TestNode to = start("test", tls);
        Probe receiver = to.spawn(Address.LEDGER);
        Address address = receiver.env.self();
        byte[] noise = new byte[1 << 20];
        new Random(1).nextBytes(noise);
        List<Envelope> sent = IntStream.range(0, 10)
                .mapToObj(i -> message(i, ByteString.copyFrom(noise)))
                .toList();

        boolean hadRoom = CompletableFuture.supplyAsync(
                        () -> {
                            for (int i = 0; i < sent.size(); i++) {
                                sender.env.send(address, sent.get(i), i < 5 ? Traffic.REPAIR : Traffic.LIVE);
                            }
                            sender.env.send(address, message(99), Traffic.URGENT);
                            return sender.env.hasRoom(address, Traffic.REPAIR);
                        },
                        sender.env::execute)
                .get();

        assertThat(hadRoom).isFalse();
        assertThat(receiver.next().number()).isEqualTo(99);
        List<Envelope> received = new ArrayList<>();
        while (received.size() < sent.size()) {
            received.add(receiver.next().message());
        }
        received.sort(Comparator.comparing(each -> each.getCut().getSnapshot() >= 5));
        assertThat(received.equals(sent))
                .as("whole, and in order within each precedence")
                .isTrue();
        assertThat(sender.rooms.take()).isEqualTo(address);
        assertThat(sender.losses).isEmpty();
        to.close();
        assertThat(sender.losses.take()).isEqualTo(address);
    }

    @Test
    void aMessageThatIsDamagedOnItsWayEndsTheConnectionAndReachesNoActor() throws Exception {
        TestNode node = start("test", null);
        Probe receiver = node.spawn(Address.AGENT);
        ByteBuf sound = Frames.encode(0, Address.AGENT, message(2));
        for (int at = 0; at < sound.readableBytes(); at++) {
            try (Socket socket = greeted(node)) {
                write(socket, sound.copy().setByte(at, sound.getByte(at) ^ 1));
                assertClosed(socket);
            }
        }

        try (Socket socket = greeted(node)) {
            write(socket, Frames.encode(0, Address.AGENT, message(7)));
            assertThat(receiver.next().number()).isEqualTo(7);
        }
        sound.release();
    }

    @Test
    void aGreetingThatIsDamagedOnItsWayGetsNoWelcome() throws Exception {
        TestNode node = start("test", null);
        Probe receiver = node.spawn(Address.AGENT);
        byte[] sound = greetingTo(node.name);
        // A longer length leaves the receiver waiting, until the time for a handshake is over.
        for (int at = Preface.BYTES + Integer.BYTES; at < sound.length; at++) {
            assertTurnedAway(node, sound, at);
        }
        assertTurnedAway(node, sound, Integer.BYTES + 1); // The last release's version.

        try (Socket socket = connect(node)) {
            socket.getOutputStream().write(sound);
            write(socket, Frames.encode(0, Address.AGENT, message(7)));
            assertThat(receiver.next().number()).isEqualTo(7);
        }
    }

    /** What a real node sends first, when it calls this one. */
    private static byte[] greetingTo(String node) {
        var preface = new Preface(Preface.VERSION, false, Address.AGENT);
        return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(
                preface.encode(), new Hello("test", new Address("127.0.0.1:1", 0), node).encode(preface)));
    }

    private static void assertTurnedAway(TestNode node, byte[] greeting, int damagedAt) throws IOException {
        byte[] damaged = greeting.clone();
        damaged[damagedAt] ^= 1;
        try (Socket socket = connect(node)) {
            socket.getOutputStream().write(damaged);
            assertClosed(socket);
        }
    }

    @Test
    void aReceiverOfTheLastReleaseGetsNoChecks() throws Exception {
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            start("test", null)
                    .spawn(Address.AGENT)
                    .send(new Address("127.0.0.1:" + listener.getLocalPort(), Address.AGENT), message(3));
            try (Socket socket = listener.accept()) {
                var in = new DataInputStream(socket.getInputStream());
                in.skipNBytes(Preface.BYTES);
                in.skipNBytes(in.readLong() >>> Integer.SIZE);
                write(socket, Frames.encode(""));

                byte[] body = in.readNBytes((int) (in.readLong() >>> Integer.SIZE));

                assertThat(Arrays.copyOf(body, body.length - Checksums.BYTES))
                        .isEqualTo(message(3).toByteArray());
            }
        }
    }

    @Test
    void aNewConnectionSilencesTheSendersOldOne() throws Exception {
        TestNode node = start("test", null);
        Probe receiver = node.spawn(Address.AGENT);
        try (Socket old = greeted(node);
                Socket fresh = greeted(node)) {
            assertClosed(old);
            write(fresh, Frames.encode(0, Address.AGENT, message(2)));
            assertThat(receiver.next().number()).isEqualTo(2);
        }
    }

    @Test
    void garbageClosesOnlyItsConnection() throws Exception {
        TestNode node = start("test", null);
        Probe receiver = node.spawn(Address.AGENT);
        var random = new Random(2);
        for (int round = 0; round < 60; round++) {
            try (Socket socket = round % 3 == 2 ? greeted(node) : connect(node)) {
                byte[] noise = new byte[100];
                random.nextBytes(noise);
                noise[0] = 0; // No message starts with field 0, and neither does a preface or a greeting.
                ByteBuf bytes = round % 3 == 1
                        ? new Preface(Preface.VERSION, false, Address.AGENT).encode()
                        : Unpooled.buffer();
                write(socket, bytes.writeInt(noise.length).writeInt(0).writeBytes(noise));
                assertClosed(socket);
            }
        }
        start("test", null).spawn(Address.AGENT).send(receiver.env.self(), message(5));
        assertThat(receiver.next().number()).isEqualTo(5);
    }

    /** The release before the last, and the one after the next. */
    @ParameterizedTest
    @ValueSource(ints = {-2, 2})
    void anotherWireVersionIsTurnedAway(int distance) throws Exception {
        int version = Preface.VERSION + distance;
        TestNode node = start("test", null);
        try (Socket socket = connect(node)) {
            write(socket, new Preface(version, false, Address.AGENT).encode());
            assertClosed(socket);
        }
        awaitLog("wire version " + version);
    }

    @Test
    void aNodeOfAnotherClusterIsTurnedAway() throws Exception {
        assertRefused(start("theirs", null), start("ours", null), "belongs to the cluster 'theirs'");
    }

    @Test
    void aNodeWithoutTlsIsTurnedAway() throws Exception {
        assertRefused(
                start("test", null), start("test", tls("ours", "127.0.0.1")), "only one of the two nodes uses TLS");
    }

    @Test
    void aCallerWithAnotherAuthoritysCertificateIsTurnedAway() throws Exception {
        Tls ours = tls("ours", "127.0.0.1");
        tls("theirs", "127.0.0.1");
        // The caller trusts our authority, so it is our side that must refuse.
        Files.copy(
                folder.resolve("ours/ca.crt"),
                folder.resolve("theirs/127.0.0.1/ca.crt"),
                StandardCopyOption.REPLACE_EXISTING);
        assertRefused(start("test", Tls.load(folder.resolve("theirs/127.0.0.1"))), start("test", ours), "Turned away");
    }

    /** Each round of restarts has nodes of two successive stages. */
    @Test
    void aRotationToANewAuthorityKeepsNodesTogetherAndEndsALeakedKey() throws Exception {
        tls("old", "127.0.0.1");
        tls("new", "127.0.0.1");
        List<Tls> stages = List.of(
                trusting("old", "old"),
                trusting("old", "old", "new"),
                trusting("new", "old", "new"),
                trusting("new", "new"));

        for (int stage = 1; stage < stages.size(); stage++) {
            assertHeard(stages.get(stage - 1), stages.get(stage));
            assertHeard(stages.get(stage), stages.get(stage - 1));
        }

        assertRefused(start("test", stages.get(1)), start("test", stages.get(3)), "Turned away");
    }

    private Tls trusting(String issuer, String... authorities) throws IOException {
        var trusted = new StringBuilder();
        for (String authority : authorities) {
            trusted.append(Files.readString(folder.resolve(authority).resolve(Tls.AUTHORITY_FILE)));
        }
        Path own = folder.resolve(issuer).resolve("127.0.0.1");
        Files.writeString(own.resolve(Tls.AUTHORITY_FILE), trusted);
        return Tls.load(own);
    }

    private void assertHeard(Tls from, Tls to) throws Exception {
        Probe receiver = start("test", to).spawn(Address.AGENT);
        start("test", from).spawn(Address.AGENT).keepSending(receiver.env.self());
        assertThat(receiver.inbox.take()).isNotNull();
    }

    @Test
    void nothingIsSentToANodeWithAnotherAuthoritysCertificate() throws Exception {
        Tls ours = tls("ours", "127.0.0.1");
        tls("theirs", "127.0.0.1");
        Files.copy(
                folder.resolve("ours/ca.crt"),
                folder.resolve("theirs/127.0.0.1/ca.crt"),
                StandardCopyOption.REPLACE_EXISTING);
        assertRefused(
                start("test", ours), start("test", Tls.load(folder.resolve("theirs/127.0.0.1"))), "No connection to");
    }

    @Test
    void nothingIsSentToANodeWithAnotherHostsCertificate() throws Exception {
        assertRefused(
                start("test", tls("ours", "127.0.0.1")),
                start("test", tls("ours", "other.test")),
                "No subject alternative");
    }

    private void assertRefused(TestNode from, TestNode to, String line) throws InterruptedException {
        Probe receiver = to.spawn(Address.AGENT);
        from.spawn(Address.AGENT).keepSending(receiver.env.self());
        awaitLog(line);
        to.close();
        assertThat(receiver.inbox).isEmpty();
    }

    private void awaitLog(String part) throws InterruptedException {
        String line;
        do {
            line = logged.take();
        } while (!line.contains(part));
    }

    private TestNode start(String cluster, Tls tls) throws IOException {
        var node = new TestNode(cluster, freeName(), tls);
        nodes.add(node);
        return node;
    }

    private Tls tls(String authority, String host) throws Exception {
        Path own = folder.resolve(authority).resolve(host);
        Certificates.openAuthority(folder.resolve(authority)).issue(own, List.of(host), Duration.ofDays(1));
        return Tls.load(own);
    }

    private static Socket connect(TestNode node) throws IOException {
        var socket = new Socket();
        socket.connect(HostPort.parse(node.name).resolve());
        socket.setSoTimeout((int) TestNode.PATIENCE_SECONDS * 1000);
        return socket;
    }

    private static Socket greeted(TestNode node) throws IOException {
        Socket socket = connect(node);
        write(socket, new Preface(Preface.VERSION, false, Address.AGENT).encode());
        write(socket, Frames.encode(new Hello("test", new Address("127.0.0.1:1", 0), node.name).text()));
        assertThat(new DataInputStream(socket.getInputStream()).readLong())
                .isEqualTo(Frames.welcome(true).readLong());
        return socket;
    }

    private static void write(Socket socket, ByteBuf bytes) throws IOException {
        socket.getOutputStream().write(ByteBufUtil.getBytes(bytes));
        bytes.release();
    }

    private static void assertClosed(Socket socket) throws IOException {
        try {
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        } catch (SocketException e) {
            assertThat(e).hasMessageContaining("reset");
        }
    }
}
