package io.starling.cluster.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import org.junit.jupiter.api.Test;

class GatewayProblemsTest {
    @Test
    void theyFollowTheOthersAndASlowSubscriberIsNone() {
        var status = ClusterStatus.newBuilder().addProblems("Voter two is down.");
        status.addNodesBuilder()
                .setApi("one:7000")
                .getGatewayBuilder()
                .setStreams(3)
                .setSlowStreams(1)
                .setQueries(9)
                .setLateQueries(4)
                .addUnreachableHosts("host 0 of two");

        assertThat(GatewayProblems.withOthers(status.build()))
                .containsExactly(
                        "Voter two is down.",
                        "At gateway one:7000, 4 of 9 standing queries wait for the cluster.",
                        "Gateway one:7000 cannot reach region host 0 of two.");
    }
}
