package io.starling.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Level;
import io.starling.cluster.env.NoMeters;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.KnownVoters;
import io.starling.cluster.wire.MemberMessage;
import io.starling.server.disk.FileDisk;
import io.starling.server.net.HostPort;
import io.starling.server.runtime.TestNode;
import io.starling.server.runtime.ThreadPlatform;
import io.starling.server.transport.Transport;
import io.starling.server.transport.WireVersions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(TestNode.PATIENCE_SECONDS)
class UpgradeGateTest {
    private static final String SELF = "127.0.0.1:1";
    private static final long CLUSTER = 7;

    @TempDir
    Path folder;

    private String name;
    private Transport transport;

    @Test
    void oneNodeOfAnEarlierReleaseHoldsItBack() throws IOException {
        try (var same = new TestNode("test", TestNode.freeName(), null);
                var earlier = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            new Thread(() -> hangUpAfterPreface(earlier)).start();
            String name = "127.0.0.1:" + earlier.getLocalPort();
            assertThat(obstacle(List.of(SELF), List.of(SELF, same.name, name)))
                    .contains("another release runs on " + name);
        }
    }

    /** Releases up to 0.5.0 hang up like this, and share no wire with later ones. LevelsTest has rolling upgrades. */
    @Test
    void soDoesASeedOfANodeWithoutAVote() throws IOException {
        try (var earlier = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            new Thread(() -> hangUpAfterPreface(earlier)).start();
            assertThat(obstacle(List.of("127.0.0.1:" + earlier.getLocalPort()), List.of())
                            .orElse(""))
                    .contains("another release runs on");
        }
    }

    @Test
    void aVoterWaitsForAMajorityOfTheVoters() throws Exception {
        String other = TestNode.freeName();
        try (var platform = platform()) {
            var gate = gate(platform, voters(1, name, other, TestNode.freeName()));
            assertThat(gate.obstacle(true).orElseThrow()).contains("no answer from");

            try (var node = new TestNode("test", other, null)) {
                answer(node, voters(0));
                gate.await(true);
            }
        }
    }

    @Test
    void formerVotersWaitForAMajorityOfThoseWhoTookTheirPlace() throws Exception {
        try (var former = new TestNode("test", TestNode.freeName(), null);
                var first = new TestNode("test", TestNode.freeName(), null);
                var platform = platform()) {
            KnownVoters newest = voters(9, first.name, TestNode.freeName(), TestNode.freeName());
            var gate = gate(platform, voters(1, name, former.name, first.name));
            assertThat(gate.obstacle(true))
                    .as("before they have said what they know")
                    .isPresent();

            answer(former, newest);
            answer(first, newest);
            while (gate.obstacle(true).orElseThrow().contains(first.name)) {
                Thread.onSpinWait();
            }
            assertThat(gate.obstacle(true).orElseThrow()).contains(newest.getNames(1));

            try (var second = new TestNode("test", newest.getNames(1), null)) {
                answer(second, newest);
                gate.await(true);
            }
        }
    }

    @Test
    void aNodeWithoutAVoteDoesNotTakeItsOwnWordOrThatOfWaitingSeeds() throws IOException {
        assertThat(obstacle(List.of(), List.of())).isPresent();
        try (var one = new TestNode("test", TestNode.freeName(), null);
                var other = new TestNode("test", TestNode.freeName(), null)) {
            assertThat(obstacle(List.of(SELF, one.name, other.name), List.of())).isPresent();
        }
    }

    @Test
    void onlyARunningMemberOfItsOwnClusterLetsItPass() throws Exception {
        try (var seed = new TestNode("test", TestNode.freeName(), null);
                var platform = platform()) {
            TestNode.Probe agent = seed.spawn(Address.AGENT);
            List<String> seeds = List.of(seed.name, TestNode.freeName(), TestNode.freeName());
            var gate = new UpgradeGate(name, seeds, voters(0), 0, platform, transport.versions());
            Address lookout = agent.next().from();
            var hint =
                    Envelope.newBuilder().setMember(MemberMessage.newBuilder().setLeader(""));

            // A new node, another cluster's, and one that waits in its own gate.
            agent.send(lookout, hint.setCluster(0).build());
            agent.send(lookout, hint.setCluster(CLUSTER + 2).build());
            agent.send(lookout, agent.next().message());
            agent.next();
            assertThat(gate.obstacle(true)).isPresent();

            agent.send(lookout, hint.setCluster(CLUSTER).build());
            gate.await(true);
        }
    }

    @Test
    void aFolderThatIsNotConvertedWaitsForNoSilentVoterSoThatItCanBeRecovered() throws IOException {
        try (var platform = platform()) {
            var gate = gate(platform, voters(1, name, TestNode.freeName(), TestNode.freeName()));
            assertThat(gate.obstacle(false)).isEmpty();
        }
    }

    @Test
    void anotherReleaseHoldsItBackOnlyAtAnOutdatedLevel() throws Exception {
        try (var member = new TestNode("test", TestNode.freeName(), null);
                var platform = platform();
                var earlier = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            new Thread(() -> hangUpAfterPreface(earlier)).start();
            TestNode.Probe agent = member.spawn(Address.AGENT);
            List<String> seeds = List.of(member.name, "127.0.0.1:" + earlier.getLocalPort());
            var gate = new UpgradeGate(name, seeds, voters(0), 0, platform, transport.versions());
            Address lookout = agent.next().from();
            var hint = Envelope.newBuilder()
                    .setCluster(CLUSTER)
                    .setMember(MemberMessage.newBuilder().setLeader(""));

            agent.send(lookout, hint.setLevel(Level.FIVE).build());
            agent.next();
            assertThat(gate.obstacle(false).orElseThrow()).contains("another release runs on");

            agent.send(
                    lookout,
                    hint.setLevel(Level.oldestOf(Level.ofThisRelease())).build());
            gate.await(false);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "2, true"})
    void aNewNodeTellsAReleaseThatSharesNoLevel(int levelsBehind, boolean isStranger) throws Exception {
        try (var listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            var answer = CompletableFuture.supplyAsync(
                    () -> WireVersions.isStranger("127.0.0.1:" + listener.getLocalPort()));
            try (Socket caller = listener.accept()) {
                byte[] preface = caller.getInputStream().readNBytes(9);
                preface[5] -= (byte) levelsBehind;
                caller.getOutputStream().write(preface);
            }
            assertThat(answer.get()).isEqualTo(isStranger);
        }
    }

    @Test
    void aClusterOfOneNeedsNobody() throws IOException {
        try (var platform = platform()) {
            assertThat(gate(platform, voters(0, name)).obstacle(true)).isEmpty();
        }
    }

    private Optional<String> obstacle(List<String> seeds, List<String> voters) throws IOException {
        try (var platform = platform()) {
            return new UpgradeGate(
                            SELF, seeds, voters(0, voters.toArray(String[]::new)), 0, platform, transport.versions())
                    .obstacle(true);
        }
    }

    private UpgradeGate gate(ThreadPlatform platform, KnownVoters voters) {
        return new UpgradeGate(name, List.of(), voters, 0, platform, transport.versions());
    }

    private static KnownVoters voters(long index, String... names) {
        return KnownVoters.newBuilder()
                .setIndex(index)
                .addAllNames(List.of(names))
                .build();
    }

    /** Waits until the gate asks this node, and answers as one that waits in its own. */
    private static void answer(TestNode node, KnownVoters voters) throws Exception {
        TestNode.Probe agent = node.spawn(Address.AGENT);
        Address lookout = agent.next().from();
        Envelope seek = Envelope.newBuilder()
                .setCluster(CLUSTER)
                .setMember(MemberMessage.newBuilder().setSeek(true).setKnownVoters(voters))
                .build();
        agent.send(lookout, seek);
    }

    /** Of a node that has been a member. */
    private ThreadPlatform platform() throws IOException {
        name = TestNode.freeName();
        transport = new Transport("test", name, null);
        var disk = new FileDisk(folder);
        disk.open("cluster-" + Long.toHexString(CLUSTER)).close();
        var platform = new ThreadPlatform(transport, 1, actor -> disk, actor -> new NoMeters(), (actor, cause) -> {});
        platform.listen(HostPort.parse(name).resolve());
        return platform;
    }

    /** On every caller, since the gate's lookout may call before the gate does. */
    private static void hangUpAfterPreface(ServerSocket listener) {
        while (!listener.isClosed()) {
            try (Socket caller = listener.accept()) {
                caller.getInputStream().readNBytes(9);
            } catch (IOException gone) {
                // The caller has hung up, or the test is over.
            }
        }
    }
}
