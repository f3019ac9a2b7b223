package io.starling.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.RegionStatus;
import io.starling.api.v1.ShardStatus;
import io.starling.cluster.port.AdminPort;
import io.starling.cluster.port.Reply;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster in which a second passes with each status. */
class HandoverTest implements AdminPort {
    private int seconds;
    private int regions;
    private int leavingPerSecond;
    private int neededUntil;
    private int silentUntil;
    private List<String> keepers = List.of();

    @ParameterizedTest
    @CsvSource({"8, 1, 8, was handed over", "8, 0, 6, took too long", "50, 1, 12, took too long"})
    void goesOnWhileRegionsLeave(int owned, int pace, int expectedSeconds, String ending) {
        regions = owned;
        leavingPerSecond = pace;

        assertThat(new Handover(this, "a", () -> TimeUnit.SECONDS.toNanos(seconds)).run(Duration.ofSeconds(13)))
                .contains(ending);
        assertThat(seconds).isEqualTo(expectedSeconds);
    }

    @ParameterizedTest
    @CsvSource({"60, 20, was handed over", "13, 6, took too long"})
    void aNodeThatIsNeededStaysWhileItsTimeAllows(int allowed, int expectedSeconds, String ending) {
        neededUntil = 20;

        assertThat(new Handover(this, "a", () -> TimeUnit.SECONDS.toNanos(seconds)).run(Duration.ofSeconds(allowed)))
                .contains(ending);
        assertThat(seconds).isEqualTo(expectedSeconds);
    }

    @ParameterizedTest
    @CsvSource({"10, 20, was handed over", "1000, 60, does not answer"})
    void andOutwaitsAnElection(int silence, int expectedSeconds, String ending) {
        silentUntil = silence;

        aNodeThatIsNeededStaysWhileItsTimeAllows(600, expectedSeconds, ending);
    }

    @ParameterizedTest
    @CsvSource({"a b, 0, cluster of two", "a b c, 6, took too long"})
    void oneOfTwoStopsAtOnceUnlessAThirdMayReturn(String names, int expectedSeconds, String ending) {
        keepers = List.of(names.split(" "));

        aNodeThatIsNeededStaysWhileItsTimeAllows(13, expectedSeconds, ending);
    }

    @Override
    public void status(Reply<ClusterStatus> reply) {
        seconds++;
        if (seconds < silentUntil) {
            reply.unavailable("no leader");
            return;
        }
        regions -= leavingPerSecond;
        reply.done(status());
    }

    @Override
    public Duty duty() {
        return Duty.SERVING;
    }

    @Override
    public void drain(DrainRequest request, Reply<ClusterStatus> reply) {
        reply.done(status());
    }

    private ClusterStatus status() {
        var status = ClusterStatus.newBuilder()
                .addNodes(NodeStatus.newBuilder()
                        .setName("a")
                        .setDraining(true)
                        .setDrained(regions == 0)
                        .setDrainObstacle(seconds < neededUntil ? "it is needed" : ""))
                .addNodes(NodeStatus.newBuilder().setName("b"))
                .addShards(ShardStatus.newBuilder().addAllReplicas(keepers));
        for (int i = 0; i < regions; i++) {
            status.addRegions(RegionStatus.newBuilder().setOwner("a"));
        }
        return status.build();
    }
}
