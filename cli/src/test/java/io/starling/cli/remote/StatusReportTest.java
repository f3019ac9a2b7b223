package io.starling.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DearQuery;
import io.starling.api.v1.HostStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.RegionStatus;
import org.junit.jupiter.api.Test;

class StatusReportTest {
    private final ClusterStatus.Builder cluster = ClusterStatus.newBuilder()
            .addNodes(NodeStatus.newBuilder().setName("one").setApi("one:7000"))
            .addNodes(NodeStatus.newBuilder().setName("two"));

    @Test
    void blamesASlowSubscriberAndNotTheCluster() {
        cluster.getNodesBuilder(0).getGatewayBuilder().setStreams(3).setSlowStreams(1);

        assertThat(report(20))
                .startsWith("Cluster:     healthy")
                .contains("Subscribers: TROUBLE", "At gateway one:7000, 1 of 3 subscribers read too slowly");
    }

    @Test
    void blamesALateNodeAndKeepsItAndTheMovesInAShortTable() {
        cluster.getNodesBuilder(1)
                .addHosts(HostStatus.newBuilder().setBehindMs(900).setBusy(0.99));
        cluster.addProblems("The regions of two are 900 ms behind.");
        cluster.addRegions(
                RegionStatus.newBuilder().setId(11).setPhase("serving").setBusy(0.5));
        cluster.addRegions(RegionStatus.newBuilder().setId(12).setPhase("building"));

        assertThat(report(1))
                .startsWith("Cluster:     TROUBLE")
                .contains(
                        "The regions of two are 900 ms behind",
                        "Subscribers: all keep up",
                        "\ntwo ",
                        "\n12 ",
                        "1 more regions")
                .doesNotContain("\none ", "\n11 ");
    }

    @Test
    void namesAHostOutOfReachOnceWhetherOrNotTheNodeHas() {
        String line = "Gateway one:7000 cannot reach region host 0 of two.";
        cluster.getNodesBuilder(0).getGatewayBuilder().addUnreachableHosts("host 0 of two");
        assertThat(report(20)).startsWith("Cluster:     TROUBLE").containsOnlyOnce(line);

        cluster.addProblems(line);
        assertThat(report(20)).containsOnlyOnce(line);
    }

    @Test
    void saysWhyNoNodeShouldStop() {
        cluster.setStopObstacle("two is stopping");

        assertThat(report(20)).contains("\nRestarts:    stop no node now: two is stopping\n");
    }

    @Test
    void listsALostVoterAsDown() {
        cluster.addLost(
                NodeStatus.newBuilder().setName("three").setApi("three:7000").setVoter(true));

        assertThat(report(20)).containsPattern("\nthree +voter +down ");
    }

    @Test
    void namesTheDearestQueries() {
        cluster.getNodesBuilder(0)
                .getGatewayBuilder()
                .addDearest(DearQuery.newBuilder()
                        .setName("all\nof it")
                        .setBusy(0.4)
                        .setResting("No time."));

        assertThat(report(20)).contains("40%", "set aside: No time.").doesNotContain("all\nof it");
    }

    @Test
    void showsASmallShareAndHowManyQueriesHaveIt() {
        cluster.getNodesBuilder(0)
                .getGatewayBuilder()
                .addDearest(
                        DearQuery.newBuilder().setName("rider").setBusy(0.0034).setOthersLikeIt(1200));

        assertThat(report(20)).contains("and about 1,200 like it", "0.34%");
    }

    @Test
    void doesNotSayThatADeadOrDrainingGatewayStandsBy() {
        NodeStatus.Builder node = cluster.getNodesBuilder(0).setStandby(true);
        assertThat(report(20)).contains("standby");

        node.setSilentMs(3000);
        assertThat(report(20)).contains("silent 3000 ms").doesNotContain("standby");

        node.clearSilentMs().setDraining(true);
        assertThat(report(20)).contains("draining").doesNotContain("standby");
    }

    private String report(int rows) {
        return new StatusReport(cluster.build(), rows).text();
    }
}
