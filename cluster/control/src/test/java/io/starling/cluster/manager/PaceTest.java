package io.starling.cluster.manager;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.HostReport;
import io.starling.cluster.wire.Loss;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.RegionReport;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PaceTest {
    private final Configuration configuration = new Configuration();
    private final Pace pace = new Pace();

    @Test
    void aFewLargeMachinesHaveTheShortestRounds() {
        join(5, node -> "machine-" + node + ":7001");

        assertThat(roundMillis()).isEqualTo(8);
    }

    @Test
    void soHaveAFewNodesOnOneMachine() {
        join(3, node -> "127.0.0.1:" + (7000 + node));

        assertThat(roundMillis()).isEqualTo(8);
    }

    @Test
    void manyGatewaysLengthenTheRound() {
        join(40, node -> "machine-" + node + ":7001");
        assertThat(roundMillis()).isEqualTo(8);

        var ports = Reconfiguration.newBuilder();
        configuration.members().forEach(node -> ports.addJoined(node.toBuilder().setApi("api")));
        configuration.apply(ports.build());

        assertThat(roundMillis()).isEqualTo(20);
    }

    @Test
    void aNewLeaderThatHasHeardNobodyKeepsTheRound() {
        join(1000, node -> "machine-" + node + ":7001");

        assertThat(roundMillis()).isEqualTo(47);
    }

    @Test
    void silentAndLostHostsDoNotShortenTheRound() {
        join(1000, node -> "machine-" + node + ":7001");
        long before = roundMillis();
        List<NodeRecord> zone = configuration.members().stream().limit(333).toList();

        var silence = Reconfiguration.newBuilder();
        zone.forEach(node -> silence.addJoined(node.toBuilder().setHealth(NodeRecord.Health.SILENT)));
        configuration.apply(silence.build());
        assertThat(roundMillis()).isEqualTo(before);

        var removal = Reconfiguration.newBuilder();
        zone.forEach(node -> removal.addRemoved(Configuration.name(node))
                .getLossesBuilder()
                .addLosses(Loss.newBuilder().setNode(node).setSnapshot(1)));
        configuration.apply(removal.build());
        assertThat(roundMillis()).isEqualTo(before);
    }

    @Test
    void nodesAtOneAddressShareItsCoresWhateverMachinesTheyName() {
        join(200, node -> "127.0.0.1:" + (7000 + node));

        assertThat(roundMillis()).isEqualTo(80);
    }

    @Test
    void roundsAreJoinedWhileMostHostsHaveLittleTimeToSpare() {
        join(5, node -> "machine-" + node + ":7001");
        long plain = roundMillis();

        assertThat(roundMillisAt(0.5f, 0.6f, 0.7f, 1, 1)).isEqualTo(plain);
        assertThat(roundMillisAt(0.5f, 0.6f, 0.85f, 1, 1)).isEqualTo(2 * plain);
        assertThat(roundMillisAt(0.5f, 0.6f, 0.7f, 0.7f, 0.7f)).isEqualTo(plain);
    }

    @ParameterizedTest
    @CsvSource({"0.02, 24", "0.2, 16", "0.5, 12", "1, 12"})
    void aStreamsRoundLeavesTimeForItsWork(float busy, long millis) {
        roundMillisAt(busy, busy, busy);

        assertThat(NANOSECONDS.toMillis(pace.streamingRoundNanos())).isEqualTo(millis);
    }

    @Test
    void longRoundsAreNeverJoined() {
        join(1000, node -> "machine-" + node + ":7001");

        assertThat(roundMillisAt(1, 1, 1)).isEqualTo(47);
    }

    private long roundMillisAt(float... busy) {
        pace.onReports(IntStream.range(0, busy.length)
                .mapToObj(host -> HostReport.newBuilder()
                        .setBusy(busy[host])
                        .addRegions(RegionReport.getDefaultInstance())
                        .build())
                .toList());
        return roundMillis();
    }

    private void join(int nodes, IntFunction<String> nameOf) {
        var change = Reconfiguration.newBuilder();
        for (int node = 0; node < nodes; node++) {
            Peer process = Peer.newBuilder().setNode(nameOf.apply(node)).build();
            change.addJoinedBuilder()
                    .setPeer(process)
                    .setMachine("m" + node)
                    .setHosts(1)
                    .setMachineCores(8);
            change.addRegionsBuilder()
                    .setPath(Integer.toBinaryString(node))
                    .getRegionBuilder()
                    .setId(node)
                    .setOwner(process);
        }
        configuration.apply(change.build());
    }

    private long roundMillis() {
        return NANOSECONDS.toMillis(pace.roundNanos(configuration));
    }
}
